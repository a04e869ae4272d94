package io.mergeq.core.model;

/**
 * The index of a change in the queue order, apart from its urgency. Indexes come from the counter of sequences, and no two undecided changes share one.
 *
 * @param originalIndex the index to which the change returns.
 * @param mayOvertake whether the change may land ahead of those that a fault of the mainline has displaced
 */
public record QueuePosition(long index, long originalIndex, Displacement displacement, boolean mayOvertake) {
    public static QueuePosition createAt(long index) {
        return new QueuePosition(index, index, Displacement.NONE, false);
    }

    public boolean isDisplaced() {
        return displacement != Displacement.NONE;
    }

    /** Returns whether this position comes before {@code other} once both changes have returned. */
    public boolean precedes(QueuePosition other) {
        return originalIndex < other.originalIndex;
    }

    public QueuePosition withIndex(long newIndex) {
        return new QueuePosition(newIndex, originalIndex, displacement, mayOvertake);
    }

    public QueuePosition withOriginalIndex(long newOriginalIndex) {
        return new QueuePosition(index, newOriginalIndex, displacement, mayOvertake);
    }

    public QueuePosition withDisplacement(Displacement newDisplacement) {
        return new QueuePosition(index, originalIndex, newDisplacement, mayOvertake);
    }

    public QueuePosition withMayOvertake(boolean newMayOvertake) {
        return new QueuePosition(index, originalIndex, displacement, newMayOvertake);
    }
}

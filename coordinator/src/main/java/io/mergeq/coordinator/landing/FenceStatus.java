package io.mergeq.coordinator.landing;

import io.mergeq.git.QueueRefs;
import java.util.Optional;

/** How one value of the fence relates to the state of this cluster. */
public enum FenceStatus {
    /** This epoch wrote it. */
    OWN,
    /** The fence is absent, or an operator, an early release, an earlier epoch or a removed queue of this cluster wrote it. */
    AVAILABLE,

    /** Another cluster wrote it. */
    FOREIGN,
    /** Another queue of this cluster wrote it, and still exists. */
    OTHER_QUEUE,
    /** A later epoch of this cluster wrote it. */
    LATER_EPOCH,
    /** This epoch wrote it, at a position that the log does not have. A majority of the disks is empty or old. */
    LATER_POSITION;

    private static final String OLD_DISK_REMEDY =
            "run 'mergeq restore' with the latest backup, or with one from" + " 'mergeq backup' to accept the loss";

    /** Returns whether the fence was written from entries that the state lacks. */
    boolean isNewerThanState() {
        return this == LATER_EPOCH || this == LATER_POSITION;
    }

    /** Returns how an operator gives {@code fenceRef} of another cluster to this one. */
    public static String describeTakeover(String fenceRef) {
        return "stop that cluster and push any commit to that ref, as with 'git push --force origin HEAD:" + fenceRef
                + "'"
                + (fenceRef.startsWith(QueueRefs.BRANCH_PREFIX)
                        ? ". If a code host protects that branch, run 'mergeq connect --take-over' instead"
                        : "");
    }

    /** Returns the cause and the remedy if this cluster must not act while {@code fenceRef} has this status. */
    Optional<String> describeRefusal(String fenceRef) {
        return switch (this) {
            case OWN, AVAILABLE -> Optional.empty();
            case FOREIGN ->
                Optional.of("repository.url names another repository, or another cluster lands in this one: that"
                        + " cluster owns " + fenceRef
                        + "; correct the URL, or " + describeTakeover(fenceRef));
            case OTHER_QUEUE ->
                Optional.of("another queue of this cluster lands on this branch through another URL, and owns "
                        + fenceRef + "; cancel this queue's changes and remove it");
            case LATER_EPOCH ->
                Optional.of("this cluster has been replaced: a recovered or restored copy of it owns " + fenceRef
                        + "; stop this cluster, or stop that one and push any commit to that ref. If there is no such copy,"
                        + " this cluster has started from empty or old disks: " + OLD_DISK_REMEDY);
            case LATER_POSITION ->
                Optional.of("this cluster has lost acknowledged requests: it wrote " + fenceRef
                        + " from a later state than it has now, so a majority of its coordinators has started from empty or old disks,"
                        + " or a copy of it is running; " + OLD_DISK_REMEDY);
        };
    }
}

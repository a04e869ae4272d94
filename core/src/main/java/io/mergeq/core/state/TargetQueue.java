package io.mergeq.core.state;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The pending changes that list one target, in queue order. Targets that have always had the same changes share an instance, so thousands
 * of them cost as much as one. It is a view that is valid until the next transition, and only the state machine mutates it.
 */
public final class TargetQueue extends AbstractList<PendingChange> implements RandomAccess {

    /** The elements are those from {@link #start} on, so that removing the first one copies nothing. */
    private final List<@Nullable PendingChange> changes = new ArrayList<>(1);

    private int start;

    /** Marks the queue during a {@link ConflictSearch}. */
    boolean isSearched;

    /** The number of targets that share this queue. */
    int targetCount;

    TargetQueue() {}

    /** Returns a queue with the same elements, which takes over {@code movedTargetCount} targets. */
    TargetQueue splitTargets(int movedTargetCount) {
        TargetQueue copy = new TargetQueue();
        copy.changes.addAll(this);
        copy.targetCount = movedTargetCount;
        targetCount -= movedTargetCount;
        forEach(change -> change.conflicts.addQueue(copy));
        return copy;
    }

    boolean containsChange(PendingChange change) {
        int index = countAhead(change);
        return index < size() && get(index) == change;
    }

    @Override
    public PendingChange get(int index) {
        return Objects.requireNonNull(changes.get(start + Objects.checkIndex(index, size())));
    }

    @Override
    public int size() {
        return changes.size() - start;
    }

    /** Returns the number of elements that precede {@code change}, which need not be an element. */
    public int countAhead(PendingChange change) {
        return countRanksBelow(change.getRank());
    }

    boolean hasChangeAhead(PendingChange change) {
        return size() > 0 && get(0).getRank() < change.getRank();
    }

    List<PendingChange> getChangesAhead(PendingChange change) {
        return subList(0, countAhead(change));
    }

    public List<PendingChange> getChangesBehind(PendingChange change) {
        return subList(countRanksBelow(change.getRank() + 1), size());
    }

    /** Returns the elements whose rank is greater than {@code lowerRank} and less than {@code upperRank}. */
    List<PendingChange> getChangesBetween(long lowerRank, long upperRank) {
        int first = countRanksBelow(lowerRank + 1);
        return subList(first, Math.max(first, countRanksBelow(upperRank)));
    }

    void insertChange(PendingChange change) {
        modCount++;
        changes.add(start + countAhead(change), change);
    }

    void removeChange(PendingChange change) {
        modCount++;
        int index = countAhead(change);
        if (index > 0) {
            changes.remove(start + index);
        } else {
            changes.set(start++, null);
        }
        if (start > size()) {
            changes.subList(0, start).clear();
            start = 0;
        }
    }

    /** Most searches end at or next to an end of the queue, which a change with thousands of targets repeats for each. */
    private int countRanksBelow(long rank) {
        int low = 0;
        int high = size() - 1;
        if (high < 0 || get(high).getRank() < rank) {
            return size();
        } else if (high == 0 || get(high - 1).getRank() < rank) {
            return high;
        } else if (get(1).getRank() >= rank) {
            return get(0).getRank() < rank ? 1 : 0;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (get(middle).getRank() < rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}

package io.mergeq.core.state;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;

/** The pending changes that list one target, in queue order. It is a live view that only the state machine mutates. */
public final class TargetQueue extends AbstractList<PendingChange> implements RandomAccess {
    private final String target;
    private final List<PendingChange> changes = new ArrayList<>(1);

    TargetQueue(String target) {
        this.target = target;
    }

    /** Returns the target's name, which is empty for the queue of all pending changes. */
    public String getTarget() {
        return target;
    }

    @Override
    public PendingChange get(int index) {
        return changes.get(index);
    }

    @Override
    public int size() {
        return changes.size();
    }

    /** Returns the number of elements that precede {@code change}, which need not be an element. */
    public int countAhead(PendingChange change) {
        return countRanksBelow(change.getRank());
    }

    boolean hasChangeAhead(PendingChange change) {
        return !changes.isEmpty() && changes.get(0).getRank() < change.getRank();
    }

    List<PendingChange> getChangesAhead(PendingChange change) {
        return changes.subList(0, countAhead(change));
    }

    public List<PendingChange> getChangesBehind(PendingChange change) {
        return changes.subList(countRanksBelow(change.getRank() + 1), changes.size());
    }

    /** Returns the elements whose rank is greater than {@code lowerRank} and less than {@code upperRank}. */
    List<PendingChange> getChangesBetween(long lowerRank, long upperRank) {
        int start = countRanksBelow(lowerRank + 1);
        return changes.subList(start, Math.max(start, countRanksBelow(upperRank)));
    }

    List<PendingChange> listBuiltChangesBehind(PendingChange change) {
        List<PendingChange> builtChanges = new ArrayList<>();
        for (int index = countRanksBelow(change.getRank() + 1); index < changes.size(); index++) {
            if (changes.get(index).fundedBuildCount > 0) {
                builtChanges.add(changes.get(index));
            }
        }
        return builtChanges;
    }

    void insertChange(PendingChange change) {
        modCount++;
        changes.add(countAhead(change), change);
    }

    void removeChange(PendingChange change) {
        modCount++;
        changes.remove(countAhead(change));
    }

    private int countRanksBelow(long rank) {
        int low = 0;
        int high = changes.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (changes.get(middle).getRank() < rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}

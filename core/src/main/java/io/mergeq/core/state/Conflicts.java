package io.mergeq.core.state;

import io.mergeq.core.model.Internal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Derives the edges of one change from the queues of its targets. No edge is stored. */
@Internal
public final class Conflicts {
    private final PendingChange change;
    private final List<TargetQueue> queues;

    /** Creates the conflicts of {@code change}, whose {@code queues} are {@link PendingChange#getConflictQueues}. */
    Conflicts(PendingChange change, List<TargetQueue> queues) {
        this.change = change;
        this.queues = new ArrayList<>(queues);
    }

    List<TargetQueue> getQueues() {
        return Collections.unmodifiableList(queues);
    }

    void addQueue(TargetQueue queue) {
        queues.add(queue);
    }

    boolean hasDependencies() {
        for (TargetQueue queue : queues) {
            if (queue.hasChangeAhead(change)) {
                return true;
            }
        }
        return false;
    }

    boolean hasDependencyOn(String target) {
        if (queues.isEmpty() || !change.getSpec().listsTarget(target)) {
            return !allDependenciesMatch(dependency -> !dependency.getSpec().affectsTarget(target));
        }
        return queues.get(0).hasChangeAhead(change)
                || getGraph().getTargetQueue(target).hasChangeAhead(change);
    }

    /** Most calls end at the first dependency, so this lists them only once it has tested some of them twice. */
    boolean allDependenciesMatch(Predicate<PendingChange> predicate) {
        int testedCount = 0;
        for (TargetQueue queue : queues) {
            if (testedCount > 0 && testedCount > getGraph().allChanges.countAhead(change)) {
                return collectDependencies(Integer.MAX_VALUE).stream().allMatch(predicate);
            }
            for (int index = queue.countAhead(change) - 1; index >= 0; index--, testedCount++) {
                if (!predicate.test(queue.get(index))) {
                    return false;
                }
            }
        }
        return true;
    }

    int countDependencies() {
        if (queues.isEmpty()) {
            return 0;
        }
        getGraph().countSteps(queues.size());
        List<TargetQueue> otherQueues = new ArrayList<>(queues);
        int longestIndex = 0;
        for (int index = 1; index < queues.size(); index++) {
            longestIndex = queues.get(index).size() > queues.get(longestIndex).size() ? index : longestIndex;
        }
        TargetQueue longest = otherQueues.remove(longestIndex);
        int count = longest.countAhead(change);
        if (count == getGraph().allChanges.countAhead(change)) {
            return count;
        } else if (queues.stream().mapToLong(TargetQueue::size).sum() > 2L * longest.size()) {
            return collectDependencies(Integer.MAX_VALUE).size();
        }
        for (PendingChange other :
                createSearch(otherQueues, Long.MIN_VALUE, change.getRank()).collectChanges(Integer.MAX_VALUE)) {
            count += longest.containsChange(other) ? 0 : 1;
        }
        return count;
    }

    List<PendingChange> listNearestDependencies(int limit) {
        List<PendingChange> dependencies = sortChanges(collectDependencies(limit));
        return dependencies.subList(Math.max(0, dependencies.size() - limit), dependencies.size());
    }

    List<PendingChange> listDependents() {
        return listChangesUpTo(Long.MAX_VALUE);
    }

    /** Returns the conflicting changes between the change's own rank and {@code rank}, in queue order. */
    public List<PendingChange> listChangesUpTo(long rank) {
        return queues.isEmpty() ? List.of() : sortChanges(createSearch(rank).collectChanges(Integer.MAX_VALUE));
    }

    /** Like {@link #listChangesUpTo}, without those that have never had a build. */
    public List<PendingChange> listBuiltChangesUpTo(long rank) {
        return queues.isEmpty() ? List.of() : sortChanges(createSearch(rank).collectBuiltChanges());
    }

    /** Like {@link #listDependents}, without those that have never had a build. */
    public List<PendingChange> listBuiltDependents() {
        return listBuiltChangesUpTo(Long.MAX_VALUE);
    }

    /** Returns whether {@link #listChangesUpTo} has an element. */
    public boolean hasChangeUpTo(long rank) {
        return queues.stream()
                .anyMatch(queue -> !queue.getChangesBetween(
                                Math.min(rank, change.getRank()), Math.max(rank, change.getRank()))
                        .isEmpty());
    }

    private List<PendingChange> collectDependencies(int limitPerTarget) {
        return queues.isEmpty()
                ? new ArrayList<>()
                : createSearch(Long.MIN_VALUE).collectChanges(limitPerTarget);
    }

    private ConflictSearch createSearch(long rank) {
        return createSearch(queues, Math.min(rank, change.getRank()), Math.max(rank, change.getRank()));
    }

    private ConflictSearch createSearch(List<TargetQueue> searchedQueues, long lowerRank, long upperRank) {
        return new ConflictSearch(getGraph(), searchedQueues, lowerRank, upperRank);
    }

    private DependencyGraph getGraph() {
        return Objects.requireNonNull(change.graph);
    }

    private static List<PendingChange> sortChanges(List<PendingChange> changes) {
        changes.sort(PendingChange.QUEUE_ORDER);
        return changes;
    }
}

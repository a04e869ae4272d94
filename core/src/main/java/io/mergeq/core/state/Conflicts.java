package io.mergeq.core.state;

import io.mergeq.core.model.Internal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Derives the edges of one change from the queues of its targets. No edge is stored. */
@Internal
public final class Conflicts {
    private final PendingChange change;
    private final List<TargetQueue> queues;

    /** Creates the conflicts of {@code change}, whose {@code queues} are {@link PendingChange#getConflictQueues}. */
    Conflicts(PendingChange change, List<TargetQueue> queues) {
        this.change = change;
        this.queues = List.copyOf(queues);
    }

    List<TargetQueue> getQueues() {
        return queues;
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
        int index = Collections.binarySearch(change.getSpec().targets(), target);
        if (index < 0 || queues.isEmpty()) {
            return !allDependenciesMatch(dependency -> !dependency.getSpec().affectsTarget(target));
        }
        return queues.get(index).hasChangeAhead(change)
                || queues.get(queues.size() - 1).hasChangeAhead(change);
    }

    boolean allDependenciesMatch(Predicate<PendingChange> predicate) {
        for (TargetQueue queue : queues) {
            for (int index = queue.countAhead(change) - 1; index >= 0; index--) {
                if (!predicate.test(queue.get(index))) {
                    return false;
                }
            }
        }
        return true;
    }

    int countDependencies() {
        TargetQueue longest =
                queues.stream().max(Comparator.comparingInt(TargetQueue::size)).orElse(null);
        if (longest == null) {
            return 0;
        }
        String target = longest.getTarget();
        int count = longest.countAhead(change);
        for (PendingChange other : collectDistinct(
                queue -> queue.getTarget().equals(target) ? List.of() : queue.getChangesAhead(change))) {
            count += other.getSpec().listsTarget(target) ? 0 : 1;
        }
        return count;
    }

    List<PendingChange> listNearestDependencies(int limit) {
        List<PendingChange> dependencies = collectDistinct(queue -> getSuffix(queue.getChangesAhead(change), limit));
        dependencies.sort(PendingChange.QUEUE_ORDER);
        return getSuffix(dependencies, limit);
    }

    List<PendingChange> listDependents() {
        List<PendingChange> dependents = collectDistinct(queue -> queue.getChangesBehind(change));
        dependents.sort(PendingChange.QUEUE_ORDER);
        return dependents;
    }

    /** Returns the conflicting changes between the change's own rank and {@code rank}, in queue order. */
    public List<PendingChange> listChangesUpTo(long rank) {
        List<PendingChange> changes = collectDistinct(
                queue -> queue.getChangesBetween(Math.min(rank, change.getRank()), Math.max(rank, change.getRank())));
        changes.sort(PendingChange.QUEUE_ORDER);
        return changes;
    }

    /** Like {@link #listDependents}, without those that have never had a build. */
    public List<PendingChange> listBuiltDependents() {
        List<PendingChange> dependents = collectDistinct(queue -> queue.listBuiltChangesBehind(change));
        dependents.sort(PendingChange.QUEUE_ORDER);
        return dependents;
    }

    private List<PendingChange> collectDistinct(Function<TargetQueue, List<PendingChange>> selector) {
        List<PendingChange> result = new ArrayList<>();
        for (TargetQueue queue : queues) {
            for (PendingChange other : selector.apply(queue)) {
                if (!other.visited) {
                    other.visited = true;
                    result.add(other);
                }
            }
        }
        result.forEach(other -> other.visited = false);
        return result;
    }

    private static List<PendingChange> getSuffix(List<PendingChange> changes, int maxLength) {
        return changes.size() <= maxLength ? changes : changes.subList(changes.size() - maxLength, changes.size());
    }
}

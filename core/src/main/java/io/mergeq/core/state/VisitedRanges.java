package io.mergeq.core.state;

import io.mergeq.core.model.Internal;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Remembers one range of ranks for each target queue, so that a series of moves over overlapping ranges reads each element once. */
@Internal
public final class VisitedRanges {
    /** If the queues repeat their changes more often, a {@link ConflictSearch} of the whole range is faster. */
    private static final long MAX_VISITS_PER_CHANGE = 4;

    /** Both ranks are exclusive. */
    private record Range(long lowerRank, long upperRank) {}

    private final IdentityHashMap<TargetQueue, Range> rangesByQueue = new IdentityHashMap<>();

    /**
     * Visits the conflicting changes between {@code change} and {@code rank}. It may omit those that an earlier call has visited, and
     * those that have moved since the first call.
     */
    public void visitChangesUpTo(PendingChange change, long rank, Consumer<PendingChange> action) {
        DependencyGraph graph = Objects.requireNonNull(change.graph);
        Range range = new Range(Math.min(rank, change.getRank()), Math.max(rank, change.getRank()));
        List<List<PendingChange>> unvisitedLists = new ArrayList<>();
        for (TargetQueue queue : change.getConflictQueues()) {
            Range visited = rangesByQueue.get(queue);
            if (visited == null || visited.upperRank <= range.lowerRank || range.upperRank <= visited.lowerRank) {
                unvisitedLists.add(queue.getChangesBetween(range.lowerRank, range.upperRank));
                rangesByQueue.put(queue, range);
                continue;
            }
            if (range.lowerRank < visited.lowerRank) {
                unvisitedLists.add(queue.getChangesBetween(range.lowerRank, visited.lowerRank + 1));
            }
            if (visited.upperRank < range.upperRank) {
                unvisitedLists.add(queue.getChangesBetween(visited.upperRank - 1, range.upperRank));
            }
            rangesByQueue.put(
                    queue,
                    new Range(
                            Math.min(range.lowerRank, visited.lowerRank),
                            Math.max(range.upperRank, visited.upperRank)));
        }
        long count = unvisitedLists.stream().mapToLong(List::size).sum();
        graph.countSteps(unvisitedLists.size());
        if (count
                > MAX_VISITS_PER_CHANGE
                        * graph.allChanges
                                .getChangesBetween(range.lowerRank, range.upperRank)
                                .size()) {
            change.conflicts.listChangesUpTo(rank).forEach(action);
        } else {
            graph.countSteps(count);
            unvisitedLists.forEach(changes -> changes.forEach(action));
        }
    }
}

package io.mergeq.core.state;

import io.mergeq.core.model.Internal;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Remembers one range of ranks for each target queue, so that a series of moves over overlapping ranges reads each element once. */
@Internal
public final class VisitedRanges {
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
        Consumer<List<PendingChange>> visitor = changes -> {
            graph.countSteps(1 + changes.size());
            changes.forEach(action);
        };
        for (TargetQueue queue : change.getConflictQueues()) {
            Range visited = rangesByQueue.get(queue);
            if (visited == null || visited.upperRank <= range.lowerRank || range.upperRank <= visited.lowerRank) {
                visitor.accept(queue.getChangesBetween(range.lowerRank, range.upperRank));
                rangesByQueue.put(queue, range);
                continue;
            }
            if (range.lowerRank < visited.lowerRank) {
                visitor.accept(queue.getChangesBetween(range.lowerRank, visited.lowerRank + 1));
            }
            if (visited.upperRank < range.upperRank) {
                visitor.accept(queue.getChangesBetween(visited.upperRank - 1, range.upperRank));
            }
            rangesByQueue.put(
                    queue,
                    new Range(
                            Math.min(range.lowerRank, visited.lowerRank),
                            Math.max(range.upperRank, visited.upperRank)));
        }
    }
}

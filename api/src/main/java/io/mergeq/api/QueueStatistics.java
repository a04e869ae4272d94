package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Statistics of the pending changes and of the latest final ones.
 *
 * @param outcomeCount the number of latest final changes that they cover
 * @param latency of all landed changes among those; absent if there is none
 * @param latencyHistory equal intervals, oldest first, without those in which nothing landed
 */
public record QueueStatistics(
        int outcomeCount,
        @Nullable Latency latency,
        List<Latency> latencyHistory,
        List<BudgetUse> budgetUse,
        List<ContendedTarget> contendedTargets,
        List<FlakyTarget> flakyTargets) {
    /** Percentiles of the submit-to-land latency of the changes that landed in one interval. */
    public record Latency(long startAtMs, long endAtMs, int landedCount, long p50Ms, long p90Ms, long p99Ms) {}

    /** The slots that one kind of build holds now, and the slot time that it took for the latest final changes. */
    public record BudgetUse(BuildDetail.Kind kind, long runningCount, long cancellingCount, long recentBuildMs) {}

    /** A target of {@code pendingCount} changes. {@code dependencyCount} pairs of pending changes conflict on it. */
    public record ContendedTarget(String target, long pendingCount, long dependencyCount) {}

    /** A target that failed {@code flakeCount} times in builds whose assumptions held and whose head landed. */
    public record FlakyTarget(String target, long flakeCount, long landedCount) {}
}

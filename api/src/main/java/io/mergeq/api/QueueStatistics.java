package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Statistics of the pending changes, and of the changes that became final in a time range or else most recently.
 *
 * @param outcomeCount the number of final changes that they cover
 * @param sampleSize how many of those were read; if fewer, percentiles and totals are estimates
 * @param waitingTimes the mean latency of the landed changes, divided by cause
 * @param allTargetsCount the final changes that affected all targets
 * @param latency of all landed changes among those; absent if there is none
 * @param latencyHistory equal intervals, oldest first, without those in which nothing landed
 */
public record QueueStatistics(
        int outcomeCount,
        int sampleSize,
        @Nullable Latency latency,
        List<Latency> latencyHistory,
        List<BudgetUse> budgetUse,
        List<ContendedTarget> contendedTargets,
        List<FlakyTarget> flakyTargets,
        List<WaitingTime> waitingTimes,
        List<TargetCost> targetCosts,
        long allTargetsCount,
        List<AllTargetsCause> allTargetsCauses) {

    /** What a landed change waited for. Each instant counts for the first cause that applies. */
    public enum WaitCause {
        /** The build that landed it was running. */
        LANDING_BUILD,
        /** That build had passed, but a dependency had no verdict. */
        DEPENDENCIES,
        /** A build was running that failed or was lost. */
        FAILED_BUILDS,
        /** Another build was running, such as one with a wrong assumption or a confirmation. */
        OTHER_BUILDS,
        /** Before its landing build, it had no slot, was held, or waited for its target analysis. */
        NO_BUILD,
        /** It waited for the push, or for the end of a pause. */
        PUSH_OR_PAUSE
    }

    /** The time that a landed change spent on {@code cause}, on average. */
    public record WaitingTime(WaitCause cause, long meanMs) {}

    /** The slot time of the final changes that affected {@code target}. A change's time is divided equally among its targets. */
    public record TargetCost(String target, long changeCount, long buildMs) {}

    /** A path that no target has, or another reason, that made {@code changeCount} final changes affect all targets. */
    public record AllTargetsCause(String cause, long changeCount) {}

    /** Percentiles of the submit-to-land latency of the changes that landed in one interval. */
    public record Latency(long startAtMs, long endAtMs, int landedCount, long p50Ms, long p90Ms, long p99Ms) {}

    /** The slots that one kind of build holds now, and the slot time that it took for the final changes or, for checks, in their period. */
    public record BudgetUse(BuildDetail.Kind kind, long runningCount, long cancellingCount, long recentBuildMs) {}

    /** A target of {@code pendingCount} changes. {@code dependencyCount} pairs of pending changes conflict on it. */
    public record ContendedTarget(String target, long pendingCount, long dependencyCount) {}

    /** A target that failed {@code flakeCount} times in builds whose assumptions held and whose head landed. */
    public record FlakyTarget(String target, long flakeCount, long landedCount) {}
}

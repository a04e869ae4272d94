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

    /** What a landed change waited for. Each instant counts for one cause. */
    public enum WaitCause {
        ADMISSION("Target analysis and admission"),
        /** A deferred change of low priority waits for a slot too. */
        NO_BUILD("A slot, with no build running"),
        /** Only probes and builds on wrong assumptions were running. */
        OTHER_BUILDS("The right build, while only others ran"),
        /** Its build had passed, but a dependency had no verdict because of its own time in the two causes above. */
        DEPENDENCY_SLOTS("A dependency whose right build started late"),
        /** The rest of the time from the pass to the last verdict of a dependency. */
        DEPENDENCIES("The verdict of a dependency"),
        LANDING_BUILD("The build that landed it"),
        /** The build's assumptions held, so this is mostly a flake. */
        FAILED_BUILDS("A build that failed or was lost"),
        /** It was held, or a hold or a direct push invalidated its builds. A hold for lack of slots does not count here. */
        HOLD_OR_DIRECT_PUSH("A hold or a direct push"),
        /** A build had passed, but an urgency then changed its dependencies. */
        REORDERING("A new order, because a change became urgent"),
        PUSH_OR_PAUSE("The push, or the end of a pause");

        private final String description;

        WaitCause(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }

        public boolean isBudgetCost() {
            return this == NO_BUILD || this == OTHER_BUILDS || this == DEPENDENCY_SLOTS;
        }
    }

    /**
     * The time that a landed change spent on {@code cause}, on average.
     *
     * @param budgetCost whether more slots shorten it. They never remove it, because some failures surprise every planner
     */
    public record WaitingTime(WaitCause cause, long meanMs, String description, boolean budgetCost) {
        public WaitingTime(WaitCause cause, long meanMs) {
            this(cause, meanMs, cause.description, cause.isBudgetCost());
        }
    }

    /** The slot time of the final changes that affected {@code target}. A change's time is divided equally among its targets. */
    public record TargetCost(String target, long changeCount, long buildMs) {}

    /** A path that no target has, or another reason, that made {@code changeCount} final changes affect all targets. */
    public record AllTargetsCause(String cause, long changeCount) {}

    /** Percentiles of the submit-to-land latency of the changes that landed in one interval. */
    public record Latency(long startAtMs, long endAtMs, int landedCount, long p50Ms, long p90Ms, long p99Ms) {}

    /** The slots that one kind of build holds now, and the slot time that it took in the period of the final changes. */
    public record BudgetUse(BuildDetail.Kind kind, long runningCount, long cancellingCount, long recentBuildMs) {}

    /** A target of {@code pendingCount} changes. {@code dependencyCount} pairs of pending changes conflict on it. */
    public record ContendedTarget(String target, long pendingCount, long dependencyCount) {}

    /** A target that failed {@code flakeCount} times in builds whose assumptions held and whose head landed. */
    public record FlakyTarget(String target, long flakeCount, long landedCount) {}
}

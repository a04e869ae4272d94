package io.mergeq.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The size of the queue and the use of its budget.
 *
 * @param timeMs the time of the latest command, on the leader's clock
 * @param budget the requested bound on running plus cancelling builds
 * @param effectiveBudget exceeds {@code budget} until the builds funded under a higher one have stopped
 * @param controlVersion the number of control requests applied
 * @param workerSlotCount the slots of all open worker sessions
 * @param usableSlotCount the slots of the workers that are not drained, suspected or quarantined
 * @param landingPause absent unless landing is paused
 * @param mainline absent without a repository, unless the mainline is broken
 * @param outage absent unless the builds of unrelated changes fail
 * @param problems the faults outside the queue that an operator must repair
 * @param eventCursor the cursor from which the event log holds exactly what happened after this summary
 */
public record QueueSummary(
        long timeMs,
        int pendingCount,
        long landedCount,
        long failedCount,
        long cancelledCount,
        int budget,
        int effectiveBudget,
        long controlVersion,
        int runningBuildCount,
        int cancellingBuildCount,
        int workerCount,
        int quarantinedWorkerCount,
        long workerSlotCount,
        long usableSlotCount,
        @Nullable Pause landingPause,
        @Nullable MainlineStatus mainline,
        @Nullable FaultStatus outage,
        List<HealthProblem> problems,
        long eventCursor) {
    /** A coordinator of release 0.3 omits {@code problems}. */
    public QueueSummary {
        problems = Objects.requireNonNullElse(problems, List.of());
    }

    /** An operator's request that nothing lands, except urgent changes and their stack ancestors if {@code allowUrgent}. */
    public record Pause(String actor, String reason, long pausedAtMs, boolean allowUrgent) {}
}

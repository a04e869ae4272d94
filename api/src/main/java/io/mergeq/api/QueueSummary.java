package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of a queue, or the sums of several, and the use of the cluster's budget.
 *
 * @param queue as the request named it; absent from releases up to 0.5
 * @param queueCount the queues that the user may read; absent until every coordinator knows queues
 * @param queueSlotCount the slots that the builds of {@code queue} hold
 * @param timeMs the time of the latest command, on the leader's clock
 * @param unconfirmedCount the pending changes that are held after a restore or a recovery until somebody confirms them
 * @param budget the requested bound on running plus cancelling builds
 * @param effectiveBudget exceeds {@code budget} until the builds funded under a higher one have stopped
 * @param controlVersion the number of control requests applied
 * @param workerSlotCount the slots of all open worker sessions
 * @param usableSlotCount the slots of the workers that are not drained, suspected or quarantined
 * @param usesTeamCi true if a required job runs on the team's CI, and so needs no worker; otherwise absent
 * @param landingPause absent unless landing is paused
 * @param manualPause the strictest manual pause, if {@code landingPause} is a freeze
 * @param maxSlots absent unless the queue has its own limit
 * @param freezeWindows absent if the queue has none
 * @param mainline absent without a repository, unless the mainline is broken
 * @param outage absent unless the builds of unrelated changes fail
 * @param problems the faults outside the queue that an operator must repair
 * @param eventCursor the cursor from which the event log holds exactly what happened after this summary
 */
public record QueueSummary(
        @Nullable String queue,
        @Nullable Integer queueCount,
        @Nullable Integer queueSlotCount,
        long timeMs,
        int pendingCount,
        int unconfirmedCount,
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
        @Nullable Boolean usesTeamCi,
        @Nullable Pause landingPause,
        @Nullable Pause manualPause,
        @Nullable Integer maxSlots,
        @Nullable List<FreezeWindowDetail> freezeWindows,
        @Nullable MainlineStatus mainline,
        @Nullable FaultStatus outage,
        List<HealthProblem> problems,
        long eventCursor) {

    /**
     * A period in which nothing lands, except urgent changes and their stack ancestors if {@code allowUrgent}.
     *
     * @param untilMs the end of this pause; absent if only an administrator ends it
     * @param resumesAtMs when all changes can land again, after any adjoining pause or freeze; absent if that needs an administrator
     * @param freezeWindow the window that causes the pause; absent for a manual one
     * @param zone the time zone of that window
     */
    public record Pause(
            String actor,
            String reason,
            long pausedAtMs,
            boolean allowUrgent,
            @Nullable Long untilMs,
            @Nullable Long resumesAtMs,
            @Nullable String freezeWindow,
            @Nullable String zone) {
        /** Returns a text such as {@code " until Mon 2027-01-11 08:00 CET"}, or an empty one if the pause has no end. */
        public String describeEnd() {
            if (untilMs == null) {
                return "";
            } else if (resumesAtMs == null) {
                return " until at least " + TimeText.formatTime(untilMs, zone);
            }
            return resumesAtMs <= untilMs || freezeWindow != null
                    ? " until " + TimeText.formatTime(resumesAtMs, zone)
                    : " until " + TimeText.formatTime(untilMs, zone) + ", and another pause or freeze lasts until "
                            + TimeText.formatTime(resumesAtMs, zone);
        }
    }
}

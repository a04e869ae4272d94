package io.mergeq.coordinator.reporting;

import static io.mergeq.api.NextStep.Actor.NOBODY;

import io.mergeq.api.ChangeExplanation.Estimate;
import io.mergeq.api.ChangeExplanation.WaitReason;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.TimeText;
import io.mergeq.api.mapping.FreezeMapper;
import io.mergeq.core.model.LandingSchedule;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The effect of pauses and freeze windows on the wait of one change. It is immutable. */
record PauseWaits(LandingSchedule schedule, boolean isUrgent) {
    static PauseWaits captureSchedule(QueueView queue, PendingChange change) {
        return new PauseWaits(queue.getLandingSchedule(), change.isPrioritized());
    }

    /** Describes the pause that stops {@code change}. {@code buildStatus} is what the change would wait for without it. */
    static WaitStatus describePause(QueueView queue, PendingChange change, WaitStatus buildStatus) {
        QueueSummary.Pause pause = Objects.requireNonNull(FreezeMapper.findPause(queue, change.isPrioritized()));
        boolean isFreeze = pause.freezeWindow() != null;
        WaitStatus status = new WaitStatus(
                WaitReason.PAUSED,
                // The cause and its end are the first clause, which a truncated commit status retains.
                (isFreeze
                                ? "Landing is frozen" + pause.describeEnd() + ", by "
                                : pause.actor() + " paused landing" + pause.describeEnd() + ": ")
                        + pause.reason(),
                pause.resumesAtMs() != null && buildStatus.isPredictable());
        if (pause.resumesAtMs() != null) {
            status = status.withNextStep(NOBODY.createStep("Landing resumes by itself at that time."));
        }
        status = status.withStepDetails("Builds continue meanwhile.");
        if (pause.allowUrgent()) {
            return status.withStepDetails("Urgent changes still land, so an administrator can also mark it urgent.");
        }
        String markStep = change.isPrioritized() ? "" : "mark it urgent and ";
        return status.withStepDetails(
                isFreeze
                        ? "If it cannot wait, an administrator can " + markStep
                                + "run 'mergeq freeze lift --only-urgent'."
                        : "");
    }

    /** Moves each time of {@code estimate} to the end of the pause or freeze that covers it. Returns null if that has no end. */
    @Nullable
    Estimate postponeEstimate(Estimate estimate) {
        Long landAtMs = schedule.findOpenTimeMs(estimate.landAtMs(), isUrgent);
        Long earliestAtMs = schedule.findOpenTimeMs(estimate.earliestAtMs(), isUrgent);
        Long latestAtMs = schedule.findOpenTimeMs(estimate.latestAtMs(), isUrgent);
        return landAtMs == null || earliestAtMs == null || latestAtMs == null
                ? null
                : new Estimate(landAtMs, earliestAtMs, latestAtMs, estimate.truncated());
    }

    /** Returns a sentence if a freeze starts before the latest time of {@code estimate}, and otherwise an empty string. */
    String describeComingFreeze(Estimate estimate) {
        Long endMs = schedule.findOpenTimeMs(estimate.latestAtMs(), isUrgent);
        return endMs == null || endMs == estimate.latestAtMs()
                ? ""
                : "A freeze window may start before it is ready, and lasts until " + TimeText.formatTime(endMs, null)
                        + ".";
    }
}

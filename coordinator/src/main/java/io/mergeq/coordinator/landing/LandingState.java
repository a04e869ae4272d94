package io.mergeq.coordinator.landing;

import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.RequiredJob;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.mainline.MainlineView;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.VerdictRules;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the queue's state for one step of the lander.
 *
 * @param paused whether landing is paused for a member of {@code intent}
 * @param changes the members of {@code intent}, or without one the changes that can land now
 * @param rewriteConflicts the changes that are held for {@link HoldReason#REWRITE_CONFLICT}
 */
record LandingState(
        @Nullable String commit,
        @Nullable LandingIntent intent,
        boolean paused,
        @Nullable MainlineBreakage breakage,
        @Nullable String remoteError,
        List<Submission> changes,
        Set<ChangeId> rewriteConflicts,
        List<RequiredJob> jobs,
        int rulesVersion,
        long epoch,
        long fenceEpoch) {
    private static final int MAX_INTENT_SIZE = 1_000;

    static boolean isPaused(QueueView queue, LandingIntent intent) {
        return intent.getChanges().stream()
                .map(queue::findPendingChange)
                .anyMatch(change -> change != null && queue.isLandingPausedFor(change));
    }

    static LandingState readState(QueueView queue, Function<ChangeId, Submission> submissionsById) {
        MainlineView mainline = queue.getMainline();
        LandingIntent intent = mainline.getIntent();
        boolean paused = intent != null && isPaused(queue, intent);
        List<ChangeId> ids = intent != null
                ? intent.getChanges()
                : VerdictRules.findLandableChanges(queue, MAX_INTENT_SIZE).stream()
                        .takeWhile(change -> !queue.isLandingPausedFor(change))
                        .map(PendingChange::getId)
                        .toList();
        return new LandingState(
                mainline.getCommit(),
                intent,
                paused,
                mainline.getBreakage(),
                mainline.getRemoteError(),
                ids.stream().map(submissionsById).toList(),
                mainline.getHeldChanges().stream()
                        .filter(change -> change.getHoldReason() == HoldReason.REWRITE_CONFLICT)
                        .map(PendingChange::getId)
                        .collect(Collectors.toSet()),
                queue.getLedger().getJobs().getRequiredJobs(),
                queue.getRulesVersion(),
                queue.getControls().epoch(),
                queue.getControls().fenceEpoch());
    }
}

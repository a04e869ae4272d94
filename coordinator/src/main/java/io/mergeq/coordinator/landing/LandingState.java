package io.mergeq.coordinator.landing;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.FreezeCalendar;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.MainlineRollback;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.LandableUnit;
import io.mergeq.core.state.MainlineView;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the queue's state for one step of the lander.
 *
 * @param paused whether landing is paused for a member of {@code intent}
 * @param units the members of {@code intent}, or without one the units that can land now, after those of {@link Requeues#returningIds}
 * @param hasChanges see {@link FenceRefresher#coversChanges}
 * @param rewriteConflicts the changes that are held for {@link HoldReason#REWRITE_CONFLICT}
 */
record LandingState(
        QueueName queue,
        @Nullable String commit,
        @Nullable LandingIntent intent,
        boolean paused,
        FreezeCalendar freezes,
        @Nullable MainlineBreakage breakage,
        @Nullable String remoteError,
        List<LandingUnit> units,
        Requeues requeues,
        Set<ChangeId> rewriteConflicts,
        List<RequiredJob> jobs,
        RecordedChecks checks,
        int rulesVersion,
        long epoch,
        long fenceEpoch,
        long position,
        long fencePosition,
        boolean hasChanges,
        boolean hasLanded,
        @Nullable MainlineRollback rollback) {
    private static final int MAX_INTENT_SIZE = 1_000;

    List<Submission> changes() {
        return LandingUnit.listChanges(units);
    }

    /** Returns whether every coordinator can read a position in a command and in a fence. */
    boolean supportsPositions() {
        return rulesVersion >= RulesVersion.V5;
    }

    static boolean isPaused(QueueView queue, LandingIntent intent) {
        return intent.getChanges().stream()
                .map(queue::findPendingChange)
                .anyMatch(change -> change != null && queue.isLandingPausedFor(change));
    }

    static LandingState readState(QueueView queue, Function<ChangeId, Submission> submissionsById) {
        MainlineView mainline = queue.getMainline();
        LandingIntent intent = mainline.getIntent();
        boolean paused = intent != null && isPaused(queue, intent);
        List<LandingUnit> units = new ArrayList<>();
        Requeues requeues = Requeues.NONE;
        if (intent != null) {
            units.addAll(LandingUnit.splitIntent(intent, submissionsById));
        } else {
            List<LandableUnit> landableUnits = LandableUnit.findUnits(queue, MAX_INTENT_SIZE).stream()
                    .takeWhile(unit -> unit.changes().stream().noneMatch(queue::isLandingPausedFor))
                    .toList();
            requeues = Requeues.readRequeues(queue, landableUnits);
            List<ChangeId> returningIds = requeues.returningIds();
            returningIds.forEach(id -> units.add(LandingUnit.of(submissionsById.apply(id))));
            landableUnits.stream()
                    .map(unit -> LandingUnit.copyUnit(unit, submissionsById))
                    .filter(unit -> !returningIds.contains(unit.getId()))
                    .forEach(units::add);
        }
        return new LandingState(
                queue.getName(),
                mainline.getCommit(),
                intent,
                paused,
                queue.getFreezeCalendar(),
                mainline.getBreakage(),
                mainline.getRemoteError(),
                List.copyOf(units),
                requeues,
                mainline.streamHeldChanges(HoldReason.REWRITE_CONFLICT)
                        .map(PendingChange::getId)
                        .collect(Collectors.toSet()),
                queue.getLedger().getJobs().getRequiredJobs(),
                RecordedChecks.readChecks(queue),
                queue.getRulesVersion(),
                queue.getCluster().getEpoch(),
                queue.getControls().fenceEpoch(),
                mainline.getPosition(),
                mainline.getFencePosition(),
                FenceRefresher.coversChanges(queue),
                queue.getFinalCount(FinalState.LANDED) > 0,
                mainline.getRollbacks().openRollback());
    }
}

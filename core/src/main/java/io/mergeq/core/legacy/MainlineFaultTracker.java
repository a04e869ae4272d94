package io.mergeq.core.legacy;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.FailureStreak;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.HoldManager;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows a mainline that fails without a direct push. A failed check opens a fault, which defers the verdicts on its targets
 * until a later check passes. Further failures turn it into one of two states:
 *
 * <ul>
 *   <li>A breakage of some targets. The changes that fail on them are held, so that the others and a fix can land.
 *   <li>An outage, in which every build fails. Holding would help no change, so the queue keeps its order and its passes,
 *       discards the failures and pauses funding. An outage that outlasts the pause is treated as a breakage.
 * </ul>
 */
final class MainlineFaultTracker {
    private static final int OUTAGE_SCORE = 12;
    private static final int MAX_PAUSE_BUILD_DURATIONS = 2;

    /** One failed check is a breakage if the builds of this many changes name its failed targets too. */
    private static final int CORROBORATING_CHANGE_COUNT = 3;

    /** A change with one failure may be the fix, with a flake. */
    private static final int FAILURES_PER_HOLD = 2;

    private final QueueState state;
    private final AttributionState attribution;
    private final BuildManager builds;
    private final HoldManager holds;

    MainlineFaultTracker(QueueState state, BuildManager builds, HoldManager holds) {
        this.state = state;
        this.attribution = state.attribution;
        this.builds = builds;
        this.holds = holds;
    }

    void recordPass(Build pass) {
        attribution.farmStreak = FailureStreak.EMPTY;
        if (attribution.outage != null && pass.getId().isAfter(attribution.outage.build())) {
            endOutage();
        }
    }

    void recordFailure(BuildFailure failure) {
        if (attribution.isFundingPaused()) {
            Faults.discardFailures(builds, failure.build().getMembers(), this::isOutageFailure);
        }
        if (attribution.farmStreak.score() < OUTAGE_SCORE) {
            attribution.farmStreak = attribution.farmStreak.withFailure(failure.getTargets(), 1);
        }
        detectOutage();
    }

    /** A few failing workers can cause the streak and one failed check, so an outage also needs a breakage. */
    private void detectOutage() {
        MainlineBreakage breakage = attribution.breakage;
        if (attribution.outage == null && breakage != null && attribution.farmStreak.score() >= OUTAGE_SCORE) {
            setOutage(new Outage(state.getTimeMs(), breakage.build(), /* pausesFunding= */ true));
            attribution.workers.replaceAll((name, health) -> health.withStreak(FailureStreak.EMPTY));
            state.events.add(new AttributionEvent.OutageBegan(breakage.build()));
            Faults.discardFailures(builds, state.getPendingChanges(), this::isOutageFailure);
        }
    }

    void recordPassedCheck(AttributionCheck check) {
        Fault fault = attribution.mainlineFault;
        if (fault == null || !fault.isClearedBy(check)) {
            return;
        }
        if (attribution.breakage != null) {
            state.events.add(new MainlineEvent.MainlineVerified(check.build()));
        }
        Faults.discardFailures(
                builds,
                state.getPendingChanges(),
                failure ->
                        check.build().isAfter(failure.getId()) && attribution.hasMainlineFaultOn(failure.getTargets()));
        if (attribution.outage != null) {
            endOutage();
        }
        attribution.mainlineFault = null;
        attribution.breakage = null;
        holds.releaseDueChanges();
    }

    void recordFailedCheck(AttributionCheck check, BuildFailure failure) {
        // A periodic check has so many targets that a flake or timeout which names none would defer most verdicts.
        boolean isUnspecific = check.purpose() == AttributionCheck.Purpose.PERIODIC
                && failure.namedTargets().isEmpty();
        if (isUnspecific || attribution.passedChecks.stream().anyMatch(failure::isCoveredBy)) {
            return;
        }
        Fault previous = attribution.mainlineFault;
        boolean isRepeated = attribution.hasMainlineFaultOn(failure.getTargets());
        TargetSet targets = TargetSet.of(failure.getTargets());
        if (previous != null) {
            targets.addAll(previous.targets().stream()
                    .filter(target -> !check.coversTarget(target))
                    .toList());
        }
        BuildSpec build = failure.build().getSpec();
        attribution.mainlineFault =
                Faults.createFault(previous, build, targets.toList(), check.trigger(), state.getTimeMs());
        attribution.failedCheckDurationMs = failure.build().getRecord().getDurationMs();
        if (attribution.breakage == null && !isRepeated && !isCorroborated(failure)) {
            return;
        }
        MainlineBreakage breakage = new MainlineBreakage(build.mainlineCommit(), build.id(), targets.toList());
        if (attribution.breakage == null) {
            state.events.add(new MainlineEvent.MainlineBroken(breakage));
        }
        attribution.breakage = breakage;
        detectOutage();
        if (!attribution.isFundingPaused()) {
            holds.releaseDueChanges();
            holdFailingChanges();
        }
    }

    /** Ends the pause when it times out, and the outage when a check has run much longer than the failed one before it. */
    void updateFundingPause() {
        Fault fault = attribution.mainlineFault;
        Outage outage = attribution.outage;
        if (fault == null || outage == null || !outage.pausesFunding()) {
            return;
        }
        long minAgeMs = Math.max(getMaxOutageFailureMs(), PassSamples.getShortIntervalMs(attribution));
        if (attribution.runningChecks.values().stream()
                .anyMatch(check -> check.build().isAfter(fault.build())
                        && attribution.isTimerDue(state.getTimeMs(), check.fundedAtMs() + minAgeMs))) {
            endOutage();
        } else if (attribution.isTimerDue(
                state.getTimeMs(), outage.sinceMs() + MAX_PAUSE_BUILD_DURATIONS * attribution.meanPassDurationMs)) {
            setOutage(new Outage(outage.sinceMs(), outage.build(), /* pausesFunding= */ false));
        }
    }

    private void setOutage(@Nullable Outage outage) {
        attribution.outage = outage;
        state.ledger.setFundingPaused(attribution.isFundingPaused());
    }

    private void endOutage() {
        setOutage(null);
        attribution.farmStreak = FailureStreak.EMPTY;
        state.events.add(new AttributionEvent.OutageEnded());
    }

    private long getMaxOutageFailureMs() {
        return LegacyFailures.MAX_DURATION_RATIO * attribution.failedCheckDurationMs;
    }

    private boolean isOutageFailure(BuildFailure failure) {
        return failure.build().getRecord().getDurationMs() <= getMaxOutageFailureMs();
    }

    private boolean isCorroborated(BuildFailure checkFailure) {
        return !checkFailure.namedTargets().isEmpty()
                && state.getPendingChanges().stream()
                                .filter(change -> LegacyFailures.listFailures(change).stream()
                                        .anyMatch(checkFailure::hasCommonFailedTarget))
                                .count()
                        >= CORROBORATING_CHANGE_COUNT;
    }

    private void holdFailingChanges() {
        for (PendingChange change : List.copyOf(state.getPendingChanges())) {
            long failureCount = LegacyFailures.listFailures(change).stream()
                    .filter(failure -> attribution.hasMainlineFaultOn(failure.getTargets()))
                    .count();
            if (change.holdReason == null
                    && failureCount >= (change.isFailureDeferred() ? 1 : FAILURES_PER_HOLD)
                    && VerdictRules.findEligiblePass(change) == null) {
                holds.holdChange(change, HoldReason.MAINLINE_BROKEN);
            }
        }
    }
}

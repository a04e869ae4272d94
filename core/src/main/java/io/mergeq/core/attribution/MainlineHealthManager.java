package io.mergeq.core.attribution;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;

import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DirectPush;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineBreakage;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.HoldManager;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the health of the mainline, whether a direct push or something outside the repository breaks it:
 *
 * <ol>
 *   <li>A direct push makes its targets unverified.
 *   <li>A failed check opens a fault, which defers every failure on its targets.
 *   <li>The leader confirms the fault as a breakage, and may then hold the changes on its targets.
 *   <li>A later check that passes ends each of these states, for the targets that it builds.
 * </ol>
 */
final class MainlineHealthManager {
    private final QueueState state;
    private final AttributionState attribution;
    private final HoldManager holds;
    private final VerdictManager verdicts;

    MainlineHealthManager(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.attribution = state.attribution;
        this.holds = verdicts.getHolds();
        this.verdicts = verdicts;
    }

    void declareFault(BuildId checkId, boolean isBreakage) throws CommandRejectedException {
        FailedCheck failure = attribution.failedChecks.stream()
                .filter(candidate -> candidate.check().build().equals(checkId))
                .findFirst()
                .orElseThrow(() -> new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE, "build " + checkId + " is no undeclared failed check"));
        attribution.failedChecks.remove(failure);
        verdicts.getFailureRules().admitFixes(verdicts, failure);
        Fault previousFault = attribution.mainlineFault;
        if (failure.isFullBuildTimeout()
                && previousFault != null
                && !previousFault.targets().contains(ChangeSpec.ALL_TARGETS)) {
            // The changes that affect all targets wait for that fault too.
            return;
        }
        boolean replacesTimeout = attribution.isFullBuildTimeout && !failure.isFullBuildTimeout();
        boolean becomesTimeout = !attribution.isFullBuildTimeout && failure.isFullBuildTimeout();
        Fault fault = extendFault(replacesTimeout ? null : previousFault, failure);
        if (state.getRules().evidenceRules().tracksSeparateFailures()
                && previousFault != null
                && !replacesTimeout
                && !failure.check()
                        .listUncoveredTargets(previousFault.targets())
                        .isEmpty()) {
            attribution.separatelyFailedTargets.addAll(failure.getTargets());
        }
        attribution.mainlineFault = fault;
        attribution.isFullBuildTimeout = failure.isFullBuildTimeout();
        MainlineBreakage previous = attribution.breakage;
        if (previous != null || isBreakage) {
            MainlineBreakage breakage = new MainlineBreakage(failure.mainlineCommit(), checkId, fault.targets());
            attribution.breakage = breakage;
            if (previous == null) {
                state.events.add(new MainlineEvent.MainlineBroken(breakage));
            }
        }
        if (verdicts.getFailureRules().holdOvertakingChanges(verdicts)
                || (previous != null && (becomesTimeout || !previous.targets().equals(fault.targets())))) {
            holds.releaseRepairedChanges(change -> false);
        }
    }

    void holdChange(PendingChange change) throws CommandRejectedException {
        if (verdicts.getFailureRules().isSlowdown(change)) {
            holds.holdForSlowdown(change);
            return;
        }
        if (!attribution.hasBreakageOn(change.listInputTargets())
                || VerdictRules.findEligiblePass(change) != null
                || state.mainline.isLanding(change.getId())) {
            throw new CommandRejectedException(
                    INSUFFICIENT_EVIDENCE, "change " + change + " has a pass, or affects no broken target");
        }
        holds.holdChange(change, HoldReason.MAINLINE_BROKEN);
    }

    void verifyMainline(BuildId checkId) throws CommandRejectedException {
        AttributionCheck check = attribution.passedChecks.stream()
                .filter(candidate -> candidate.build().equals(checkId))
                .findFirst()
                .orElseThrow(() -> new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE, "build " + checkId + " is no recently passed check"));
        boolean reducesPush = attribution.directPushes.stream()
                .anyMatch(push -> state.getRules().evidenceRules().reducesPush(check, push));
        attribution.directPushes.replaceAll(
                push -> state.getRules().evidenceRules().reducesPush(check, push)
                        ? new DirectPush(
                                check.listUncoveredTargets(push.targets()), push.firstBuild(), push.nextSequence())
                        : push);
        boolean verifiesPush =
                attribution.directPushes.removeIf(push -> push.targets().isEmpty());
        state.mainline.unverifiedTargets.clear();
        attribution.directPushes.forEach(push -> state.mainline.unverifiedTargets.addAll(push.targets()));
        MainlineBreakage previous = attribution.breakage;
        reduceFault(check);
        boolean endsBreakage = previous != null && attribution.breakage == null;
        if (endsBreakage && state.getRules().evidenceRules().reportsRecovery()) {
            state.events.add(new MainlineEvent.MainlineRecovered(checkId));
        } else if (verifiesPush || endsBreakage) {
            state.events.add(new MainlineEvent.MainlineVerified(checkId));
        }
        if (verdicts.getFailureRules().holdOvertakingChanges(verdicts)
                || reducesPush
                || !Objects.equals(previous, attribution.breakage)) {
            // Later direct pushes may keep the mainline unverified, which must not prolong the holds for earlier ones.
            holds.releaseRepairedChanges(change -> reducesPush
                    && isHeldForPush(change)
                    && ((verifiesPush && state.getRules().evidenceRules().mayVerifyHold(check, change))
                            || !state.mainline.unverifiedTargets.intersects(
                                    change.getSpec().targets())));
        }
    }

    private void reduceFault(AttributionCheck passedCheck) {
        Fault fault = attribution.mainlineFault;
        if (fault != null && state.getRules().evidenceRules().reducesFault(passedCheck, fault, state)) {
            List<String> targets =
                    attribution.isFullBuildTimeout ? List.of() : passedCheck.listUncoveredTargets(fault.targets());
            attribution.isFullBuildTimeout = false;
            attribution.separatelyFailedTargets.retainAll(Set.copyOf(targets));
            MainlineBreakage breakage = attribution.breakage;
            attribution.mainlineFault = targets.isEmpty() ? null : fault.withTargets(targets);
            attribution.breakage = targets.isEmpty() || breakage == null
                    ? null
                    : new MainlineBreakage(breakage.commit(), breakage.build(), targets);
        }
    }

    private static boolean isHeldForPush(PendingChange change) {
        return change.holdReason == HoldReason.MAINLINE_REWRITTEN
                || change.holdReason == HoldReason.MAINLINE_UNVERIFIED;
    }

    /** The targets of {@code previous} that a later check covers and does not name are no longer part of the fault. */
    private Fault extendFault(@Nullable Fault previous, FailedCheck failure) {
        AttributionCheck check = failure.check();
        if (previous == null) {
            return new Fault(
                    failure.getTargets(),
                    check.trigger(),
                    check.build(),
                    check.workerName(),
                    state.getTimeMs(),
                    0,
                    check.job());
        }
        boolean isLatest = check.build().isAfter(previous.build());
        boolean isSameJob = Objects.equals(check.job(), previous.job());
        TargetSet targets = TargetSet.of(failure.getTargets());
        targets.addAll(previous.targets().stream()
                .filter(target -> !attribution.isCheckedAgainBy(check, target))
                .toList());
        BuildId build = isLatest ? check.build() : previous.build();
        return new Fault(
                targets.toList(),
                check.trigger(),
                build,
                check.workerName(),
                previous.sinceMs(),
                0,
                isSameJob ? check.job() : null);
    }
}

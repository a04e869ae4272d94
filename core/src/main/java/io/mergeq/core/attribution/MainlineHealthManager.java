package io.mergeq.core.attribution;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;

import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.MainlineEvent;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.mainline.MainlineBreakage;
import io.mergeq.core.queue.ChangeSpec;
import io.mergeq.core.queue.HoldManager;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.RetryOrder;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.VerdictManager;
import io.mergeq.core.queue.VerdictRules;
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
    private final RetryOrder retries;

    MainlineHealthManager(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.attribution = state.attribution;
        this.holds = verdicts.getHolds();
        this.retries = new RetryOrder(state, verdicts);
    }

    void declareFault(BuildId checkId, boolean isBreakage) throws CommandRejectedException {
        FailedCheck failure = attribution.failedChecks.stream()
                .filter(candidate -> candidate.check().build().equals(checkId))
                .findFirst()
                .orElseThrow(() -> new CommandRejectedException(
                        INSUFFICIENT_EVIDENCE, "build " + checkId + " is no undeclared failed check"));
        attribution.failedChecks.remove(failure);
        retries.admitFixes(failure);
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
        if (state.rulesVersion >= RulesVersion.V4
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
        if (retries.holdOvertakingChanges()
                || (previous != null && (becomesTimeout || !previous.targets().equals(fault.targets())))) {
            holds.releaseRepairedChanges(change -> false);
        }
    }

    void holdChange(PendingChange change) throws CommandRejectedException {
        if (change.isFailureDeferred() && state.getFailureConfirmation(change).mayBeSlowdown()) {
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
        boolean reducesPush =
                attribution.directPushes.stream().anyMatch(push -> push.isReducedBy(check, state.rulesVersion));
        attribution.directPushes.replaceAll(push -> push.isReducedBy(check, state.rulesVersion)
                ? new DirectPush(check.listUncoveredTargets(push.targets()), push.firstBuild(), push.nextSequence())
                : push);
        boolean verifiesPush =
                attribution.directPushes.removeIf(push -> push.targets().isEmpty());
        state.mainline.unverifiedTargets.clear();
        attribution.directPushes.forEach(push -> state.mainline.unverifiedTargets.addAll(push.targets()));
        MainlineBreakage previous = attribution.breakage;
        reduceFault(check);
        if (verifiesPush || (previous != null && attribution.breakage == null)) {
            state.events.add(new MainlineEvent.MainlineVerified(checkId));
        }
        if (retries.holdOvertakingChanges() || reducesPush || !Objects.equals(previous, attribution.breakage)) {
            // Later direct pushes may keep the mainline unverified, which must not prolong the holds for earlier ones.
            holds.releaseRepairedChanges(change -> reducesPush
                    && isHeldForPush(change)
                    && ((verifiesPush && mayVerifyHold(check, change))
                            || !state.mainline.unverifiedTargets.intersects(
                                    change.getSpec().targets())));
        }
    }

    private void reduceFault(AttributionCheck passedCheck) {
        Fault fault = attribution.mainlineFault;
        if (fault != null && fault.isReducedBy(passedCheck, state)) {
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

    /** Returns false if {@code check} can only have verified another push than the one for which {@code change} is held. */
    private boolean mayVerifyHold(AttributionCheck check, PendingChange change) {
        return state.rulesVersion < RulesVersion.V4
                || (check.fundedAtMs() >= change.getHoldHistory().heldAtMs()
                        && TargetSet.intersectsSorted(
                                check.targets(), change.getSpec().targets()));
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
                    state.timeMs,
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

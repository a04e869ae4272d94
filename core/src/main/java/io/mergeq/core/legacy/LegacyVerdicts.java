package io.mergeq.core.legacy;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.FailedCheck;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.FailureConfirmation;
import io.mergeq.core.state.LegacyFailureView;
import io.mergeq.core.state.MatchingFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import io.mergeq.core.verdicts.FailureRules;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link FailureRules} of rules versions 1 to 4, under which the state machine weighs the evidence itself. */
@Internal
public final class LegacyVerdicts implements FailureRules, LegacyFailureView {
    private static final String OVERSIZED_BUILD_HINT =
            "the mainline alone has passed these targets only in parts; raise --build-timeout or split the change";

    /** The most passed checks that are kept although newer ones are dropped. */
    private static final int MAX_RESERVED_CHECKS = 32;

    private final QueueState state;

    public LegacyVerdicts(QueueState state) {
        this.state = state;
    }

    @Override
    public FailureConfirmation getConfirmation(PendingChange change) {
        return new LegacyConfirmation(state, change);
    }

    @Override
    public boolean awaitsEvaluation(PendingChange change) {
        if (!change.hasDependencies() || !canHaveDueVerdict(change)) {
            return false;
        }
        if (!change.isFailureDeferred()) {
            return LegacyFailures.hasReachedLimit(change) && LegacyFailures.findDecidingFailure(change) != null;
        }
        return LegacyFailures.findDecidingFailure(change) == null
                || change.isPrioritized()
                || !state.mainline.isVerified()
                || getConfirmation(change).isConfirmed();
    }

    @Override
    public boolean canHaveDueVerdict(PendingChange change) {
        return change.conclusiveBuilds.size() >= (change.hasDependencies() ? LegacyFailures.MAX_MATCHING_FAILURES : 1);
    }

    @Override
    public void evaluateChange(VerdictManager verdicts, PendingChange change) {
        evaluateChange(verdicts, change, /* isProposed= */ false);
    }

    @Override
    public void failChange(VerdictManager verdicts, PendingChange change, Command.FailChange command)
            throws CommandRejectedException {
        // A coordinator of rules version 1 ignores the candidates, and all must store the same verdict.
        List<ChangeId> candidates =
                state.getRulesVersion() >= RulesVersion.V2 ? command.conflictCandidates() : List.of();
        Verdict.Failed failed = findBuildFailure(change, new DeferredFailure(command.conflictsWith(), candidates));
        if (failed == null) {
            throw new CommandRejectedException(
                    Rejection.Reason.INSUFFICIENT_EVIDENCE,
                    "change " + change + " has no confirmed failure whose assumptions held");
        }
        applyBuildFailure(verdicts, change, failed, /* isProposed= */ true);
    }

    @Override
    public void reviewFailure(VerdictManager verdicts, PendingChange change) {
        if (change.isFailureDeferred()) {
            evaluateChange(verdicts, change, /* isProposed= */ true);
        }
    }

    @Override
    public void rejectChange(VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        if (state.getRulesVersion() < RulesVersion.V4) {
            verdicts.resolveChange(change, failed);
        } else if (!restoreOrderForPrerequisite(verdicts, change, failed) || !change.isPrioritized()) {
            // A change that has not moved ahead yet will not move back, so nothing would evaluate it again.
            failOrHoldChange(verdicts, change, failed);
        }
    }

    @Override
    public Stream<PendingChange> streamHeldPredecessors(PendingChange change) {
        return LegacyPrerequisites.streamHeldPredecessors(state, change);
    }

    @Override
    public boolean isSlowdown(PendingChange change) {
        return change.isFailureDeferred() && getConfirmation(change).mayBeSlowdown();
    }

    @Override
    public void recordRelease(PendingChange change) {
        if (change.holdHistory != null) {
            change.holdHistory = change.holdHistory.withAwaitsCheck(LegacyRetryOrder.mustAwaitCheck(state, change));
        }
    }

    @Override
    public void admitFixes(VerdictManager verdicts, FailedCheck failure) {
        new LegacyRetryOrder(state, verdicts).admitFixes(failure);
    }

    @Override
    public boolean holdOvertakingChanges(VerdictManager verdicts) {
        return new LegacyRetryOrder(state, verdicts).holdOvertakingChanges();
    }

    @Override
    public void recordPass(BuildRecord pass) {
        PassSamples.recordPass(state.attribution, pass);
    }

    @Override
    public void recordJobPass(String job, long fundedAtMs) {
        PassSamples.recordJobPass(state.attribution, job, fundedAtMs);
    }

    /** Drops the oldest check that is not the first to cover a deferred failure, whose confirming build may be long. */
    @Override
    public void dropPassedCheck() {
        List<BuildFailure> uncoveredFailures = new ArrayList<>();
        for (PendingChange change : state.graph.getChanges()) {
            if (change.isFailureDeferred()) {
                uncoveredFailures.addAll(LegacyFailures.listFailures(change));
            }
        }
        Iterator<AttributionCheck> checks = state.attribution.passedChecks.iterator();
        for (int keptCount = 0; ; keptCount++) {
            AttributionCheck candidate = checks.next();
            if (keptCount == MAX_RESERVED_CHECKS
                    || !uncoveredFailures.removeIf(failure -> failure.isCoveredBy(candidate))) {
                checks.remove();
                return;
            }
        }
    }

    private void evaluateChange(VerdictManager verdicts, PendingChange change, boolean isProposed) {
        if (state.getRulesVersion() >= RulesVersion.V4) {
            verdicts.discardMergeFailuresOfDependencies(change);
        }
        if (verdicts.resolveIfDecided(change)) {
            return;
        }
        Verdict.Failed mergeFailure = VerdictRules.findMergeFailure(change);
        if (mergeFailure != null) {
            rejectChange(verdicts, change, mergeFailure);
            return;
        }
        Verdict.Failed failed = findDueFailure(change);
        if (failed != null) {
            applyBuildFailure(verdicts, change, failed, isProposed);
        } else {
            change.deferredFailure = null;
        }
    }

    private Verdict.@Nullable Failed findDueFailure(PendingChange change) {
        if (LegacyLostBuilds.isVerdictDue(change, state)) {
            String message = LegacyLostBuilds.MAX_LOST_BUILDS
                    + (state.getRulesVersion() >= RulesVersion.V4
                            ? " builds were lost although a check of the mainline passed"
                            : " builds were lost while other builds completed");
            return new Verdict.Failed(FailureReason.BUILDS_LOST, message, null, null, null);
        }
        DeferredFailure deferred = change.deferredFailure;
        if (deferred != null) {
            return findBuildFailure(change, deferred);
        }
        return LegacyFailures.hasReachedLimit(change)
                ? findBuildFailure(change, new DeferredFailure(null, List.of()))
                : null;
    }

    private Verdict.@Nullable Failed findBuildFailure(PendingChange change, DeferredFailure proposal) {
        MatchingFailure failure = LegacyFailures.findDecidingFailure(change);
        return failure == null ? null : failure.createVerdict(state.mainline.getMode(), proposal);
    }

    /** From rules version 3 on, a change fails only if the leader proposes it, so that the leader can first discard failures. */
    private void applyBuildFailure(
            VerdictManager verdicts, PendingChange change, Verdict.Failed failed, boolean isProposed) {
        if (state.getRulesVersion() < RulesVersion.V3) {
            applyWithoutProposal(verdicts, change, failed);
        } else if (!mayBeCausedByMainline(change, failed) && restoreOrderForPrerequisite(verdicts, change, failed)) {
            // The move waits for the open intent. Without a deferral, a planner would propose the failure in every
            // round.
            if (state.mainline.intent != null) {
                deferFailure(verdicts, change, failed);
            }
        } else if (!isProposed || !getConfirmation(change).isConfirmed()) {
            deferFailure(verdicts, change, failed);
        } else {
            failOrHoldChange(
                    verdicts,
                    change,
                    getConfirmation(change).mayBeSlowdown() ? failed.withHint(OVERSIZED_BUILD_HINT) : failed);
        }
    }

    /** Holds {@code change} if a direct push may be the cause of its failure, and defers the failure if anything else may. */
    private void applyWithoutProposal(VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        if (state.mainline.unverifiedTargets.intersects(
                List.of(Objects.requireNonNullElse(failed.target(), ChangeSpec.ALL_TARGETS)))) {
            verdicts.getHolds()
                    .holdChange(
                            change,
                            state.mainline.breakage == null
                                    ? HoldReason.MAINLINE_UNVERIFIED
                                    : HoldReason.MAINLINE_BROKEN);
        } else if (restoreOrderForPrerequisite(verdicts, change, failed)) {
            return;
        } else if (state.getRulesVersion() < RulesVersion.V2
                || getConfirmation(change).isConfirmed()) {
            verdicts.resolveChange(change, failed);
        } else if (deferFailure(verdicts, change, failed)) {
            state.attribution.uncheckedChanges.add(change.getId());
            state.attribution.unconfirmedChanges.add(change.getId());
        }
    }

    /** Such a failure is deferred, so that an urgent fix of the mainline keeps its urgency. */
    private boolean mayBeCausedByMainline(PendingChange change, Verdict.Failed failed) {
        return state.getRulesVersion() >= RulesVersion.V4
                && (state.attribution.hasMainlineFaultOn(
                                failed.target() == null ? change.getSpec().targets() : List.of(failed.target()))
                        || change.conclusiveBuilds.stream()
                                .anyMatch(build -> build.getId().equals(failed.build())
                                        && state.attribution.hasMainlineFaultOn(
                                                build.getRecord().addedDependencies())));
    }

    private void failOrHoldChange(VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        List<PendingChange> missingChanges = LegacyPrerequisites.listMissingChanges(state, change, failed);
        if (missingChanges.isEmpty()) {
            verdicts.resolveChange(change, failed);
        } else {
            verdicts.getHolds().holdForPrerequisites(change, missingChanges);
        }
    }

    /** Returns whether {@code change} loses its priority instead of failing, because it may need an earlier change. */
    private boolean restoreOrderForPrerequisite(VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        boolean mayLackPrerequisite = (change.urgent || change.isPrioritized())
                && !LegacyPrerequisites.listMissingChanges(state, change, failed)
                        .isEmpty();
        if (mayLackPrerequisite) {
            verdicts.clearPriority(change);
        }
        return mayLackPrerequisite;
    }

    /** Returns false if the failure was already deferred. */
    private static boolean deferFailure(VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        if (change.isFailureDeferred()) {
            return false;
        }
        verdicts.deferFailure(change, new DeferredFailure(failed.conflictsWith(), failed.conflictCandidates()));
        return true;
    }
}

package io.mergeq.core.queue;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.DeferredFailure;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildCompletion;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.legacy.LegacyVerdicts;
import io.mergeq.core.mainline.HoldReason;
import io.mergeq.core.mainline.QueueMode;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes changes final, and applies every consequence in the same transition. */
@Internal
public final class VerdictManager {
    private static final String OVERSIZED_BUILD_HINT =
            "the mainline alone has passed these targets only in parts; raise --build-timeout or split the change";

    private final QueueState state;
    private final BuildManager builds;
    private final HoldManager holds;
    private final MoveManager moves;
    private final ContainedChanges containedChanges;

    /** The changes whose verdict must be re-evaluated before the transition ends. */
    private final NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);

    /** The worklist entries whose stack parent did not land. */
    private final Set<PendingChange> orphans = new HashSet<>();

    public VerdictManager(QueueState state, BuildManager builds) {
        this.state = state;
        this.builds = builds;
        this.moves = new MoveManager(state, builds);
        this.holds = new HoldManager(state, builds, worklist::add);
        this.containedChanges = new ContainedChanges(state, this);
    }

    public ContainedChanges getContainedChanges() {
        return containedChanges;
    }

    MoveManager getMoves() {
        return moves;
    }

    public HoldManager getHolds() {
        return holds;
    }

    public void failChange(Command.FailChange command) throws CommandRejectedException {
        PendingChange change = state.requirePendingChange(command.change());
        // A coordinator of rules version 1 ignores the candidates, and all must store the same verdict.
        List<ChangeId> candidates = state.rulesVersion >= RulesVersion.V2 ? command.conflictCandidates() : List.of();
        Verdict verdict = findBuildFailureVerdict(change, command.conflictsWith(), candidates);
        if (verdict == null) {
            throw new CommandRejectedException(
                    INSUFFICIENT_EVIDENCE, "change " + change + " has no confirmed failure whose assumptions held");
        }
        applyVerdict(change, verdict, /* isProposed= */ true);
    }

    /** Fails {@code change} if its deferred failure is confirmed, and ends the deferral if no verdict is due any more. */
    public void reviewFailure(PendingChange change) {
        if (change.isFailureDeferred()) {
            evaluateChange(change, /* isProposed= */ true);
        }
    }

    public void requirePasses(Command.RequirePasses command) throws CommandRejectedException {
        if (command.passCount() < 1 || command.passCount() > VerdictRules.MAX_REQUIRED_PASSES) {
            throw new CommandRejectedException(
                    Rejection.Reason.INVALID_ARGUMENT,
                    "passCount must be between 1 and " + VerdictRules.MAX_REQUIRED_PASSES + ", got "
                            + command.passCount());
        }
        PendingChange change = state.requireUndecidedChange(command.change());
        if (change.requiredPassCount != command.passCount()) {
            change.requiredPassCount = command.passCount();
            state.events.add(new AttributionEvent.PassesRequired(change.getId(), command.passCount()));
            scheduleEvaluation(change);
        }
    }

    /** Holds {@code change} as a suspect. Without dependencies, it is released in the same transition. */
    public void requeueChange(PendingChange change) {
        moves.clearPriority(change);
        holds.holdChange(change, HoldReason.SUSPECTED);
    }

    public void scheduleEvaluation(PendingChange change) {
        worklist.add(change);
    }

    void scheduleOrphanFailure(PendingChange change) {
        orphans.add(change);
        worklist.add(change);
    }

    /** Applies the due verdicts and moves. Moves change the order of the worklist, so they wait until it is empty. */
    public void evaluateScheduledChanges() {
        do {
            resolveDueChanges();
            holds.releaseSuspects();
            worklist.addAll(moves.applyDueMoves());
        } while (!worklist.isEmpty());
    }

    /** Resolves, in queue order, every scheduled change whose verdict is due, and then its dependents. */
    private void resolveDueChanges() {
        for (PendingChange change = worklist.pollFirst(); change != null; change = worklist.pollFirst()) {
            evaluateChange(change, /* isProposed= */ false);
        }
    }

    private void evaluateChange(PendingChange change, boolean isProposed) {
        if (state.rulesVersion >= RulesVersion.V4 && !change.resolved && !change.hasDependencies()) {
            // The change that did not merge is final, so the same path now has another tree.
            builds.discardFailures(
                    change,
                    change.conclusiveBuilds.stream()
                            .filter(build -> build.getRecord().isMergeFailureOfDependency())
                            .toList());
        }
        Verdict verdict = change.resolved ? null : findDueVerdict(change);
        if (verdict != null) {
            applyVerdict(change, verdict, isProposed);
        } else {
            change.deferredFailure = null;
        }
    }

    public void resolveChange(PendingChange change, Verdict verdict) {
        holds.releaseForVerdict(change, verdict);
        change.deferredFailure = null;
        int eventIndex = state.events.size();
        for (Build build : List.copyOf(change.runningBuilds)) {
            builds.requestCancel(build, CancelReason.HEAD_RESOLVED);
        }
        ChangeOutcome outcome = new ChangeOutcome(
                change.getSpec(),
                change.getSequence(),
                change.getAcceptedAtMs(),
                state.timeMs,
                verdict,
                change.getBuildRecords());
        // The outcome records the cancel requests, but its event precedes theirs because it causes them.
        state.events.add(eventIndex, new QueueEvent.ChangeResolved(outcome));
        removeFromGraph(change, outcome.isLanded());
        state.finalCounts.merge(verdict.state(), 1L, Long::sum);
        Submission submission = state.removePendingSubmission(change.getId());
        if (outcome.isLanded()) {
            state.recordLandedReferrer(submission);
        }
        state.history.addChange(
                new FinalChange(outcome, submission.payload(), submission.submitter(), submission.contentDigest()));
        containedChanges.applyOutcome(outcome);
    }

    /** Refutes the builds that assumed the other outcome. A landing reads only the dependents that it can affect. */
    private void removeFromGraph(PendingChange change, boolean landed) {
        List<PendingChange> affectedHeads =
                landed ? state.graph.omissions.pollAffectedHeads(change) : change.conflicts.listBuiltDependents();
        affectedHeads.forEach(head -> builds.refuteBuilds(head, change, landed));
        if (!landed) {
            change.pendingChildren.forEach(this::scheduleOrphanFailure);
        }
        List<PendingChange> successors = state.graph.listSuccessors(change);
        state.graph.removeChange(change);
        Stream.concat(affectedHeads.stream(), successors.stream())
                .filter(VerdictRules::canHaveDueVerdict)
                .forEach(this::scheduleEvaluation);
    }

    /**
     * Failed or lost builds fail a change only if the leader proposes it, so that the leader can first discard the failures
     * that have another cause. Until then, and until the evidence confirms it, the failure is deferred.
     */
    private void applyVerdict(PendingChange change, Verdict verdict, boolean isProposed) {
        if (!(verdict instanceof Verdict.Failed failed)) {
            resolveChange(change, verdict);
        } else if (failed.reason() != FailureReason.BUILD_FAILED && failed.reason() != FailureReason.BUILDS_LOST) {
            rejectChange(change, failed);
        } else if (state.rulesVersion < RulesVersion.V3) {
            LegacyVerdicts.applyBuildFailure(state, this, change, failed);
        } else if (!mayBeCausedByMainline(change, failed) && restoreOrderForPrerequisite(change, failed)) {
            // The move waits for the open intent. Without a deferral, a planner would propose the failure in every
            // round.
            if (state.mainline.intent != null) {
                deferFailure(change, failed);
            }
        } else if (!isProposed || !state.getFailureConfirmation(change).isConfirmed()) {
            deferFailure(change, failed);
        } else {
            failOrHoldChange(
                    change,
                    state.getFailureConfirmation(change).mayBeSlowdown()
                            ? failed.withHint(OVERSIZED_BUILD_HINT)
                            : failed);
        }
    }

    /** Such a failure is deferred, so that an urgent fix of the mainline keeps its urgency. */
    private boolean mayBeCausedByMainline(PendingChange change, Verdict.Failed failed) {
        return state.rulesVersion >= RulesVersion.V4
                && (state.attribution.hasMainlineFaultOn(
                                failed.target() == null ? change.getSpec().targets() : List.of(failed.target()))
                        || change.conclusiveBuilds.stream()
                                .anyMatch(build -> build.getId().equals(failed.build())
                                        && state.attribution.hasMainlineFaultOn(
                                                build.getRecord().addedDependencies())));
    }

    /** Applies a failure that needs no confirmation, unless {@code change} may need an earlier change. */
    public void rejectChange(PendingChange change, Verdict.Failed failed) {
        if (state.rulesVersion < RulesVersion.V4) {
            resolveChange(change, failed);
        } else if (!restoreOrderForPrerequisite(change, failed) || !change.isPrioritized()) {
            // A change that has not moved ahead yet will not move back, so nothing would evaluate it again.
            failOrHoldChange(change, failed);
        }
    }

    private void failOrHoldChange(PendingChange change, Verdict.Failed failed) {
        List<PendingChange> missingChanges = PrerequisiteRule.listMissingChanges(state, change, failed);
        if (missingChanges.isEmpty()) {
            resolveChange(change, failed);
        } else {
            holds.holdForPrerequisites(change, missingChanges);
        }
    }

    /** Returns whether {@code change} loses its priority instead of failing, because it may need an earlier change. */
    public boolean restoreOrderForPrerequisite(PendingChange change, Verdict.Failed failed) {
        boolean mayLackPrerequisite = (change.urgent || change.isPrioritized())
                && !PrerequisiteRule.listMissingChanges(state, change, failed).isEmpty();
        if (mayLackPrerequisite) {
            moves.clearPriority(change);
        }
        return mayLackPrerequisite;
    }

    /** Returns false if the failure was already deferred. */
    public boolean deferFailure(PendingChange change, Verdict.Failed failed) {
        if (change.isFailureDeferred()) {
            return false;
        }
        change.deferredFailure = new DeferredFailure(failed.conflictsWith(), failed.conflictCandidates());
        state.events.add(new AttributionEvent.FailureDeferred(change.getId()));
        return true;
    }

    private @Nullable Verdict findDueVerdict(PendingChange change) {
        if (orphans.remove(change)) {
            String message = "stack parent " + change.getSpec().parent() + " did not land";
            return new Verdict.Failed(FailureReason.PARENT_NOT_LANDED, message, null, null, null);
        }
        Build landingBuild = VerdictRules.findLandingBuild(change);
        if (landingBuild != null) {
            return !state.isLandingPausedFor(change) && state.mainline.getMode() == QueueMode.SIMULATED
                    ? new Verdict.Landed(landingBuild.getId(), state.getFinalCount(FinalState.LANDED))
                    : null;
        }
        Verdict mergeFailure = VerdictRules.findMergeFailure(change);
        if (mergeFailure != null) {
            return mergeFailure;
        }
        if (VerdictRules.hasReachedLossLimit(change, state)) {
            String message = VerdictRules.MAX_LOST_BUILDS
                    + (state.rulesVersion >= RulesVersion.V4
                            ? " builds were lost although a check of the mainline passed"
                            : " builds were lost while other builds completed");
            return new Verdict.Failed(FailureReason.BUILDS_LOST, message, null, null, null);
        }
        DeferredFailure deferred = change.deferredFailure;
        if (deferred != null) {
            return findBuildFailureVerdict(change, deferred.conflictsWith(), deferred.conflictCandidates());
        }
        return VerdictRules.hasReachedFailureLimit(change) ? findBuildFailureVerdict(change, null, List.of()) : null;
    }

    private @Nullable Verdict findBuildFailureVerdict(
            PendingChange change, @Nullable ChangeId conflictsWith, List<ChangeId> conflictCandidates) {
        MatchingFailure failure = VerdictRules.findDecidingFailure(change);
        if (failure == null) {
            return null;
        }
        BuildId build = failure.build().getId();
        String job = failure.build().getSpec().job();
        String message = (job == null ? "" : "job " + job + " of ") + "build " + build + " failed"
                + (failure.target() == null ? "" : " on target " + failure.target());
        BuildCompletion completion =
                Objects.requireNonNull(failure.build().getRecord().completion());
        if (state.mainline.getMode() == QueueMode.GIT
                && !completion.report().message().isEmpty()) {
            message += ": " + completion.report().message();
        }
        return new Verdict.Failed(
                FailureReason.BUILD_FAILED, message, build, failure.target(), conflictsWith, conflictCandidates);
    }
}

package io.mergeq.core.verdicts;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.GroupLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Makes changes final, and applies every consequence in the same transition. */
@Internal
public final class VerdictManager {
    private final QueueState state;
    private final BuildManager builds;
    private final FailureRules failureRules;
    private final HoldManager holds;
    private final PlannerHolds plannerHolds;
    private final MoveManager moves;
    private final QueueOrder order;
    private final ContainedChanges containedChanges;
    private final ConfirmationManager confirmations;

    /** The changes whose verdict must be re-evaluated before the transition ends. */
    private final NavigableSet<PendingChange> worklist = new TreeSet<>(PendingChange.QUEUE_ORDER);

    /** The worklist entries whose stack parent did not land. */
    private final Set<PendingChange> orphans = new HashSet<>();

    public VerdictManager(QueueState state, BuildManager builds, FailureRules failureRules) {
        this.failureRules = failureRules;
        this.state = state;
        this.builds = builds;
        this.moves = new MoveManager(state, builds);
        this.order = new QueueOrder(state, builds, moves, worklist::add);
        this.holds = new HoldManager(state, builds, failureRules, order, worklist::add);
        this.plannerHolds = new PlannerHolds(state, holds);
        this.containedChanges = new ContainedChanges(state, this);
        this.confirmations = new ConfirmationManager(state, holds);
    }

    public ConfirmationManager getConfirmations() {
        return confirmations;
    }

    public ContainedChanges getContainedChanges() {
        return containedChanges;
    }

    public MoveManager getMoves() {
        return moves;
    }

    public QueueOrder getOrder() {
        return order;
    }

    public FailureRules getFailureRules() {
        return failureRules;
    }

    public HoldManager getHolds() {
        return holds;
    }

    public PlannerHolds getPlannerHolds() {
        return plannerHolds;
    }

    public void failChange(Command.FailChange command) throws CommandRejectedException {
        failureRules.failChange(this, state.requirePendingChange(command.change()), command);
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

    /** Moves {@code change} to the end of the queue. Rules version 4 holds it as a suspect, and releases it in the same transition. */
    public void requeueChange(PendingChange change) {
        moves.clearPriority(change);
        if (state.getRules().orderRules().returnsDisplacedChanges()) {
            order.requeueChange(change);
        } else {
            holds.holdChange(change, HoldReason.SUSPECTED);
        }
    }

    public void scheduleEvaluation(PendingChange change) {
        worklist.add(change);
    }

    public void scheduleOrphanFailure(PendingChange change) {
        orphans.add(change);
        worklist.add(change);
    }

    /** Applies the due verdicts and moves. Moves change the order of the worklist, so they wait until it is empty. */
    public void evaluateScheduledChanges() {
        returnDueChanges();
        resolveDueChanges();
        // Only once, because a change that may not move is held again below.
        containedChanges.releaseUrgentChanges();
        do {
            returnDueChanges();
            resolveDueChanges();
            holds.releaseSuspects();
            worklist.addAll(moves.applyDueMoves());
        } while (!worklist.isEmpty()
                || order.mayHaveDueReturn()
                || containedChanges.holdPassedChanges()
                || landDueGroup());
    }

    /** Without a repository, lands the members of one group that can land, and returns whether there was one. */
    private boolean landDueGroup() {
        Build group = state.mainline.getMode() == QueueMode.SIMULATED
                ? builds.getGroups().findLandableGroup()
                : null;
        if (group != null) {
            for (PendingChange member : GroupLedger.listPendingMembers(group)) {
                resolveChange(member, new Verdict.Landed(group.getId(), state.getFinalCount(FinalState.LANDED)));
            }
        }
        return group != null;
    }

    /** A return precedes every further verdict, because a later change could otherwise land first. */
    private void returnDueChanges() {
        if (order.pollDueReturn()) {
            List<PendingChange> scheduledChanges = List.copyOf(worklist);
            worklist.clear();
            worklist.addAll(order.endDueDisplacements());
            worklist.addAll(scheduledChanges);
        }
    }

    /** Resolves, in queue order, every scheduled change whose verdict is due, and then its dependents. */
    private void resolveDueChanges() {
        for (PendingChange change = worklist.pollFirst(); change != null; change = worklist.pollFirst()) {
            failureRules.evaluateChange(this, change);
            if (order.mayHaveDueReturn()) {
                returnDueChanges();
            }
        }
    }

    /** Once the change that did not merge is final, the same path of {@code change} has another tree. */
    public void discardMergeFailuresOfDependencies(PendingChange change) {
        if (!change.resolved && !change.hasDependencies()) {
            builds.discardFailures(
                    change,
                    change.conclusiveBuilds.stream()
                            .filter(build -> build.getRecord().isMergeFailureOfDependency())
                            .toList());
        }
    }

    /** Fails {@code change}, which may have been held meanwhile, if its stack parent did not land. Returns whether it did so. */
    boolean failIfOrphan(PendingChange change) {
        if (!orphans.remove(change) || state.findUndecidedChange(change.getId()) == null) {
            return false;
        }
        String message = "stack parent " + change.getSpec().parent() + " did not land";
        resolveChange(change, new Verdict.Failed(FailureReason.PARENT_NOT_LANDED, message, null, null, null));
        return true;
    }

    /** Lands {@code change}, or fails it with its stack parent, if that is due. Returns false if its failed builds still matter. */
    public boolean resolveIfDecided(PendingChange change) {
        if (!change.resolved) {
            Build landingBuild = VerdictRules.findLandingBuild(change);
            if (failIfOrphan(change)) {
                return true;
            } else if (landingBuild == null) {
                return false;
            } else if (!state.isLandingPausedFor(change) && state.mainline.getMode() == QueueMode.SIMULATED) {
                resolveChange(change, new Verdict.Landed(landingBuild.getId(), state.getFinalCount(FinalState.LANDED)));
            }
        }
        change.deferredFailure = null;
        return true;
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
                state.getTimeMs(),
                verdict,
                change.getBuildRecords());
        // The outcome records the cancel requests, but its event precedes theirs because it causes them.
        state.events.add(eventIndex, new QueueEvent.ChangeResolved(outcome));
        moves.recordVerdict(change);
        removeFromGraph(change, outcome.isLanded());
        builds.getGroups().applyOutcome(change, outcome.isLanded());
        order.recordVerdict(change);
        state.finalCounts.merge(verdict.state(), 1L, Long::sum);
        Submission submission = state.removePendingSubmission(change.getId());
        if (outcome.isLanded()) {
            state.recordLandedReferrer(submission);
        }
        state.history.addChange(new FinalChange(
                outcome, submission.payload(), submission.submitter(), submission.contentDigest(), state.getName()));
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
                .filter(failureRules::canHaveDueVerdict)
                .forEach(this::scheduleEvaluation);
    }

    /** See {@link FailureRules#rejectChange}. */
    public void rejectChange(PendingChange change, Verdict.Failed failed) {
        failureRules.rejectChange(this, change, failed);
    }

    /** Clears the urgency of {@code change} and its stack descendants, so that they move back. */
    public void clearPriority(PendingChange change) {
        moves.clearPriority(change);
    }

    public void deferFailure(PendingChange change, DeferredFailure failure) {
        change.deferredFailure = failure;
        state.events.add(new AttributionEvent.FailureDeferred(change.getId()));
    }
}

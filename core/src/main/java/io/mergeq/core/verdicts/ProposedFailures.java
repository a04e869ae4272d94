package io.mergeq.core.verdicts;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.DeferredFailure;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.PassedBuild;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.DisplacedChanges;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leaves each failure that may have another cause to the leader. {@link Command.FailChange} defers it, and {@link
 * AttributionCommand.DecideFailure} decides it. A deferral also ends once no build supports it.
 */
@Internal
public final class ProposedFailures implements FailureRules {
    private final QueueState state;

    public ProposedFailures(QueueState state) {
        this.state = state;
    }

    @Override
    public boolean canHaveDueVerdict(PendingChange change) {
        return change.isFailureDeferred() || (!change.conclusiveBuilds.isEmpty() && !change.hasDependencies());
    }

    @Override
    public void evaluateChange(VerdictManager verdicts, PendingChange change) {
        if (verdicts.failIfOrphan(change)) {
            return;
        }
        if (change.findDeferredRejection() != null && change.hasDependencies()) {
            change.deferredFailure = null;
        }
        verdicts.discardMergeFailuresOfDependencies(change);
        if (verdicts.resolveIfDecided(change) || change.findDeferredRejection() != null) {
            return;
        }
        Verdict.Failed mergeFailure = VerdictRules.findMergeFailure(change);
        // A member of the open intent may have no pass of its own, because it lands from a group.
        if (mergeFailure != null && !state.mainline.isLanding(change.getId())) {
            rejectChange(verdicts, change, mergeFailure);
        } else if (change.isFailureDeferred() && !hasDecidingBuild(change)) {
            change.deferredFailure = null;
        }
    }

    @Override
    public void failChange(VerdictManager verdicts, PendingChange change, Command.FailChange command)
            throws CommandRejectedException {
        if (!hasDecidingBuild(change)) {
            throw new CommandRejectedException(
                    Rejection.Reason.INSUFFICIENT_EVIDENCE,
                    "change " + change + " has no failed or lost build whose assumptions held");
        }
        if (!change.isFailureDeferred()) {
            verdicts.deferFailure(change, new DeferredFailure(command.conflictsWith(), command.conflictCandidates()));
        }
    }

    @Override
    public void rejectChange(VerdictManager verdicts, PendingChange change, Verdict.Failed failed) {
        if (state.listDisplacedPredecessors(change).isEmpty()) {
            verdicts.resolveChange(change, failed);
        } else {
            verdicts.deferFailure(change, new DeferredFailure(null, List.of(), failed));
        }
    }

    @Override
    public Stream<PendingChange> streamHeldPredecessors(PendingChange change) {
        return DisplacedChanges.streamHeldPredecessors(state, change);
    }

    @Override
    public void recordPass(BuildRecord pass) {
        if (!pass.spec().skipsTargets()) {
            state.attribution.addRecentPass(new PassedBuild(pass.spec().fundedAtMs(), pass.getDurationMs()));
        }
    }

    @Override
    public void dropPassedCheck() {
        state.attribution.passedChecks.removeFirst();
    }

    private static boolean hasDecidingBuild(PendingChange change) {
        return !VerdictRules.findMatchingFailures(change).isEmpty()
                || !VerdictRules.findMatchingLosses(change).isEmpty();
    }
}

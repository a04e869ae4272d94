package io.mergeq.core.managers;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.SubmissionLog;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Accepts a branch, supersedes its earlier change and records a merge failure, all in one transition. */
@Internal
public final class BranchSubmissionManager {
    private final QueueState state;
    private final SubmissionManager submissions;
    private final VerdictManager verdicts;

    public BranchSubmissionManager(QueueState state, SubmissionManager submissions, VerdictManager verdicts) {
        this.state = state;
        this.submissions = submissions;
        this.verdicts = verdicts;
    }

    public SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry) {
        SubmissionLog.Entry lastEntry = state.submissionLog.getLastEntry();
        return new SubmissionLog.Read(
                lastEntry,
                lastEntry.sharesLog(knownEntry)
                        ? null
                        : state.getPendingAndHeldChanges().stream()
                                .sorted(PendingChange.ACCEPTANCE_ORDER)
                                .map(change -> Objects.requireNonNull(state.findSubmission(change.getId())))
                                .toList(),
                state.nextSequence,
                state.getMainline().getCommit(),
                state.getMainline().getLastRewrite() != null,
                state.cluster.getEpoch() != 0,
                state.cluster.getEpoch() != state.controls.fenceEpoch(),
                state.getFinalCount(FinalState.LANDED),
                state.getTimeMs());
    }

    public void submitBranch(BranchSubmission branch) throws CommandRejectedException {
        Submission submission = branch.submission();
        ChangeId id = submission.spec().id();
        if (state.findSubmission(id) != null) {
            submissions.submitChange(submission);
            return;
        }
        if (state.getRules().orderRules().reservesAliases() && findAlias(id) != null) {
            throw createReusedIdError(id);
        }
        requireCurrentAnalysis(branch);
        PendingChange superseded = findSupersededChange(branch);
        submissions.requireAuthorCapacity(submission.spec(), superseded);
        // This is the last step that can reject the command, and the first that mutates the state.
        submissions.submitChange(submission);
        if (state.getRules().orderRules().tracksAnalysisConflicts()) {
            state.mainline.analysisConflicts.invalidateAnalyses(branch.conflictKeys(), state.nextSequence);
        }
        if (!branch.containers().isEmpty() && branch.failure() == null) {
            verdicts.getContainedChanges()
                    .holdChange(state.requireUndecidedChange(id), branch.containers(), branch.separableChanges());
        }
        if (superseded != null) {
            branch.containedChanges()
                    .forEach(contained -> verdicts.getContainedChanges()
                            .replaceContainer(
                                    contained,
                                    superseded.getId(),
                                    id,
                                    branch.separableChanges().contains(contained)));
            verdicts.resolveChange(superseded, new Verdict.Cancelled(submission.submitter(), id));
        }
        if (branch.failure() != null) {
            verdicts.resolveChange(state.requireUndecidedChange(id), branch.failure());
        }
    }

    public void recordAlias(Command.RecordAlias alias) throws CommandRejectedException {
        ChangeId recorded = findAlias(alias.id());
        if (isIdUsed(alias.id()) || (recorded != null && !recorded.equals(alias.change()))) {
            throw createReusedIdError(alias.id());
        } else if (state.findSubmission(alias.change()) == null) {
            throw new CommandRejectedException(
                    Rejection.Reason.UNKNOWN_CHANGE, "change " + alias.change() + " does not exist");
        }
        state.history.addAlias(alias.id(), alias.change());
    }

    /** The history of a backup can have the alias of a change that its queue lacks. */
    private @Nullable ChangeId findAlias(ChangeId id) {
        ChangeId change = state.history.findAlias(id);
        return change != null && isIdUsed(change) ? change : null;
    }

    private boolean isIdUsed(ChangeId id) {
        return state.getRules().orderRules().sharesAliasesAcrossQueues()
                ? state.cluster.isIdUsed(id)
                : state.findSubmission(id) != null;
    }

    private static CommandRejectedException createReusedIdError(ChangeId id) {
        return new CommandRejectedException(
                Rejection.Reason.CONFLICTING_CONTENT, "id " + id + " was already submitted");
    }

    private void requireCurrentAnalysis(BranchSubmission branch) throws CommandRejectedException {
        boolean unchanged = branch.expectedSequence() == state.nextSequence
                && branch.expectedMainlineCommit().equals(state.getMainline().getCommit());
        // If the superseded change has landed, its commits are no longer part of the new one.
        boolean unaffected = state.mainline.analysisConflicts.isAnalysisValid(branch)
                && (branch.supersedes() == null || state.findUndecidedChange(branch.supersedes()) != null);
        if (!(unchanged || unaffected)
                || state.getTimeMs() >= branch.expiresAtMs()
                || branch.containedChanges().stream().anyMatch(state.mainline::isLanding)
                || branch.containers().stream().anyMatch(id -> state.findUndecidedChange(id) == null)) {
            throw new CommandRejectedException(
                    Rejection.Reason.STALE_ANALYSIS, "the queue changed during the analysis of the branch");
        }
    }

    private @Nullable PendingChange findSupersededChange(BranchSubmission branch) throws CommandRejectedException {
        ChangeId id = branch.supersedes();
        Submission earlier = id == null ? null : state.getPendingSubmissions().get(id);
        if (earlier == null) {
            return null;
        }
        if (!branch.administrator()
                && !earlier.submitter().equals(branch.submission().submitter())) {
            throw new CommandRejectedException(
                    Rejection.Reason.PERMISSION_DENIED,
                    "the branch is pending as change " + id + ", which only " + earlier.submitter()
                            + " or an administrator may supersede");
        }
        return state.requireUndecidedChange(earlier.spec().id());
    }
}

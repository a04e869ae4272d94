package io.mergeq.git.submission;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.Submission;
import io.mergeq.git.GitChange;
import io.mergeq.git.GitException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives every copy of a request one answer: an acknowledged id names one change, of one ref and one commit, forever. */
record RequestAnswers(SubmissionQueue queue, PendingBranches pending, BranchFetcher fetcher) {
    /** Answers {@code request} if its id was acknowledged before. */
    Optional<SubmissionResult> findEarlierAnswer(BranchRequest request) throws GitException {
        Optional<Submission> existing = findSubmission(request.id());
        if (existing.isEmpty()) {
            return Optional.empty();
        }
        String commit = request.expectedCommit() != null
                ? request.expectedCommit()
                : fetcher.findRemoteCommit(request.ref()).orElse(null);
        return Optional.of(compareContent(request, commit, existing.get()));
    }

    /** Stores or checks the {@code answer} of an analysis of {@code commit}. It returns empty if the request must start again. */
    Optional<SubmissionResult> confirmAnswer(BranchRequest request, @Nullable String commit, SubmissionResult answer) {
        if (answer instanceof SubmissionResult.Accepted accepted
                && !accepted.id().equals(request.id())) {
            // The reconciler derives the next id of a pull request from its changes, so those ids stay free.
            Optional<Rejection> rejection = request.pullRequest() != null
                    ? Optional.empty()
                    : queue.executeCommand(new Command.RecordAlias(request.id(), accepted.id()));
            if (rejection.isEmpty()) {
                return Optional.of(answer);
            }
            return rejection.get().reason() == Rejection.Reason.CONFLICTING_CONTENT
                            && findSubmission(request.id()).isEmpty()
                    ? Optional.of(rejectContent("id " + request.id() + " is in use in another queue"))
                    : Optional.empty();
        }
        // A concurrent request with this id may have been accepted first, with another commit.
        String requestedCommit = request.expectedCommit() != null ? request.expectedCommit() : commit;
        return Optional.of(findSubmission(request.id())
                .map(existing -> compareContent(request, requestedCommit, existing))
                .orElse(answer));
    }

    /** Finds the change that has {@code id}, or with which the request {@code id} was answered. */
    Optional<Submission> findSubmission(ChangeId id) {
        return findChange(id).or(() -> Optional.ofNullable(queue.findAlias(id)).flatMap(this::findChange));
    }

    static SubmissionResult rejectContent(String message) {
        return new SubmissionResult.Rejected(new Rejection(Rejection.Reason.CONFLICTING_CONTENT, message));
    }

    private Optional<Submission> findChange(ChangeId id) {
        return pending.readQueue(view -> view.findSubmission(id))
                .or(() -> Optional.ofNullable(queue.findFinalChange(id))
                        .filter(change -> !queue.isOfRemovedQueue(change))
                        .map(FinalChange::toSubmission));
    }

    /** {@code commit} is null if the branch has been deleted. */
    private static SubmissionResult compareContent(
            BranchRequest request, @Nullable String commit, Submission existing) {
        if (!existing.contentDigest().equals(request.computeDigest())) {
            return rejectContent("id " + request.id() + " was already submitted with a different ref");
        }
        String acceptedCommit = GitChange.fromPayload(existing.payload()).commit();
        return commit == null || commit.equals(acceptedCommit)
                ? new SubmissionResult.Accepted(existing.spec().id())
                : rejectContent("id " + request.id() + " was already submitted with commit " + acceptedCommit
                        + ", but branch " + request.ref() + " is now at " + commit + "; submit it with a new id");
    }
}

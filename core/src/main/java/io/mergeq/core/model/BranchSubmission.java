package io.mergeq.core.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A branch that a coordinator has analyzed, and the state that the analysis assumed. The queue accepts it only in that
 * state, so concurrent submissions have the result of some serial order.
 *
 * @param expectedSequence {@link SubmissionLog.Read#nextSequence} at the analysis
 * @param expectedMainlineCommit {@link SubmissionLog.Read#mainlineCommit} at the analysis
 * @param expiresAtMs the queue time from which the commit's pin may have been deleted as unused
 * @param supersedes the change to cancel in the same transition
 * @param administrator whether the submitter may supersede another user's change
 * @param failure the verdict, if the change cannot be applied to the mainline
 * @param conflictKeys if not empty, the analysis survives landings, and later submissions that have only other keys
 * @param containers the undecided changes that have all its commits, for whose verdicts it is held
 * @param containedChanges the changes of which it becomes a container instead of {@code supersedes}
 * @param separableChanges those of both lists for which the container's later commits modify no path of the contained change
 */
public record BranchSubmission(
        Submission submission,
        long expectedSequence,
        String expectedMainlineCommit,
        long expiresAtMs,
        @Nullable ChangeId supersedes,
        boolean administrator,
        Verdict.@Nullable Failed failure,
        List<Integer> conflictKeys,
        List<ChangeId> containers,
        List<ChangeId> containedChanges,
        List<ChangeId> separableChanges) {
    public static final int MAX_CONTAINER_COUNT = HoldHistory.MAX_AWAITED_CHANGES;
}

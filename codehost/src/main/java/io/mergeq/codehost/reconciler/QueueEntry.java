package io.mergeq.codehost.reconciler;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.git.GitChange;
import io.mergeq.git.PullRequestOrigin;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The change that one attempt to land a pull request created.
 *
 * @param change its own diff
 * @param ownCommits its commits that were neither on the mainline nor in an earlier change
 * @param stackParent the change that it was built on top of, or null
 * @param verdict null while the change is pending
 */
public record QueueEntry(
        ChangeId id,
        GitChange change,
        List<String> ownCommits,
        @Nullable ChangeId stackParent,
        PullRequestOrigin origin,
        @Nullable Verdict verdict) {
    /** Starts the actor of a cancellation that the state of the pull request caused. No user name has a space. */
    public static final String WITHDRAWAL_ACTOR_PREFIX = "the code host: ";

    /** Returns the id of an attempt, counted from 1. Two leaders that submit the same attempt create one change. */
    static ChangeId createId(String prefix, long number, int attempt) {
        return new ChangeId(prefix + "pr-" + number + "-" + attempt);
    }

    /** Returns {@code text} as an id, if it names an attempt of a pull request other than {@code number}. */
    static Optional<ChangeId> parseIdOfOtherPullRequest(String text, long number) {
        return Optional.of(text)
                .filter(id -> id.matches("(.*-)?pr-(?!" + number + "-)\\d{1,19}-\\d{1,10}"))
                .map(ChangeId::new);
    }

    /** Returns the head commit that was submitted. */
    public String commit() {
        return change.commit();
    }

    /**
     * Returns whether it would land a commit besides its head. A host can lose both the push that put such a commit on a parent's
     * branch and the force-push that dropped it, so nothing proves that a diff against that branch showed the commit.
     */
    boolean hasIntermediateCommits() {
        return ownCommits.size() > 1;
    }

    boolean hasFailedAsEmpty() {
        return verdict instanceof Verdict.Failed failed && failed.reason() == FailureReason.EMPTY_DIFF;
    }

    QueueEntry withVerdict(@Nullable Verdict newVerdict) {
        return new QueueEntry(id, change, ownCommits, stackParent, origin, newVerdict);
    }

    boolean isPending() {
        return verdict == null;
    }

    boolean isPendingOrLanded() {
        return isPending() || isLanded();
    }

    boolean isLanded() {
        return verdict instanceof Verdict.Landed;
    }

    /** Returns whether it ended without a verdict on its own content or a user's cancellation. It may then enter again. */
    boolean isWithdrawn() {
        if (verdict instanceof Verdict.Failed failed) {
            // It only shared commits with the change that did not land, and its own approved diff includes them.
            return failed.reason() == FailureReason.PARENT_NOT_LANDED && origin.baseChangeId() == null;
        }
        return verdict instanceof Verdict.Cancelled cancelled
                && (cancelled.actor().startsWith(WITHDRAWAL_ACTOR_PREFIX) || cancelled.supersededBy() != null);
    }
}

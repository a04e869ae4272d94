package io.mergeq.codehost.reconciler;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.Verdict;
import io.mergeq.git.PullRequestOrigin;
import org.jspecify.annotations.Nullable;

/**
 * The change that one attempt to land a pull request created.
 *
 * @param commit the head commit that was submitted
 * @param verdict null while the change is pending
 */
public record QueueEntry(
        ChangeId id,
        String commit,
        PullRequestOrigin origin,
        @Nullable Verdict verdict) {
    /** Starts the actor of a cancellation that the state of the pull request caused. No user name has a space. */
    static final String WITHDRAWAL_ACTOR_PREFIX = "the code host: ";

    /** Returns the id of an attempt, counted from 1. Two leaders that submit the same attempt create one change. */
    static ChangeId createId(long number, int attempt) {
        return new ChangeId("pr-" + number + "-" + attempt);
    }

    boolean isPending() {
        return verdict == null;
    }

    boolean isLanded() {
        return verdict instanceof Verdict.Landed;
    }

    /** Returns whether it was cancelled because the pull request no longer qualified. It may then enter again. */
    boolean isWithdrawn() {
        return verdict instanceof Verdict.Cancelled cancelled
                && (cancelled.actor().startsWith(WITHDRAWAL_ACTOR_PREFIX) || cancelled.supersededBy() != null);
    }
}

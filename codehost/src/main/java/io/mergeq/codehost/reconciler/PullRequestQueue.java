package io.mergeq.codehost.reconciler;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.PullRequestOrigin;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The replicated queue, as the reconciler uses it. Methods are thread-safe, block, and throw an unchecked exception without
 * a quorum. Reads are linearizable.
 */
public interface PullRequestQueue {
    /** What a pending change waits for. */
    record Progress(String summary, @Nullable Instant expectedLandTime) {}

    /** Returns whether any pending or final change has {@code id}. */
    boolean containsChange(ChangeId id);

    /** Returns the change {@code id} if it was made from a pull request. */
    Optional<QueueEntry> findEntry(ChangeId id);

    List<QueueEntry> listPendingEntries();

    /** Returns the entries among the {@code limit} most recently resolved changes, oldest first. */
    List<QueueEntry> listRecentFinalEntries(int limit);

    Progress readProgress(ChangeId id);

    /** Submits exactly {@code commit}, and returns the reason if the queue refuses it. */
    Optional<String> submitEntry(
            ChangeId id, String commit, PullRequestOrigin origin, String submitter, String message);

    /** Cancels the change {@code id}, and returns false if it is landing, has landed or has failed. */
    boolean cancelChange(ChangeId id, String actor);
}

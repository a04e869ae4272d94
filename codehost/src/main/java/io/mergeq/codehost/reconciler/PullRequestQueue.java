package io.mergeq.codehost.reconciler;

import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.git.PullRequestOrigin;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The replicated queue, as the reconciler uses it. Methods are thread-safe, block, and throw an unchecked exception without
 * a quorum. Reads are linearizable.
 */
public interface PullRequestQueue {
    /**
     * What a pending change waits for.
     *
     * @param summary a short sentence without figures, which stays true until the cause changes
     */
    record Progress(Phase phase, String summary) {}

    /** How long a {@link Progress} lasts. */
    enum Phase {
        /** It ends by itself. */
        ADVANCING,
        /** It lasts until a person acts or an outage ends. */
        BLOCKED,
        /** The verdict follows within seconds. */
        LANDING
    }

    /** One use of the control for urgency. */
    record UrgencyControl(boolean urgent, String actor) {}

    PullRequestRepository getRepository();

    /** Returns whether any pending or final change has {@code id}. */
    boolean containsChange(ChangeId id);

    /** Returns the change {@code id} if it was made from a pull request. */
    Optional<QueueEntry> findEntry(ChangeId id);

    List<QueueEntry> listPendingEntries();

    /** Returns the entries among the {@code limit} most recently resolved changes, oldest first. */
    List<QueueEntry> listRecentFinalEntries(int limit);

    /** Returns the progress of those of {@code ids} that are pending. It computes no estimate, so it is cheap. */
    Map<ChangeId, Progress> readProgress(Set<ChangeId> ids);

    Optional<Instant> estimateLandTime(ChangeId id);

    /** Returns the log of {@code build}, or the empty string if it is unavailable. */
    String readBuildLog(BuildId build);

    /** Returns the controls that set or cleared the urgency of the change {@code id}, newest first. */
    List<UrgencyControl> listUrgencyControls(ChangeId id);

    /** Does nothing if the change {@code id} is final. */
    void applyUrgencyControl(ChangeId id, UrgencyControl control);

    /** Submits exactly {@code commit}, and returns the reason if the queue refuses it. */
    Optional<String> submitEntry(
            ChangeId id, String commit, PullRequestOrigin origin, String submitter, String message);

    /** Cancels the change {@code id}, and returns false if it is landing, has landed or has failed. */
    boolean cancelChange(ChangeId id, String actor);
}

package io.mergeq.codehost.reconciler;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.git.PullRequestOrigin;
import io.mergeq.git.submission.SubmissionProgress;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The replicated queue, as the reconciler uses it. Methods are thread-safe, block, and throw an unchecked exception without
 * a quorum. Reads are linearizable.
 */
public interface PullRequestQueue {
    /**
     * What a pending change waits for.
     *
     * @param summary a short sentence without figures, which stays true until the cause changes
     * @param action a short sentence that says who should act
     */
    record Progress(Phase phase, String summary, String action) {}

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

    /** The submission of a pull request as the change {@code id}, whose latency counts from {@code qualifiedAt}. */
    record Attempt(ChangeId id, Instant qualifiedAt, SubmissionProgress progress) {}

    /** The result of {@link #submitEntry}. */
    sealed interface Answer {
        record Accepted() implements Answer {}

        record Refused(String reason) implements Answer {}

        /** The call must be repeated once the ticket of the attempt is ready. */
        record Analyzing() implements Answer {}
    }

    PullRequestRepository getRepository();

    /** Returns whether any queue of the repository lands on {@code branch}, or will because it matches a pattern. */
    boolean isQueueBranch(String branch);

    /** Returns the change {@code id} if it is in this queue, and was made from a pull request. */
    Optional<QueueEntry> findEntry(ChangeId id);

    List<QueueEntry> listPendingEntries();

    /** Returns the entries among the {@code limit} most recently resolved changes, oldest first. */
    List<QueueEntry> listRecentFinalEntries(int limit);

    /** Returns the progress of those of {@code ids} that are pending. It computes no estimate, so it is cheap. */
    Map<ChangeId, Progress> readProgress(Set<ChangeId> ids);

    Optional<Instant> estimateLandTime(ChangeId id);

    /** Returns the log of {@code build}, or the empty string if it is unavailable. */
    String readBuildLog(BuildId build);

    /** Returns the failed tests of the build that has failed the change {@code id}. */
    List<FailedTest> listFailedTests(ChangeId id);

    /** Returns the page of the run on the team's CI that has failed the change {@code id}, if one has. */
    Optional<String> findFailedRunUrl(ChangeId id);

    /** Returns sentences without markup that say what to do about the final change {@code id}. */
    String describeNextStep(ChangeId id);

    /** Returns the controls that set or cleared the urgency of the change {@code id}, newest first. */
    List<UrgencyControl> listUrgencyControls(ChangeId id);

    /** Does nothing if the change {@code id} is final. */
    void applyUrgencyControl(ChangeId id, UrgencyControl control);

    /** Submits exactly {@code commit}. {@code check} gets the analyzed change before the queue does, and returns the reason for a refusal. */
    Answer submitEntry(
            Attempt attempt,
            String commit,
            PullRequestOrigin origin,
            String submitter,
            String message,
            Function<QueueEntry, Optional<String>> check);

    /** States that the pull request of change {@code id} still asks for it to land. Only a restored or recovered change needs that. */
    void confirmChange(ChangeId id, String actor);

    /** Cancels the change {@code id}, and returns false if it is landing, has landed or has failed. */
    boolean cancelChange(ChangeId id, String actor);
}

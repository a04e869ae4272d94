package io.mergeq.codehost.reconciler;

import io.mergeq.codehost.PullRequest;
import io.mergeq.core.model.ChangeId;
import io.mergeq.git.submission.SubmissionProgress;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * The pull requests of one repository that qualify, but are not queued yet. One that waits for its target analysis holds no thread, and is
 * read again afterwards, so it is queued only if it still qualifies. Thread-safe for distinct pull requests.
 */
final class Admissions {
    private final LongConsumer readyListener;
    private final Map<Long, Admission> admissionsByNumber = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    /** What was requested. A push or a new label starts another admission. */
    private record Key(ChangeId id, String commit, String labelEventId) {}

    private record Admission(Key key, PullRequestQueue queue, PullRequestQueue.Attempt attempt) {}

    /** {@code readyListener} receives the number of a pull request that can continue, and must not block. */
    Admissions(LongConsumer readyListener) {
        this.readyListener = readyListener;
    }

    /** Continues or starts the admission of the labelled {@code pullRequest} to {@code queue}, as the change {@code id}. */
    PullRequestQueue.Attempt openAdmission(PullRequest pullRequest, ChangeId id, PullRequestQueue queue) {
        Key key = new Key(
                id,
                pullRequest.headCommit(),
                Objects.requireNonNull(pullRequest.labelEvent()).id());
        Admission known = admissionsByNumber.get(pullRequest.number());
        Instant qualifiedAt;
        if (known == null) {
            // An earlier leader may have started it.
            qualifiedAt = StatusReporter.findAnalysisStart(pullRequest).orElseGet(Instant::now);
        } else if (!known.key().equals(key)) {
            qualifiedAt = Instant.now();
        } else if (known.queue().equals(queue)) {
            return known.attempt();
        } else {
            qualifiedAt = known.attempt().qualifiedAt();
        }
        endAdmission(pullRequest.number());
        PullRequestQueue.Attempt attempt = new PullRequestQueue.Attempt(id, qualifiedAt, new SubmissionProgress());
        admissionsByNumber.put(pullRequest.number(), new Admission(key, queue, attempt));
        if (isClosed) {
            endAdmission(pullRequest.number());
        }
        return attempt;
    }

    /** Has pull request {@code number} read again once {@code attempt} can continue. */
    void awaitAnalysis(long number, PullRequestQueue.Attempt attempt) {
        var unused = attempt.progress().getTicket().getReadiness().thenRun(() -> readyListener.accept(number));
    }

    /** Gives up the analysis of pull request {@code number}, if it has one. */
    void endAdmission(long number) {
        Admission admission = admissionsByNumber.remove(number);
        if (admission != null) {
            admission.attempt().progress().getTicket().cancel();
        }
    }

    void close() {
        isClosed = true;
        admissionsByNumber.keySet().forEach(this::endAdmission);
    }
}

package io.mergeq.core.ledger;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one {@link RequiredJob} of one build.
 *
 * @param run the id under which the job holds its slot and stores its log, or null while it waits for a slot
 * @param result null until the run has finished. It stays null if the build finishes first
 * @param url the page of the CI job of a finished run, if any
 * @param deferred whether the job asks for a slot only once another job of its build has passed
 */
public record JobStatus(
        String name,
        @Nullable BuildId run,
        @Nullable String workerName,
        @Nullable BuildResult result,
        @Nullable String url,
        boolean deferred) {
    static JobStatus createWaiting(String name) {
        return new JobStatus(name, null, null, null, null, false);
    }

    static JobStatus createDeferred(String name) {
        return new JobStatus(name, null, null, null, null, true);
    }

    static JobStatus of(BuildRecord run) {
        BuildSpec spec = run.spec();
        return new JobStatus(
                Objects.requireNonNull(spec.job()),
                spec.id(),
                spec.workerName(),
                run.result(),
                run.result() == null ? null : run.jobUrl(),
                false);
    }

    public boolean isWaiting() {
        return run == null && !deferred;
    }

    public boolean isRunning() {
        return run != null && result == null;
    }
}

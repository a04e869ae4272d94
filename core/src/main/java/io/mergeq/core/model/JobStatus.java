package io.mergeq.core.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one {@link RequiredJob} of one build.
 *
 * @param run the id under which the job holds its slot and stores its log, or null while it waits for a slot
 * @param result null until the run has finished. It stays null if the build finishes first
 * @param url the page of the CI job of a finished run, if any
 * @param startedAtMs when the run took its slot
 * @param durationMs how long a finished run held its slot
 * @param deferred whether the job asks for a slot only once another job of its build has passed
 */
public record JobStatus(
        String name,
        @Nullable BuildId run,
        @Nullable String workerName,
        @Nullable BuildResult result,
        @Nullable String url,
        long startedAtMs,
        long durationMs,
        boolean deferred) {
    public static JobStatus createWaiting(String name) {
        return new JobStatus(name, null, null, null, null, 0, 0, false);
    }

    public static JobStatus createDeferred(String name) {
        return new JobStatus(name, null, null, null, null, 0, 0, true);
    }

    public static JobStatus of(RunRecord run) {
        RunSpec spec = run.spec();
        return new JobStatus(
                Objects.requireNonNull(spec.job()),
                spec.id(),
                spec.workerName(),
                run.result(),
                run.result() == null ? null : run.url(),
                spec.startedAtMs(),
                run.result() == null ? 0 : run.getDurationMs(),
                false);
    }

    /** Returns the time for which the latest run held its slot, in a build that ended at {@code buildEndMs}. */
    public long computeSlotTimeMs(long buildEndMs) {
        return isRunning() ? buildEndMs - startedAtMs : durationMs;
    }

    public boolean isWaiting() {
        return run == null && !deferred;
    }

    public boolean isRunning() {
        return run != null && result == null;
    }
}

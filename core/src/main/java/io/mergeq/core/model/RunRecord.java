package io.mergeq.core.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a {@link Run} at one instant.
 *
 * @param url the page of the CI job that executes the run, if any
 * @param ciBranch null unless the run may have been pushed to the team's CI
 * @param ciStart null until the team's CI has reported a start
 * @param ciCheckStates the latest state of each check of {@code ciBranch} for users, or empty. No rule reads it
 * @param uploadedFailures the failed tests that the team's CI has uploaded. If the run passes, it has tolerated them
 */
public record RunRecord(
        RunSpec spec,
        @Nullable CancelReason cancelReason,
        @Nullable BuildCompletion completion,
        @Nullable String url,
        @Nullable CiBranch ciBranch,
        @Nullable CiStart ciStart,
        List<String> ciCheckStates,
        List<FailedTest> uploadedFailures) {
    public RunRecord {
        ciCheckStates = List.copyOf(ciCheckStates);
        uploadedFailures = List.copyOf(uploadedFailures);
    }

    public RunRecord(
            RunSpec spec,
            @Nullable CancelReason cancelReason,
            @Nullable BuildCompletion completion,
            @Nullable String url,
            @Nullable CiBranch ciBranch,
            @Nullable CiStart ciStart,
            List<String> ciCheckStates) {
        this(spec, cancelReason, completion, url, ciBranch, ciStart, ciCheckStates, List.of());
    }

    public RunRecord(
            RunSpec spec,
            @Nullable CancelReason cancelReason,
            @Nullable BuildCompletion completion,
            @Nullable String url) {
        this(spec, cancelReason, completion, url, null, null, List.of());
    }

    public BuildState state() {
        return BuildState.of(cancelReason, completion);
    }

    /** Returns the result, or null while the run holds its slot. */
    public @Nullable BuildResult result() {
        return completion == null ? null : completion.report().result();
    }

    /** Returns how long the finished run held its slot. */
    public long getDurationMs() {
        return Objects.requireNonNull(completion).finishedAtMs() - spec.startedAtMs();
    }
}

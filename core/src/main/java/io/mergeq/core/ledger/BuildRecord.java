package io.mergeq.core.ledger;

import io.mergeq.core.queue.ChangeId;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a build at one instant.
 *
 * @param contradictedTargets the head's targets that are affected by a dependency whose outcome differs from what the
 *     build assumed, sorted. Here a probe assumes that no dependency it omits lands.
 * @param jobUrl the page of the CI job that runs the build, if any
 * @param jobs the required jobs of the build, or empty if it runs one command in a slot of its own
 */
public record BuildRecord(
        BuildSpec spec,
        @Nullable CancelReason cancelReason,
        @Nullable BuildCompletion completion,
        List<String> contradictedTargets,
        @Nullable String jobUrl,
        List<JobStatus> jobs) {
    public BuildRecord {
        contradictedTargets = List.copyOf(contradictedTargets);
        jobs = List.copyOf(jobs);
    }

    public BuildRecord(
            BuildSpec spec,
            @Nullable CancelReason cancelReason,
            @Nullable BuildCompletion completion,
            List<String> contradictedTargets) {
        this(spec, cancelReason, completion, contradictedTargets, null, List.of());
    }

    public BuildState state() {
        if (completion != null) {
            return BuildState.FINISHED;
        }
        return cancelReason == null ? BuildState.RUNNING : BuildState.CANCELLING;
    }

    /** Returns the result, or null while the build holds its slot. */
    public @Nullable BuildResult result() {
        return completion == null ? null : completion.report().result();
    }

    /** Returns whether a job runs, or will start. */
    boolean awaitsJob() {
        return jobs.stream().anyMatch(job -> job.isRunning() || (job.isWaiting() && cancelReason == null));
    }

    public List<String> failedTargets() {
        return completion == null ? List.of() : completion.report().failedTargets();
    }

    /** See {@link BuildReport#addedDependencies}. */
    public List<String> addedDependencies() {
        return completion == null ? List.of() : completion.report().addedDependencies();
    }

    /** See {@link BuildReport#hintedChanges}. */
    public List<ChangeId> hintedChanges() {
        return completion == null ? List.of() : completion.report().hintedChanges();
    }

    /** Returns whether the build failed before its command ran, because a change did not apply. */
    public boolean isMergeFailure() {
        return completion != null && completion.report().mergeFailure() != null;
    }

    /** Returns whether another change than the head did not apply, which is no evidence about the head. */
    public boolean isMergeFailureOfDependency() {
        MergeFailure failure = completion == null ? null : completion.report().mergeFailure();
        return failure != null && !failure.change().equals(spec.head());
    }

    public boolean isTimeout() {
        return completion != null && completion.report().isTimeout();
    }

    public boolean isContradicted() {
        return !contradictedTargets.isEmpty();
    }

    public boolean isContradictedOn(String target) {
        return Collections.binarySearch(contradictedTargets, target) >= 0;
    }

    /** Returns how long the finished build held its slot. */
    public long getDurationMs() {
        return Objects.requireNonNull(completion).finishedAtMs() - spec.fundedAtMs();
    }
}

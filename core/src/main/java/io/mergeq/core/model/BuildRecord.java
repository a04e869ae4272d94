package io.mergeq.core.model;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a build at one instant.
 *
 * @param contradictedTargets the head's targets that are affected by a dependency whose outcome differs from what the
 *     build assumed, sorted. Here a probe assumes that no dependency it omits lands.
 * @param jobUrl the page of the CI job that runs the build, if any
 * @param jobs the required jobs of the build, or empty if its only run executes the worker's own command
 * @param reportedFailures what runs reported before they ended, in that order, except the runs that then passed
 */
public record BuildRecord(
        BuildSpec spec,
        @Nullable CancelReason cancelReason,
        @Nullable BuildCompletion completion,
        List<String> contradictedTargets,
        @Nullable String jobUrl,
        List<JobStatus> jobs,
        List<ReportedFailure> reportedFailures) {
    public BuildRecord {
        contradictedTargets = List.copyOf(contradictedTargets);
        jobs = List.copyOf(jobs);
        reportedFailures = List.copyOf(reportedFailures);
    }

    public BuildRecord(
            BuildSpec spec,
            @Nullable CancelReason cancelReason,
            @Nullable BuildCompletion completion,
            List<String> contradictedTargets) {
        this(spec, cancelReason, completion, contradictedTargets, null, List.of(), List.of());
    }

    public BuildState state() {
        return BuildState.of(cancelReason, completion);
    }

    /** Returns the result, or null until the build has finished. */
    public @Nullable BuildResult result() {
        return completion == null ? null : completion.report().result();
    }

    /** Returns whether a job runs, or will start. */
    public boolean awaitsJob() {
        return jobs.stream().anyMatch(job -> job.isRunning() || (job.isWaiting() && cancelReason == null));
    }

    public List<String> failedTargets() {
        return completion == null ? List.of() : completion.report().failedTargets();
    }

    /** Returns the results of the run that decided the build's result, or {@link TestResults#NONE} until it has one. */
    public TestResults getTestResults() {
        return completion == null ? TestResults.NONE : completion.report().testResults();
    }

    /** Returns the distinct failed tests of {@link #reportedFailures} and {@link #getTestResults}, whatever the build's result. */
    public List<FailedTest> listFailedTests() {
        List<FailedTest> finalTests = getTestResults().failedTests();
        return reportedFailures.isEmpty()
                ? finalTests
                : TestResults.limitFailedTests(
                        Stream.concat(reportedFailures.stream().map(ReportedFailure::test), finalTests.stream())
                                .toList());
    }

    /** Returns the name of the job that has failed in {@code run}, or null. */
    public @Nullable String findFailedJob(BuildId run) {
        return jobs.stream()
                .filter(job -> run.equals(job.run()) && job.result() == BuildResult.FAILED)
                .map(JobStatus::name)
                .findFirst()
                .orElse(null);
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

    /** Returns the time from the funding of the finished build to its result. */
    public long getDurationMs() {
        return Objects.requireNonNull(completion).finishedAtMs() - spec.fundedAtMs();
    }

    /** Returns the time from the funding to the first reported failure that {@code filter} selects, or else to the build's result. */
    public long getFailureDelayMs(Predicate<FailedTest> filter) {
        for (ReportedFailure failure : reportedFailures) {
            if (filter.test(failure.test())) {
                return Math.min(failure.reportedAtMs(), completion == null ? Long.MAX_VALUE : completion.finishedAtMs())
                        - spec.fundedAtMs();
            }
        }
        return getDurationMs();
    }

    public BuildRecord withCancelReason(CancelReason reason) {
        return new BuildRecord(spec, reason, completion, contradictedTargets, jobUrl, jobs, reportedFailures);
    }

    public BuildRecord withCompletion(BuildCompletion newCompletion) {
        return new BuildRecord(spec, cancelReason, newCompletion, contradictedTargets, jobUrl, jobs, reportedFailures);
    }

    public BuildRecord withContradictedTargets(List<String> targets) {
        return new BuildRecord(spec, cancelReason, completion, targets, jobUrl, jobs, reportedFailures);
    }

    public BuildRecord withJobs(List<JobStatus> newJobs) {
        return new BuildRecord(spec, cancelReason, completion, contradictedTargets, jobUrl, newJobs, reportedFailures);
    }

    public BuildRecord withExecutorOf(RunRecord run) {
        return new BuildRecord(
                spec.withWorkerOf(run.spec()),
                cancelReason,
                completion,
                contradictedTargets,
                run.url(),
                jobs,
                reportedFailures);
    }

    public BuildRecord withReportedFailures(List<ReportedFailure> failures) {
        return new BuildRecord(spec, cancelReason, completion, contradictedTargets, jobUrl, jobs, failures);
    }
}

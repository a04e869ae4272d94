package io.mergeq.planner.attribution;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.JobStatus;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.PassHistory;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The recent builds in funding order, and the usual rate of failures. One defect or broken target fails many builds, so only a
 * failure that shares no possible cause with a recent one is <i>independent</i>, and counts as evidence of an outage.
 */
final class BuildWindow {
    /** While no check fails, a change that fails again after this many discarded failures is no evidence of an outage. */
    static final int MAX_UNCHECKED_DISCARDS = 2;

    /** A finished build stays for this many build durations. */
    private static final int RETAINED_BUILD_DURATIONS = 2;

    private static final int MAX_SAMPLES = 50_000;
    private static final long MIN_BUILD_DURATION_MS = 10_000;
    private static final double PRIOR_FAILURE_RATE = 0.05;
    private static final int PRIOR_BUILD_COUNT = 50;
    private static final int RATE_WINDOW_BUILDS = 2_000;

    /** A build that runs, has passed or has failed. */
    static final class Sample {
        final List<String> jobs;
        BuildSpec spec;
        boolean isRunning = true;
        long finishedAtMs;

        /** Null unless the build has failed. */
        @Nullable
        FailureKind failureKind;

        boolean isIndependent;

        /** The targets among which the cause of the failure lies. */
        List<String> targets = List.of();

        Sample(Build build) {
            this.jobs = build.getRecord().jobs().stream().map(JobStatus::name).toList();
            this.spec = build.getSpec();
        }

        boolean isCheck() {
            return spec.kind() == BuildKind.MAINLINE_CHECK;
        }
    }

    /** A change or a target that may have caused a failure with {@code failureKind}. */
    private record Cause(FailureKind failureKind, Object changeOrTarget) {}

    private final QueueView queue;
    private final PassHistory passes;
    private final Map<BuildId, Sample> samples = new LinkedHashMap<>();

    /** The funding time of the latest independent failure that each cause explains, in order of insertion. */
    private final Map<Cause, Long> causeTimesMs = new LinkedHashMap<>();

    private final Map<FailureKind, Double> failureRates = new EnumMap<>(FailureKind.class);
    private long ratedBuildCount = PRIOR_BUILD_COUNT;
    private long longestDurationMs = MIN_BUILD_DURATION_MS;
    private boolean hasLatestCheckFailed;

    /** The queue retains no passes of landed changes, so only the failures after the latest pass are a fair sample. */
    BuildWindow(QueueView queue, FailureIndex failures, PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        long lastPassAtMs = passes.getLastFundedAtMs();
        List<BuildFailure> recentFailures = failures.streamFailures()
                .filter(failure -> failure.build().getSpec().fundedAtMs() > lastPassAtMs)
                .toList();
        Stream.concat(recentFailures.stream().map(BuildFailure::build), queue.getLedger().getChargedBuilds().stream())
                .sorted(Comparator.comparingLong(build -> build.getId().value()))
                .forEachOrdered(this::addBuild);
        recentFailures.forEach(failure -> recordResult(failure.build(), failure));
    }

    Collection<Sample> getSamples() {
        return samples.values();
    }

    /** Returns the samples of the builds that need {@code job}, except those in which another job failed. */
    List<Sample> listJobSamples(String job) {
        return samples.values().stream()
                .filter(sample ->
                        sample.failureKind == null ? sample.jobs.contains(job) : job.equals(sample.spec.job()))
                .toList();
    }

    /** Returns the usual share of the builds that are independent failures with {@code failureKind}. */
    double getFailureRate(FailureKind failureKind) {
        return failureRates.getOrDefault(failureKind, PRIOR_FAILURE_RATE);
    }

    /**
     * Returns whether defects usually have {@code failureKind}, as failures without a target do where builds name none. A few wide
     * defects then look like an outage, and only a failed check tells them apart.
     */
    boolean isTypicalOfDefects(FailureKind failureKind) {
        return failureKind == FailureKind.NAMED_TARGET
                || getFailureRate(failureKind) > 2 * getFailureRate(FailureKind.NAMED_TARGET);
    }

    void addBuild(Build build) {
        if (!isQuarantined(build.getSpec())) {
            samples.put(build.getId(), new Sample(build));
        }
    }

    /** Returns whether {@code build} is an independent failure or a failed check. */
    boolean recordResult(Build build, @Nullable BuildFailure failure) {
        Sample sample = samples.get(build.getId());
        if (sample == null) {
            return false;
        }
        // The job that decided the result may have run on another worker than the first.
        sample.spec = build.getSpec();
        if (failure == null ? build.getRecord().result() != BuildResult.PASSED : isQuarantined(sample.spec)) {
            samples.remove(build.getId());
            return false;
        }
        sample.isRunning = false;
        if (sample.isCheck()) {
            hasLatestCheckFailed = failure != null;
        }
        sample.finishedAtMs = sample.spec.fundedAtMs() + build.getRecord().getDurationMs();
        longestDurationMs = Math.max(longestDurationMs, build.getRecord().getDurationMs());
        if (failure == null) {
            return false;
        }
        FailureKind failureKind = FailureKind.of(build);
        sample.failureKind = failureKind;
        sample.targets = failure.getTargets();
        sample.isIndependent = !sample.isCheck()
                && (hasLatestCheckFailed
                        || BuildFailure.countDiscardedFailures(build.getHead()) < MAX_UNCHECKED_DISCARDS)
                && claimCauses(listCauses(failure, failureKind), sample.spec.fundedAtMs());
        return sample.isIndependent || sample.isCheck();
    }

    void removeFailuresOf(String workerKey) {
        samples.values()
                .removeIf(sample ->
                        sample.failureKind != null && sample.spec.getWorkerKey().equals(workerKey));
    }

    /** Lets the changes that failed in an outage be evidence of the next one. */
    void clearCauses() {
        causeTimesMs.clear();
    }

    /** Removes the old samples, and learns the usual rates from those outside {@code totalOutages}. */
    void removeOldSamples(Predicate<BuildId> totalOutages) {
        long minTimeMs = queue.getTimeMs() - RETAINED_BUILD_DURATIONS * getBuildDurationMs();
        for (Iterator<Sample> oldest = samples.values().iterator(); oldest.hasNext(); ) {
            Sample sample = oldest.next();
            if (samples.size() <= MAX_SAMPLES && (sample.isRunning || sample.finishedAtMs >= minTimeMs)) {
                break;
            }
            oldest.remove();
            if (!totalOutages.test(sample.spec.id())) {
                updateRates(sample);
            }
        }
        for (Iterator<Long> timesMs = causeTimesMs.values().iterator(); timesMs.hasNext(); timesMs.remove()) {
            if (timesMs.next() >= minTimeMs - getBuildDurationMs()) {
                break;
            }
        }
    }

    private void updateRates(Sample sample) {
        ratedBuildCount++;
        for (FailureKind failureKind : FailureKind.values()) {
            double observed = sample.isIndependent && sample.failureKind == failureKind ? 1 : 0;
            double rate = getFailureRate(failureKind);
            failureRates.put(failureKind, rate + (observed - rate) / Math.min(ratedBuildCount, RATE_WINDOW_BUILDS));
        }
    }

    private static List<Cause> listCauses(BuildFailure failure, FailureKind failureKind) {
        return Stream.<Object>concat(FailureSuspects.listSuspects(failure).stream(), failure.namedTargets().stream())
                .map(cause -> new Cause(failureKind, cause))
                .toList();
    }

    private boolean claimCauses(List<Cause> causes, long fundedAtMs) {
        for (Cause cause : causes) {
            Long timeMs = causeTimesMs.get(cause);
            if (timeMs != null && Math.abs(timeMs - fundedAtMs) < getBuildDurationMs()) {
                return false;
            }
        }
        for (Cause cause : causes) {
            causeTimesMs.remove(cause);
            causeTimesMs.put(cause, fundedAtMs);
        }
        return true;
    }

    private long getBuildDurationMs() {
        long meanMs = passes.getMeanDurationMs();
        return meanMs == 0 ? longestDurationMs : Math.max(MIN_BUILD_DURATION_MS, meanMs);
    }

    private boolean isQuarantined(BuildSpec build) {
        return queue.getAttribution().getQuarantines().containsKey(build.getWorkerKey());
    }
}

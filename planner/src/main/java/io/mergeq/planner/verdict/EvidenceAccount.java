package io.mergeq.planner.verdict;

import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the evidence that failed builds are their change's own fault. That takes three builds, in funding order: a build of the
 * change fails, a check of the mainline alone passes on the failed targets, and a build of the change fails again on a worker that
 * is known to work. No single period of outage or breakage can cause both failures and spare the check.
 *
 * <p>A busy queue cannot afford the third build, for which all dependents would wait. If builds from just before and just after the
 * failure have passed, the farm was working, and the second failure may be funded before the check or be a dependent's.
 *
 * <p>In a large farm, a {@link WorkerQuorum} replaces the worker that is known to work.
 *
 * <p>The assumptions of both failed builds must have held, and a check must have passed on a target of each. Failures that name
 * tests must have one in common. A flaky test needs as many more as {@link FlakeRule} says.
 *
 * <p>With required jobs, both failures and the check are of one job. Several checks may each build a part of the failed targets.
 */
final class EvidenceAccount {
    /** With this many checked failures, two of them need not name a common target. */
    private static final int FAILURES_WITHOUT_COMMON_TARGET = 4;

    // The least time for which a build must keep timing out if only its parts have passed checks.
    private static final long MIN_TIMEOUT_SPAN_MS = 120_000;
    private static final int TIMEOUTS_PER_SPAN = 3;

    /**
     * Complete evidence: a failure, its checks, and the failed or lost builds that repeat it.
     *
     * @param furtherChecks those of a repetition on other targets
     */
    record Evidence(Baseline baseline, List<BuildFailure> repetitions, List<BuildId> furtherChecks) {}

    final CountedFailures failures;
    final WorkerTrust trust;

    private final QueueView queue;
    private final PassHistory passes;
    private final FlakeRule flakes;
    private final CheckReports checkReports;
    private final boolean isForecast;

    /** With {@code isForecast}, the unfinished builds of other changes are expected to pass. */
    EvidenceAccount(
            QueueView queue,
            PassHistory passes,
            WorkerHistory workers,
            FlakeRule flakes,
            CheckReports checkReports,
            CountedFailures failures,
            boolean isForecast) {
        this.queue = queue;
        this.passes = passes;
        this.flakes = flakes;
        this.checkReports = checkReports;
        this.failures = failures;
        this.isForecast = isForecast;
        this.trust = new WorkerTrust(queue, workers, failures, isForecast);
    }

    /** Returns the baselines among the passed checks, and with {@code includesRunning} also among those that may still pass. */
    List<Baseline> listBaselines(boolean includesRunning) {
        AttributionView attribution = queue.getAttribution();
        List<AttributionCheck> checks = new ArrayList<>(attribution.listPassedChecks(failures.getChange()));
        if (includesRunning) {
            checks.addAll(attribution.getRunningChecks());
        }
        return listBaselines(failure -> checks);
    }

    /** Once a single check covers a timeout, the checks of its parts no longer suggest that the mainline has it too. */
    List<Baseline> listBaselines(Function<BuildFailure, List<AttributionCheck>> checks) {
        List<Baseline> baselines = new ArrayList<>();
        for (BuildFailure failure : failures.own) {
            List<AttributionCheck> candidates = checks.apply(failure);
            BuildFailure widened = checkReports.widenIfSkipped(failure, candidates);
            if (!queue.getAttribution().hasMainlineFaultOn(widened.getTargets())
                    && (widened.equals(failure)
                            || !Baseline.listBaselines(widened, candidates).isEmpty())) {
                baselines.addAll(Baseline.listBaselines(failure, candidates));
            }
        }
        if (baselines.stream().anyMatch(baseline -> baseline.isTimeout() && !baseline.isSplitTimeout())) {
            baselines.removeIf(Baseline::isSplitTimeout);
        }
        return baselines;
    }

    /** Returns the evidence that one of {@code baselines} completes, or null. It rests on a split timeout only if all evidence does. */
    @Nullable
    Evidence findEvidence(List<Baseline> baselines) {
        return baselines.stream()
                .filter(baseline ->
                        !mayBeTransientTimeout(baseline) && !flakes.mayBeFlake(baseline.failure(), failures))
                .sorted(Comparator.comparing(Baseline::isSplitTimeout))
                .flatMap(baseline -> findRepetition(baseline, baselines)
                        .map(second -> new Evidence(
                                baseline,
                                trust.listSupportingFailures(second, baseline),
                                isCheckedWith(baseline, second)
                                        ? List.of()
                                        : findBaseline(second, baselines)
                                                .orElseThrow()
                                                .listCheckIds()))
                        .stream())
                .findFirst()
                .orElse(null);
    }

    /** Returns the change's failures that were funded after the checks of {@code baseline}, one of {@code baselines}, on any worker. */
    Stream<BuildFailure> streamLaterFailures(Baseline baseline, List<Baseline> baselines) {
        BuildFailure first = baseline.failure();
        boolean needsCommonTarget = baselines.stream()
                        .map(other -> other.failure().getId())
                        .distinct()
                        .count()
                < FAILURES_WITHOUT_COMMON_TARGET;
        return failures.own.stream()
                .filter(failure -> baseline.precedesBuild(failure.build()) && failure.hasSameJob(first))
                .filter(failure -> !needsCommonTarget
                        || (failure.hasCommonFailedTarget(first) && failures.mayRepeatTests(first, failure)))
                .filter(failure -> excludesMainline(baseline, failure, baselines));
    }

    boolean wasFarmWorking(BuildFailure failure) {
        return passes.wasFarmWorkingAt(failure.getJob(), failure.getStartedAtMs(), isForecast);
    }

    private Optional<BuildFailure> findRepetition(Baseline baseline, List<Baseline> baselines) {
        BuildFailure first = baseline.failure();
        Predicate<BuildFailure> isTrusted = second -> trust.excludesWorkers(second, baseline);
        Optional<BuildFailure> later =
                streamLaterFailures(baseline, baselines).filter(isTrusted).findFirst();
        if (later.isPresent() || !wasFarmWorking(first) || (!isForecast && hasLongerRunningRetry(first))) {
            return later;
        }
        return failures.streamRepetitions()
                .filter(second -> failures.mayRepeatTests(first, second)
                        && isIndependentRepetition(baseline, second)
                        && excludesMainline(baseline, second, baselines))
                .filter(isTrusted)
                .findFirst();
    }

    /** Returns whether the mainline has no fault on the targets of {@code second}, and has passed those on which it repeats a failure. */
    private boolean excludesMainline(Baseline baseline, BuildFailure second, List<Baseline> baselines) {
        return !queue.getAttribution().hasMainlineFaultOn(second.getTargets())
                && (isCheckedWith(baseline, second)
                        || findBaseline(second, baselines).isPresent());
    }

    /** Returns whether the checks of {@code baseline} were for a target that {@code second} names, or else have built each of the change's that it ran. */
    private boolean isCheckedWith(Baseline baseline, BuildFailure second) {
        if (!second.namedTargets().isEmpty()) {
            return TargetSet.intersectsSorted(
                    second.namedTargets(), baseline.failure().getTargets());
        }
        return failures
                .getChange()
                .getSpec()
                .getSharedTargets(second.build().getHead().getSpec())
                .stream()
                .allMatch(baseline::coversTarget);
    }

    private static Optional<Baseline> findBaseline(BuildFailure failure, List<Baseline> baselines) {
        return baselines.stream()
                .filter(baseline -> baseline.failure().equals(failure))
                .findFirst();
    }

    /** Returns whether {@code second} has the cause of the failure of {@code baseline}, which is neither a worker nor an outage. */
    private boolean isIndependentRepetition(Baseline baseline, BuildFailure second) {
        BuildFailure first = baseline.failure();
        String job = first.getJob();
        if (second.equals(first)
                || !second.hasSameJob(first)
                || (second.getWorkerName().equals(first.getWorkerName()) && !trust.ranOnOnlyWorker(first))) {
            return false;
        }
        // A short outage of one platform fails too few builds to be detected, so only a pass between the starts rules
        // it out.
        if (job != null && !passes.hasPassBetween(job, first.getStartedAtMs(), second.getStartedAtMs(), isForecast)) {
            return false;
        }
        // An outage also fails the builds that already run, so the check or another pass must have run between the
        // ends.
        if (baseline.getLastCheck().fundedAtMs() >= Math.max(first.getFinishedAtMs(), second.getFinishedAtMs())
                && !passes.hasPassBetween(job, first.getFinishedAtMs(), second.getFinishedAtMs(), isForecast)) {
            return false;
        }
        boolean bothNameTargets =
                !first.namedTargets().isEmpty() && !second.namedTargets().isEmpty();
        return bothNameTargets ? first.hasCommonFailedTarget(second) : wasFarmWorking(second);
    }

    /** Returns whether a retry has already run much longer than {@code failure}, which may then have been transient. */
    private boolean hasLongerRunningRetry(BuildFailure failure) {
        long minFundedAtMs = queue.getTimeMs()
                - Failures.MAX_DURATION_RATIO * failure.build().getRecord().getDurationMs();
        return failures.getChange().getRunningBuilds().stream()
                .map(Build::getSpec)
                .anyMatch(retry -> retry.id().isAfter(failure.getId()) && retry.fundedAtMs() < minFundedAtMs);
    }

    /**
     * Checks of parts do not show that the whole build fits into the timeout without the change. Only the duration of the failures
     * then tells a slow service from a build that is too large.
     */
    private boolean mayBeTransientTimeout(Baseline baseline) {
        List<BuildFailure> own = failures.own;
        long timeoutMs = baseline.failure().build().getRecord().getDurationMs();
        return baseline.isSplitTimeout()
                && own.get(own.size() - 1).getFinishedAtMs() - own.get(0).getFinishedAtMs()
                        < Math.max(MIN_TIMEOUT_SPAN_MS, TIMEOUTS_PER_SPAN * timeoutMs);
    }
}

package io.mergeq.planner.attribution;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.verdict.PassHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Treats an outage as an interval of funding times in which builds failed. It discards those failures, and restarts the builds
 * in the interval that still run. The queue keeps its order and its passes.
 *
 * <p>An interval without a known end is also declared as an {@link Outage}. If its builds fail quickly, funding pauses. An
 * outage that lasts long is left to {@link MainlineMonitor}, because one of the changes may be its fix.
 *
 * <p>The passes of builds that do not need a required job can hide its outage, so each job's builds are also scanned alone. Such
 * an interval pauses nothing, and its failures are discarded once it has ended.
 */
final class OutageMonitor implements Monitor {
    private static final int MAX_BUILD_DURATIONS = 2;
    private static final int MIN_FAILED_CHECKS = 2;

    /** A pause ends late by about twice the duration of a failure, so it pays only if failures are this much shorter than passes. */
    private static final int MIN_PAUSE_DURATION_RATIO = 4;

    /** While only some builds fail, this many failures of one change are more likely due to a defect. */
    static final int MAX_PARTIAL_DISCARDS = 8;

    private final QueueView queue;
    private final PassHistory passes;
    private final AttributionView attribution;
    private final FailureIndex failures;
    private final BuildWindow window;
    private List<FailureInterval> intervals = List.of();
    private final List<FailureInterval> jobIntervals = new ArrayList<>();
    private boolean isStale = true;
    private long nextScanAtMs = Long.MAX_VALUE;

    OutageMonitor(QueueView queue, FailureIndex failures, PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        this.attribution = queue.getAttribution();
        this.failures = failures;
        this.window = new BuildWindow(queue, failures, passes);
    }

    /** Returns whether an outage that is not yet left to {@link MainlineMonitor} explains the failure of {@code build}. */
    boolean explainsFailure(BuildId build) {
        Outage outage = attribution.getOutage();
        return (outage != null && !isLong(outage, queue.getTimeMs()))
                || intervals.stream().anyMatch(interval -> interval.containsBuild(build) && isHandled(interval));
    }

    /** Returns what a check must repeat to show the end of the declared outage, if there is one. */
    @Nullable
    Fault findFault() {
        Outage outage = attribution.getOutage();
        if (outage == null) {
            return null;
        }
        return window.getSamples().stream()
                .filter(sample -> sample.failureKind != null
                        && !sample.isCheck()
                        && !outage.build().isAfter(sample.spec.id()))
                .findFirst()
                .map(sample -> new Fault(
                        sample.targets,
                        sample.spec.head(),
                        sample.spec.id(),
                        sample.spec.workerName(),
                        outage.sinceMs(),
                        0,
                        queue.getLedger().getJobs().findJob(sample.spec.job()) == null ? null : sample.spec.job()))
                .orElse(null);
    }

    @Override
    public void observeFunding(Build build) {
        window.addBuild(build);
        isStale |= attribution.getOutage() != null;
    }

    @Override
    public void observeResult(Build build, @Nullable BuildFailure failure) {
        isStale |= window.recordResult(build, failure) || hasIntervals() || attribution.getOutage() != null;
        window.removeOldSamples(
                id -> intervals.stream().anyMatch(interval -> interval.isTotal() && interval.containsBuild(id)));
    }

    @Override
    public void observeEvent(QueueEvent event) {
        if (event instanceof AttributionEvent.WorkerQuarantined quarantined) {
            window.removeFailuresOf(quarantined.workerName());
            isStale = true;
        } else if (event instanceof AttributionEvent.OutageEnded) {
            window.clearCauses();
        }
    }

    @Override
    public void proposeCommands(Round round) {
        if (!isStale && !round.isDue(nextScanAtMs)) {
            return;
        }
        scanWindow(round.nowMs);
        Outage outage = chooseOutage(round.nowMs);
        boolean isChanged = !Objects.equals(outage, attribution.getOutage());
        if (isChanged) {
            round.commands.add(new AttributionCommand.SetOutage(outage));
        } else if (outage != null && !isLong(outage, round.nowMs)) {
            nextScanAtMs = Math.min(nextScanAtMs, getDeadlineMs(outage));
        }
        isStale = (hasIntervals() && discardBuilds(round)) || isChanged;
        round.isDue(nextScanAtMs);
    }

    private boolean hasIntervals() {
        return !intervals.isEmpty() || !jobIntervals.isEmpty();
    }

    private void scanWindow(long nowMs) {
        nextScanAtMs = Long.MAX_VALUE;
        intervals = scanSamples(window.getSamples(), nowMs);
        jobIntervals.clear();
        for (RequiredJob job : queue.getLedger().getJobs().getRequiredJobs()) {
            jobIntervals.addAll(scanSamples(window.listJobSamples(job.name()), nowMs));
        }
    }

    private List<FailureInterval> scanSamples(Collection<BuildWindow.Sample> samples, long nowMs) {
        List<FailureInterval> foundIntervals = new ArrayList<>();
        for (FailureKind failureKind : FailureKind.values()) {
            OutageScan scan = new OutageScan(
                    failureKind,
                    window.getFailureRate(failureKind),
                    window.isTypicalOfDefects(failureKind),
                    passes.getShortIntervalMs(),
                    nowMs);
            foundIntervals.addAll(scan.findIntervals(samples));
            nextScanAtMs = Math.min(nextScanAtMs, scan.getNextSurvivalAtMs());
        }
        return foundIntervals;
    }

    private @Nullable Outage chooseOutage(long nowMs) {
        Outage current = attribution.getOutage();
        for (FailureInterval interval : intervals) {
            if (interval.isOpen() && (isConfirmedByChecks(interval) || hasHitMostWorkers(interval))) {
                Outage outage = current != null ? current : new Outage(nowMs, interval.firstBuild(), false);
                boolean failsQuickly =
                        MIN_PAUSE_DURATION_RATIO * interval.meanDurationMs() < passes.getMeanDurationMs();
                return withPause(outage, isConfirmedByChecks(interval) && failsQuickly, nowMs);
            }
        }
        return current == null || hasEnded(current) ? null : withPause(current, current.pausesFunding(), nowMs);
    }

    /** Without an interval, as after a restart or in a long pause, only a pass ends the outage. */
    private boolean hasEnded(Outage outage) {
        return intervals.stream()
                        .anyMatch(interval -> !outage.build()
                                        .isAfter(interval.lastFailure().spec.id())
                                && !(interval.isOpen() && interval.isTotal()))
                || window.getSamples().stream()
                        .anyMatch(sample -> !sample.isRunning
                                && sample.failureKind == null
                                && sample.spec.id().isAfter(outage.build()));
    }

    private Outage withPause(Outage outage, boolean pausesFunding, long nowMs) {
        return new Outage(outage.sinceMs(), outage.build(), pausesFunding && !isLong(outage, nowMs));
    }

    private static boolean isConfirmedByChecks(FailureInterval interval) {
        return interval.isTotal() && interval.failedCheckCount() >= MIN_FAILED_CHECKS;
    }

    /** The failures of a few workers are discarded too, but they call for quarantines. */
    private boolean hasHitMostWorkers(FailureInterval interval) {
        long workerCount = queue.getLedger()
                .streamActiveSessions()
                .map(WorkerSession::workerName)
                .distinct()
                .count();
        return 2L * interval.failedWorkers().size() > workerCount;
    }

    private boolean discardBuilds(Round round) {
        List<FailureInterval> handled =
                intervals.stream().filter(this::isHandled).toList();
        Stream<Build> failedBuilds = failures.streamFailures()
                .map(BuildFailure::build)
                .filter(build -> handled.stream().anyMatch(interval -> isFailedBy(build, interval))
                        || isFailedByEndedJobOutage(build));
        Stream<Build> affectedBuilds = FailureIndex.streamRunningBuilds(queue)
                .filter(build -> handled.stream()
                        .anyMatch(interval -> interval.containsBuild(build.getId())
                                && interval.lastAffectedBuild().isAfter(build.getId())));
        return FailureIndex.discardBuilds(round, Stream.concat(failedBuilds, affectedBuilds));
    }

    private boolean isFailedByEndedJobOutage(Build build) {
        return jobIntervals.stream()
                .anyMatch(interval -> !interval.isOpen()
                        && Objects.equals(
                                interval.lastFailure().spec.job(),
                                build.getSpec().job())
                        && isFailedBy(build, interval));
    }

    private static boolean isFailedBy(Build build, FailureInterval interval) {
        return interval.containsBuild(build.getId())
                && FailureKind.of(build) == interval.failureKind()
                && BuildFailure.countDiscardedFailures(build.getHead()) < getMaxDiscardCount(interval);
    }

    private static int getMaxDiscardCount(FailureInterval interval) {
        if (!interval.isTotal()) {
            return MAX_PARTIAL_DISCARDS;
        }
        return interval.failedCheckCount() > 0 ? Integer.MAX_VALUE : BuildWindow.MAX_UNCHECKED_DISCARDS;
    }

    private boolean isHandled(FailureInterval interval) {
        Outage outage = attribution.getOutage();
        return !(interval.isOpen() && interval.isTotal() && outage != null && isLong(outage, queue.getTimeMs()));
    }

    private boolean isLong(Outage outage, long nowMs) {
        return nowMs >= getDeadlineMs(outage);
    }

    private long getDeadlineMs(Outage outage) {
        return outage.sinceMs() + MAX_BUILD_DURATIONS * passes.getMeanDurationMs();
    }
}

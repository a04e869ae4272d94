package io.mergeq.planner.verdict;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the probability that a failure on a <em>healthy</em> worker is that worker's fault. A worker is healthy from a pass until it
 * has failed more than {@link #MAX_FAILURES_SINCE_PASS} builds, so it may have broken since that pass.
 *
 * <p>Builds are spread over the workers at random, so the bound is the share of all recent builds on healthy workers that have failed,
 * less the share that defects usually fail. The sample omits the builds with changes that have already failed, whatever their result.
 * After a restart no worker is healthy
 * until it has passed again. See journal/worker-quorum.md.
 */
final class WorkerHistory {
    private static final int MAX_FAILURES_SINCE_PASS = 2;
    private static final int MIN_HEALTHY_WORKER_COUNT = 32;
    private static final int MAX_SAMPLES = 512;

    private static final double LONG_TERM_DECAY = 1 - 1.0 / 4_096;

    /** A surge is a number of failed samples that exceeds the long-term mean by this many standard deviations. */
    private static final double SURGE_DEVIATIONS = 2.5;

    /** With more changes that have failed, no result is sampled, because each would take a pass over them. */
    private static final int MAX_FAILING_CHANGES = 4_096;

    /** A failure on a healthy worker, with the highest failure rate since then while it was recent, or 1 if the worker kept failing. */
    private static final class RatedFailure {
        private final BuildId build;
        private final long timeMs;
        private final boolean isSampled;
        private double rate;

        RatedFailure(BuildId build, long timeMs, boolean isSampled) {
            this.isSampled = isSampled;
            this.build = build;
            this.timeMs = timeMs;
        }
    }

    private record Sample(long timeMs, boolean isFailure, boolean hasSingleSlot) {}

    private final QueueView queue;
    private final PassHistory passes;
    private final Map<BuildId, Build> runningBuilds = new HashMap<>();

    /** The failures of each healthy worker since its latest pass. */
    private final Map<String, List<RatedFailure>> failuresByWorker = new HashMap<>();

    private final Map<ChangeId, List<RatedFailure>> failuresByChange = new HashMap<>();
    private final Deque<RatedFailure> recentFailures = new ArrayDeque<>();

    /** The changes whose latest result is a failure. */
    private final Map<ChangeId, PendingChange> failingChanges = new HashMap<>();

    private final Deque<Sample> samples = new ArrayDeque<>();
    private int failedSampleCount;
    private int singleSlotSampleCount;

    // Exponentially decaying counts of the samples, and of the failed ones whose changes have then failed.
    private double longTermSampleCount;
    private double longTermDefectCount;

    private double longTermFailureCount;
    private long lastSurgeAtMs = Long.MIN_VALUE;

    /** While the queue forms groups, the samples are mostly builds of suspects, so their failures are no surge. */
    private long lastGroupFundedAtMs = Long.MIN_VALUE;

    WorkerHistory(QueueView queue, PassHistory passes) {
        this.queue = queue;
        this.passes = passes;
        queue.getLedger().getChargedBuilds().forEach(build -> runningBuilds.put(build.getId(), build));
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            Build build = queue.getLedger().findChargedBuild(funded.build().id());
            if (build != null) {
                runningBuilds.put(build.getId(), build);
                lastGroupFundedAtMs = build.isGroup() ? queue.getTimeMs() : lastGroupFundedAtMs;
            }
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            Build build = runningBuilds.remove(finished.build().id());
            if (build != null && !build.hasJobs() && isPlacedAtRandom(build.getSpec())) {
                observeResult(build);
            }
        } else if (event instanceof QueueEvent.SessionClosed closed) {
            removeWorker(closed.session().workerName());
        } else if (event instanceof QueueEvent.ChangeResolved resolved) {
            List<RatedFailure> failures =
                    failuresByChange.remove(resolved.outcome().spec().id());
            if (failures != null
                    && resolved.outcome().verdict() instanceof Verdict.Failed failed
                    && failed.reason() == FailureReason.BUILD_FAILED) {
                longTermDefectCount +=
                        failures.stream().filter(failure -> failure.isSampled).count();
            }
            failingChanges.remove(resolved.outcome().spec().id());
        }
    }

    /** Returns an upper bound, over all targets, on the probability that the worker of {@code failure} would fail a valid change. */
    double getFailureRate(BuildFailure failure) {
        return failuresByChange.getOrDefault(failure.build().getSpec().head(), List.of()).stream()
                .filter(rated -> rated.build.equals(failure.getId()))
                .mapToDouble(rated -> rated.rate)
                .findFirst()
                .orElse(1);
    }

    /** Returns the same bound for a failure that occurs now. Its margin is about two standard deviations. */
    double estimateFailureRate() {
        if (failuresByWorker.size() < MIN_HEALTHY_WORKER_COUNT) {
            return 1;
        }
        double defectCount = samples.size() * longTermDefectCount / Math.max(1, longTermSampleCount);
        return Math.min(
                1,
                (Math.max(0, failedSampleCount - defectCount) + 2 * Math.sqrt(failedSampleCount) + 3) / samples.size());
    }

    /** Returns whether unusually many builds have failed on workers with one slot at some time since {@code failure} started. */
    boolean hasSurgeSince(BuildFailure failure) {
        return lastSurgeAtMs >= failure.getStartedAtMs();
    }

    /** Returns whether most builds run on workers that cannot pass another build meanwhile. */
    boolean hasMostlySingleSlots() {
        return 2 * singleSlotSampleCount > samples.size();
    }

    /** The name of a CI job does not identify a machine. */
    private boolean isPlacedAtRandom(BuildSpec build) {
        return !build.session().isJobSession() && queue.getRules().buildRules().spreadsBuilds(queue.getLedger());
    }

    private void observeResult(Build build) {
        BuildRecord record = build.getRecord();
        String workerName = record.spec().workerName();
        boolean isPass = record.result() == BuildResult.PASSED;
        boolean isFailure = BuildFailure.hasFailedCommand(build);
        WorkerSession session = queue.getLedger().findSession(record.spec().session());
        if (session == null || record.result() == BuildResult.LOST) {
            removeWorker(workerName);
            return;
        } else if (!isPass && !isFailure) {
            return;
        }
        List<RatedFailure> workerFailures = failuresByWorker.get(workerName);
        if (workerFailures != null && workerFailures.size() < MAX_FAILURES_SINCE_PASS) {
            boolean isSampled = !build.isGroup() && !includesFailingChange(build);
            if (isFailure) {
                addFailure(build, workerFailures, isSampled);
            }
            if (isSampled) {
                addSample(new Sample(queue.getTimeMs(), isFailure, session.slotCount() == 1));
            }
            updateRates();
        } else if (isFailure) {
            removeWorker(workerName);
        }
        if (isPass && queue.getRules().evidenceRules().provesWorker(build)) {
            failuresByWorker.put(workerName, new ArrayList<>(0));
        }
        if (isPass && !build.isCheck()) {
            failingChanges.remove(record.spec().head());
        } else if (hasPendingHead(build)) {
            failingChanges.put(record.spec().head(), build.getHead());
        }
    }

    private boolean hasPendingHead(Build build) {
        return !build.isCheck()
                && !build.isGroup()
                && queue.findUndecidedChange(build.getSpec().head()) != null;
    }

    private boolean includesFailingChange(Build build) {
        return !build.isCheck()
                && (failingChanges.size() > MAX_FAILING_CHANGES
                        || failingChanges.containsKey(build.getSpec().head())
                        || failingChanges.values().stream().anyMatch(build::includesDependency));
    }

    private void addFailure(Build build, List<RatedFailure> workerFailures, boolean isSampled) {
        RatedFailure failure = new RatedFailure(build.getId(), queue.getTimeMs(), isSampled);
        workerFailures.add(failure);
        if (hasPendingHead(build)) {
            recentFailures.addLast(failure);
            failuresByChange
                    .computeIfAbsent(build.getSpec().head(), unused -> new ArrayList<>())
                    .add(failure);
        }
    }

    private void addSample(Sample sample) {
        samples.addLast(sample);
        countSample(sample, 1);
        longTermSampleCount = LONG_TERM_DECAY * longTermSampleCount + 1;
        longTermDefectCount *= LONG_TERM_DECAY;
        longTermFailureCount = LONG_TERM_DECAY * longTermFailureCount + (sample.isFailure ? 1 : 0);
    }

    private void countSample(Sample sample, int count) {
        failedSampleCount += sample.isFailure ? count : 0;
        singleSlotSampleCount += sample.hasSingleSlot ? count : 0;
    }

    /** The first failures of newly broken workers precede the rise of the rate, so later results count for them too. */
    private void updateRates() {
        long minTimeMs = queue.getTimeMs() - passes.getMeanDurationMs();
        while (!samples.isEmpty() && (samples.size() > MAX_SAMPLES || samples.getFirst().timeMs < minTimeMs)) {
            countSample(samples.removeFirst(), -1);
        }
        while (!recentFailures.isEmpty()
                && (recentFailures.size() > MAX_SAMPLES || recentFailures.getFirst().timeMs < minTimeMs)) {
            recentFailures.removeFirst();
        }
        double expectedCount = samples.size() * longTermFailureCount / Math.max(1, longTermSampleCount);
        if (hasMostlySingleSlots()
                && lastGroupFundedAtMs < minTimeMs - passes.getMeanDurationMs()
                && failedSampleCount > expectedCount + SURGE_DEVIATIONS * Math.sqrt(expectedCount + 1)) {
            lastSurgeAtMs = queue.getTimeMs();
        }
        double rate = estimateFailureRate();
        recentFailures.forEach(failure -> failure.rate = Math.max(failure.rate, rate));
    }

    private void removeWorker(String workerName) {
        List<RatedFailure> failures = failuresByWorker.remove(workerName);
        if (failures != null) {
            failures.forEach(failure -> failure.rate = 1);
        }
    }
}

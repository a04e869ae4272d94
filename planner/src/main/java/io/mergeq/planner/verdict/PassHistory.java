package io.mergeq.planner.verdict;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When builds have passed, and how long they took. A sample stays for as long as a pending change is older, so evidence does not
 * expire while a change waits. After a restart only the replicated recent passes are known, and a verdict may take one more build.
 */
public final class PassHistory {
    private static final int DURATION_WINDOW_BUILDS = 16;
    private static final int SHORT_INTERVALS_PER_BUILD = 12;
    private static final int SAMPLES_PER_SHORT_INTERVAL = 4;
    private static final int SAMPLES_PER_CLEANUP = 1_024;
    private static final int MAX_SAMPLES = 65_536;

    private final QueueView queue;

    /** By required job, or empty for whole builds: the funding times of passes, each with the short interval when it passed. */
    private final Map<Optional<String>, NavigableMap<Long, Long>> samplesByJob = new HashMap<>();

    /** The number of unfinished builds by funding time. */
    private final NavigableMap<Long, Integer> unfinishedCounts = new TreeMap<>();

    private long meanDurationMs;
    private long addedSampleCount;

    PassHistory(QueueView queue) {
        this.queue = queue;
        queue.getAttribution().listRecentPasses().forEach(pass -> addPass(pass.fundedAtMs(), pass.durationMs()));
        queue.getLedger().getChargedBuilds().forEach(build -> countUnfinished(build.getSpec(), 1));
    }

    /** Returns the moving average of the durations of passed builds, or 0 before the first. Most intervals scale with it. */
    public long getMeanDurationMs() {
        return meanDurationMs;
    }

    /** Returns a time that is short compared with a build. */
    public long getShortIntervalMs() {
        return meanDurationMs / SHORT_INTERVALS_PER_BUILD;
    }

    /** Returns about when the most recently funded of the passed builds was funded, or {@link Long#MIN_VALUE}. */
    public long getLastFundedAtMs() {
        return getSamples(null).isEmpty() ? Long.MIN_VALUE : getSamples(null).lastKey();
    }

    void observeEvent(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            countUnfinished(funded.build(), 1);
        } else if (event instanceof QueueEvent.BuildFinished finished) {
            countUnfinished(finished.build(), -1);
            if (finished.report().result() == BuildResult.PASSED) {
                long fundedAtMs = finished.build().fundedAtMs();
                if (finished.build().skipsTargets()) {
                    addSample(null, fundedAtMs);
                } else {
                    addPass(fundedAtMs, queue.getTimeMs() - fundedAtMs);
                }
            }
        } else if (event instanceof QueueEvent.JobUpdated updated
                && updated.run().result() == BuildResult.PASSED) {
            addSample(updated.run().spec().job(), updated.run().spec().startedAtMs());
        } else if (event instanceof QueueEvent.JobsRequired) {
            samplesByJob.keySet().removeIf(Optional::isPresent);
        }
    }

    /**
     * Returns whether runs of {@code job}, or with null builds, have passed that were funded shortly before and shortly after {@code
     * timeMs}. With {@code isForecast}, unfinished builds count as passes.
     */
    boolean wasFarmWorkingAt(@Nullable String job, long timeMs, boolean isForecast) {
        long intervalMs = getShortIntervalMs();
        return (isNear(getSamples(job).floorEntry(timeMs), timeMs)
                        || (isForecast && hasKeyBetween(unfinishedCounts, timeMs - intervalMs, timeMs)))
                && (isNear(getSamples(job).ceilingEntry(timeMs), timeMs)
                        || (isForecast && hasKeyBetween(unfinishedCounts, timeMs, timeMs + intervalMs)));
    }

    /** Like {@link #wasFarmWorkingAt}, for one pass that was funded between the two times, which may be in either order. */
    boolean hasPassBetween(@Nullable String job, long timeMs, long otherTimeMs, boolean isForecast) {
        return hasKeyBetween(getSamples(job), timeMs, otherTimeMs)
                || (isForecast && hasKeyBetween(unfinishedCounts, timeMs, otherTimeMs));
    }

    private void countUnfinished(BuildSpec build, int change) {
        unfinishedCounts.merge(build.fundedAtMs(), change, (count, added) -> count + added == 0 ? null : count + added);
    }

    private void addPass(long fundedAtMs, long durationMs) {
        meanDurationMs += (durationMs - meanDurationMs) / (meanDurationMs == 0 ? 1 : DURATION_WINDOW_BUILDS);
        addSample(null, fundedAtMs);
    }

    private void addSample(@Nullable String job, long fundedAtMs) {
        NavigableMap<Long, Long> samples = getSamples(job);
        long spacingMs = getShortIntervalMs() / SAMPLES_PER_SHORT_INTERVAL;
        if (hasKeyBetween(samples, fundedAtMs - spacingMs, fundedAtMs + spacingMs)) {
            return;
        }
        samples.put(fundedAtMs, getShortIntervalMs());
        if (samples.size() > MAX_SAMPLES) {
            samples.pollFirstEntry();
        }
        if (++addedSampleCount % SAMPLES_PER_CLEANUP == 0) {
            removeObsoleteSamples();
        }
    }

    private void removeObsoleteSamples() {
        long oldestAtMs = queue.getPendingChanges().stream()
                .mapToLong(PendingChange::getAcceptedAtMs)
                .min()
                .orElse(queue.getTimeMs());
        for (NavigableMap<Long, Long> samples : samplesByJob.values()) {
            Long firstKeptMs = samples.floorKey(oldestAtMs);
            if (firstKeptMs != null) {
                samples.headMap(firstKeptMs).clear();
            }
        }
    }

    private NavigableMap<Long, Long> getSamples(@Nullable String job) {
        return samplesByJob.computeIfAbsent(Optional.ofNullable(job), unused -> new TreeMap<>());
    }

    private static boolean isNear(Map.@Nullable Entry<Long, Long> sample, long timeMs) {
        return sample != null && Math.abs(sample.getKey() - timeMs) <= sample.getValue();
    }

    private static boolean hasKeyBetween(NavigableMap<Long, ?> map, long timeMs, long otherTimeMs) {
        Long next = map.ceilingKey(Math.min(timeMs, otherTimeMs));
        return next != null && next <= Math.max(timeMs, otherTimeMs);
    }
}

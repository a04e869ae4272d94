package io.mergeq.core.legacy;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.state.AttributionState;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Maintains the mean duration of passed builds and a sample of their funding times, under rules versions 2 to 4. */
final class PassSamples {
    private static final int DURATION_WINDOW_BUILDS = 16;
    private static final int SHORT_INTERVALS_PER_BUILD = 12;
    private static final int SAMPLES_PER_SHORT_INTERVAL = 4;
    private static final int MAX_SAMPLES = 512;

    private PassSamples() {}

    static void recordPass(AttributionState attribution, BuildRecord pass) {
        long meanMs = attribution.meanPassDurationMs;
        attribution.meanPassDurationMs += (pass.getDurationMs() - meanMs) / (meanMs == 0 ? 1 : DURATION_WINDOW_BUILDS);
        addSample(attribution, attribution.passFundingTimesMs, pass.spec().fundedAtMs());
    }

    static void recordJobPass(AttributionState attribution, String job, long fundedAtMs) {
        addSample(
                attribution,
                attribution.passFundingTimesMsByJob.computeIfAbsent(job, unused -> new TreeSet<>()),
                fundedAtMs);
    }

    static long getShortIntervalMs(AttributionState attribution) {
        return attribution.meanPassDurationMs / SHORT_INTERVALS_PER_BUILD;
    }

    /** Returns whether runs of {@code job}, or with null builds, have passed that were funded shortly before and shortly after {@code timeMs}. */
    static boolean wasFarmWorkingAt(AttributionState attribution, @Nullable String job, long timeMs) {
        long intervalMs = getShortIntervalMs(attribution);
        return hasPassBetween(attribution, job, timeMs - intervalMs, timeMs)
                && hasPassBetween(attribution, job, timeMs, timeMs + intervalMs);
    }

    /** Returns whether a run of {@code job}, or with null a build, has passed that was funded between the two times, which may be in either order. */
    static boolean hasPassBetween(AttributionState attribution, @Nullable String job, long timeMs, long otherTimeMs) {
        NavigableSet<Long> timesMs =
                job == null ? attribution.passFundingTimesMs : attribution.passFundingTimesMsByJob.get(job);
        return timesMs != null && hasTimeBetween(timesMs, Math.min(timeMs, otherTimeMs), Math.max(timeMs, otherTimeMs));
    }

    private static void addSample(AttributionState attribution, NavigableSet<Long> timesMs, long timeMs) {
        long spacingMs = getShortIntervalMs(attribution) / SAMPLES_PER_SHORT_INTERVAL;
        if (!hasTimeBetween(timesMs, timeMs - spacingMs, timeMs + spacingMs)) {
            timesMs.add(timeMs);
        }
        if (timesMs.size() > MAX_SAMPLES) {
            timesMs.pollFirst();
        }
    }

    private static boolean hasTimeBetween(NavigableSet<Long> timesMs, long firstMs, long lastMs) {
        return !timesMs.subSet(firstMs, true, lastMs, true).isEmpty();
    }
}

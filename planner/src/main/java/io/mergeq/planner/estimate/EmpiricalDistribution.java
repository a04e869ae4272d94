package io.mergeq.planner.estimate;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** A distribution of build durations that is given by observations. */
final class EmpiricalDistribution {
    /** A duration that has exceeded every observation continues for up to this fraction of its length. */
    private static final double MAX_OVERRUN_FRACTION = 0.5;

    private final long[] sortedValuesMs;

    EmpiricalDistribution(List<OutcomeSample> samples) {
        sortedValuesMs = samples.stream()
                .flatMap(sample -> Stream.ofNullable(sample.durationMs()))
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }

    int getCount() {
        return sortedValuesMs.length;
    }

    /** Returns the median, or 0 without observations. */
    long getMedianMs() {
        return getCount() == 0 ? 0 : sortedValuesMs[getCount() / 2];
    }

    /** Samples a duration, given that it is at least {@code minimumMs}. */
    long sampleValueMs(long minimumMs, SplittableRandom random) {
        int index = Arrays.binarySearch(sortedValuesMs, minimumMs - 1);
        int firstIndex = index < 0 ? -index - 1 : index + 1;
        return firstIndex < getCount()
                ? Math.max(minimumMs, sortedValuesMs[random.nextInt(firstIndex, getCount())])
                : Math.round(minimumMs * (1 + random.nextDouble(MAX_OVERRUN_FRACTION)));
    }
}

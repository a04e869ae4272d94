package io.mergeq.planner.estimate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The distributions that the estimator learns from recent outcomes. It is immutable. */
public final class TimingModel {
    /** The number of latest outcomes that a model uses. */
    public static final int SAMPLE_COUNT = 2_000;

    private static final int MIN_SIZE_CLASS_SAMPLES = 20;

    final EmpiricalDistribution durations;
    final double flakeProbability;
    private final Map<Integer, EmpiricalDistribution> durationsBySizeClass = new HashMap<>();

    /** Learns from {@code recentSamples}, which are ordered oldest first. */
    public TimingModel(List<OutcomeSample> recentSamples) {
        List<OutcomeSample> samples =
                recentSamples.subList(Math.max(0, recentSamples.size() - SAMPLE_COUNT), recentSamples.size());
        durations = new EmpiricalDistribution(samples);
        double flakeCount = samples.stream().mapToInt(OutcomeSample::flakeCount).sum();
        flakeProbability = flakeCount
                / (1
                        + flakeCount
                        + samples.stream().filter(OutcomeSample::landed).count());
        samples.stream()
                .collect(Collectors.groupingBy(sample -> getSizeClass(sample.targetCount())))
                .forEach((sizeClass, members) ->
                        durationsBySizeClass.put(sizeClass, new EmpiricalDistribution(members)));
    }

    /** Returns the build durations of changes with about {@code targetCount} targets. */
    EmpiricalDistribution getDurations(int targetCount) {
        EmpiricalDistribution similar = durationsBySizeClass.get(getSizeClass(targetCount));
        return similar != null && similar.getCount() >= MIN_SIZE_CLASS_SAMPLES ? similar : durations;
    }

    private static int getSizeClass(int targetCount) {
        return Integer.highestOneBit(targetCount);
    }
}

package io.mergeq.planner.estimate;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The distributions that the estimator learns from recent outcomes. It is immutable. */
public final class TimingModel {
    /** The number of latest outcomes that a model uses. */
    public static final int SAMPLE_COUNT = 2_000;

    /** Funding delays follow the current load, so they come from fewer outcomes. */
    private static final int FUNDING_SAMPLE_COUNT = 200;

    private static final int MIN_SIZE_CLASS_SAMPLES = 20;

    final EmpiricalDistribution durations;
    final EmpiricalDistribution fundingDelays;
    final EmpiricalDistribution confirmationDelays;
    final double flakeProbability;
    private final Map<Integer, EmpiricalDistribution> durationsBySizeClass = new HashMap<>();

    /** Learns from {@code recentSamples}, which are ordered oldest first. */
    public TimingModel(List<OutcomeSample> recentSamples) {
        List<OutcomeSample> samples = getLatestSamples(recentSamples, SAMPLE_COUNT);
        durations = new EmpiricalDistribution(samples, OutcomeSample::durationMs);
        fundingDelays = new EmpiricalDistribution(
                getLatestSamples(samples, FUNDING_SAMPLE_COUNT), OutcomeSample::fundingDelayMs);
        confirmationDelays = new EmpiricalDistribution(samples, OutcomeSample::confirmationDelayMs);
        double flakeCount = samples.stream().mapToInt(OutcomeSample::flakeCount).sum();
        flakeProbability = flakeCount
                / (1
                        + flakeCount
                        + samples.stream().filter(OutcomeSample::landed).count());
        samples.stream()
                .collect(Collectors.groupingBy(sample -> getSizeClass(sample.targetCount())))
                .forEach((sizeClass, members) -> durationsBySizeClass.put(
                        sizeClass, new EmpiricalDistribution(members, OutcomeSample::durationMs)));
    }

    /** Returns the build durations of changes with about {@code targetCount} targets. */
    EmpiricalDistribution getDurations(int targetCount) {
        EmpiricalDistribution similar = durationsBySizeClass.get(getSizeClass(targetCount));
        return similar != null && similar.getCount() >= MIN_SIZE_CLASS_SAMPLES ? similar : durations;
    }

    private static int getSizeClass(int targetCount) {
        return Integer.highestOneBit(targetCount);
    }

    private static List<OutcomeSample> getLatestSamples(List<OutcomeSample> samples, int count) {
        return samples.subList(Math.max(0, samples.size() - count), samples.size());
    }
}

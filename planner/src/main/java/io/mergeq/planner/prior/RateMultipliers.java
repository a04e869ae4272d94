package io.mergeq.planner.prior;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Learns how much each key (an author or a target) multiplies a base rate.
 *
 * <p>A multiplier is {@code (strength + observed) / (strength + expected)}, from event counts that decay. Whether keys
 * differ at all, and whether they differ for good or in short waves, depends on the repository. So several pairs of
 * strength and half-life predict every sample, and the pair with the least recent log loss is the one in use.
 */
final class RateMultipliers {
    private static final double[] HALF_LIVES = {20_000, 300};
    private static final double[] STRENGTHS = {1e6, 3, 0.5, 0.08};
    private static final int ESTIMATOR_COUNT = HALF_LIVES.length * STRENGTHS.length;
    private static final double LOSS_DECAY = 1 - 1 / 4000.0;
    private static final int MAX_KEY_COUNT = 100_000;

    /** In order of last update. */
    private final Map<String, Counts> countsByKey = new LinkedHashMap<>();

    private final double[] losses = new double[ESTIMATOR_COUNT];
    private int bestEstimator;
    private long sampleCount;

    double getMultiplier(String key) {
        Counts counts = bestEstimator == 0 ? null : countsByKey.get(key);
        return counts == null ? 1 : counts.getMultiplier(bestEstimator, sampleCount);
    }

    double getMeanMultiplier(List<String> keys) {
        double sum = 0;
        for (String key : keys) {
            sum += getMultiplier(key);
        }
        return sum / keys.size();
    }

    /**
     * Adds a sample whose probability was {@code baseRate} times the mean multiplier of {@code keys}.
     *
     * @param causeKeys the elements of {@code keys} of which one caused the event; empty if there was no event
     */
    void addSample(List<String> keys, double baseRate, List<String> causeKeys) {
        sampleCount++;
        double[] probabilities = new double[ESTIMATOR_COUNT];
        double ratePerKey = baseRate / keys.size();
        for (String key : keys) {
            Counts counts = touchCounts(key);
            for (int estimator = 0; estimator < ESTIMATOR_COUNT; estimator++) {
                probabilities[estimator] += ratePerKey * counts.getMultiplier(estimator, sampleCount);
            }
            counts.addCounts(0, ratePerKey);
        }
        double[] shares = causeKeys.stream().mapToDouble(this::getMultiplier).toArray();
        double totalShare = Arrays.stream(shares).sum();
        for (int index = 0; index < shares.length; index++) {
            touchCounts(causeKeys.get(index)).addCounts(shares[index] / totalShare, 0);
        }
        scoreEstimators(probabilities, !causeKeys.isEmpty());
    }

    private void scoreEstimators(double[] probabilities, boolean positive) {
        bestEstimator = 0;
        for (int estimator = 0; estimator < ESTIMATOR_COUNT; estimator++) {
            double probability = Math.min(0.95, probabilities[estimator]);
            losses[estimator] = losses[estimator] * LOSS_DECAY - Math.log(positive ? probability : 1 - probability);
            if (losses[estimator] < losses[bestEstimator]) {
                bestEstimator = estimator;
            }
        }
    }

    private Counts touchCounts(String key) {
        Counts counts = Objects.requireNonNullElseGet(countsByKey.remove(key), Counts::new);
        countsByKey.put(key, counts);
        if (countsByKey.size() > MAX_KEY_COUNT) {
            countsByKey.remove(countsByKey.keySet().iterator().next());
        }
        counts.decayUntil(sampleCount);
        return counts;
    }

    private static final class Counts {
        private final double[] observed = new double[HALF_LIVES.length];
        private final double[] expected = new double[HALF_LIVES.length];
        private long updatedAtSample;

        double getMultiplier(int estimator, long sampleIndex) {
            int halfLifeIndex = estimator / STRENGTHS.length;
            double strength = STRENGTHS[estimator % STRENGTHS.length];
            double decay = getDecay(halfLifeIndex, sampleIndex);
            return (strength + decay * observed[halfLifeIndex]) / (strength + decay * expected[halfLifeIndex]);
        }

        void addCounts(double observedCount, double expectedCount) {
            for (int index = 0; index < HALF_LIVES.length; index++) {
                observed[index] += observedCount;
                expected[index] += expectedCount;
            }
        }

        void decayUntil(long sampleIndex) {
            for (int index = 0; index < HALF_LIVES.length; index++) {
                double decay = getDecay(index, sampleIndex);
                observed[index] *= decay;
                expected[index] *= decay;
            }
            updatedAtSample = sampleIndex;
        }

        private double getDecay(int halfLifeIndex, long sampleIndex) {
            long age = sampleIndex - updatedAtSample;
            return age == 0 ? 1 : Math.exp(-Math.log(2) * age / HALF_LIVES[halfLifeIndex]);
        }
    }
}

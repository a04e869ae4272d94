package io.mergeq.planner.prior;

import java.util.Arrays;

/** Learns whether the probability that two changes conflict depends on the time between their submissions. */
public final class ConflictGaps {
    public static final int BIN_COUNT = 5;

    /** In mean build durations. The last bin has no upper bound. */
    private static final double BIN_WIDTH = 0.4;

    /** A bin's factor stays near 1 until about this many conflicts were expected in it. */
    private static final double PRIOR_COUNT = 1;

    /** Each conflict discounts the earlier ones by this factor. */
    private static final double DECAY = 0.995;

    private static final double MIN_FACTOR = 0.1;

    private final double[] observedCounts = new double[BIN_COUNT];
    private final double[] expectedCounts = new double[BIN_COUNT];

    /** The relative probabilities of a conflict, by bin, as of one moment. */
    public static final class Factors {
        public static final Factors UNIFORM = new ConflictGaps().getFactors(1);

        private final double binsPerMs;
        private final double[] values;

        private Factors(double binsPerMs, double[] values) {
            this.binsPerMs = binsPerMs;
            this.values = values;
        }

        public int findBin(long gapMs) {
            return Math.min(BIN_COUNT - 1, (int) ((double) Math.abs(gapMs) * binsPerMs));
        }

        public double getFactor(long gapMs) {
            return values[findBin(gapMs)];
        }
    }

    public Factors getFactors(double meanDurationMs) {
        double[] values = new double[BIN_COUNT];
        Arrays.setAll(
                values,
                bin -> Math.max(MIN_FACTOR, (observedCounts[bin] + PRIOR_COUNT) / (expectedCounts[bin] + PRIOR_COUNT)));
        return new Factors(1 / (BIN_WIDTH * meanDurationMs), values);
    }

    /**
     * Takes one step of expectation maximization for a change that was given {@code factors}.
     *
     * @param priorWeights the weights of its possible partners, by bin
     * @param probabilities the posterior probability of a conflict with a partner, by bin
     */
    public void learnConflict(Factors factors, double[] priorWeights, double[] probabilities) {
        double totalWeight = Arrays.stream(priorWeights).sum();
        double probability = Arrays.stream(probabilities).sum();
        double decay = Math.pow(DECAY, probability);
        for (int bin = 0; bin < BIN_COUNT && totalWeight > 0; bin++) {
            observedCounts[bin] = decay * observedCounts[bin] + probabilities[bin];
            expectedCounts[bin] =
                    decay * expectedCounts[bin] + probability * priorWeights[bin] / factors.values[bin] / totalWeight;
        }
    }
}

package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the posterior of one {@link FailureGroup} by Gibbs sampling, in time linear in the number of causes.
 *
 * <p>The state is a set of real causes; each failure that none of them explains is a flake. A step takes one failure,
 * removes a real cause that explains it, and draws a replacement, or none, from all causes that would explain it. The
 * marginal probabilities are means of the probabilities of these draws, not of their results, so they are accurate far
 * below the reciprocal of the sample count.
 *
 * <p>The failures of one target may also mean that it has become flaky. The samples are divided among a few flake rates
 * in proportion to their posterior probabilities, which sequential importance sampling estimates.
 */
final class GroupSampler {
    static final int SAMPLE_COUNT = Long.SIZE;

    private static final int MAX_STEPS_PER_SAMPLE = 3;
    private static final double[] EXCESS_FLAKE_RATES = {0, 0.1, 0.3};

    /** Multiples of this number are evenly spread modulo 1, which gives less variance than random numbers. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    /** The fixed seed makes equal evidence give equal beliefs. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final FailureGroup group;
    private final Cause[] causes;
    private final List<Cause> realCauses = new ArrayList<>();
    private final double[] weights;

    // By failure.
    private final double[] inverseFlakeProbabilities;
    private final double[] quantiles;
    private final int[] stepCounts;

    private double meanExcessFlakeRate;
    private long workCount;

    /** Samples the posterior, and stores it in the suspicions of {@code causes}. */
    GroupSampler(FailureGroup group, List<Cause> causes, double flakyTargetShare) {
        int failureCount = group.failures.size();
        this.group = group;
        causes.forEach(cause -> cause.suspicion.explainableFailures |= cause.failureMask);
        this.causes = causes.toArray(new Cause[0]);
        this.weights = new double[causes.size()];
        this.inverseFlakeProbabilities = new double[failureCount];
        this.quantiles = new double[failureCount];
        this.stepCounts = new int[failureCount];
        Arrays.setAll(quantiles, unused -> random.nextDouble());
        drawSamples(estimateRatePosterior(flakyTargetShare));
        computeMarginals();
    }

    double getMeanExcessFlakeRate() {
        return meanExcessFlakeRate;
    }

    long getWorkCount() {
        return workCount;
    }

    /** Returns the cumulative posterior weights of {@link #EXCESS_FLAKE_RATES}, or of only the first. */
    private double[] estimateRatePosterior(double flakyTargetShare) {
        if (group.target == null || group.failures.size() < 2) {
            return new double[] {1};
        }
        // A target does not become very flaky for the builds of only one change.
        double[] cumulativeWeights = new double[group.hasSeveralHeads() ? EXCESS_FLAKE_RATES.length : 2];
        int passCount = group.countConcurrentPasses();
        double share = group.getMeanFlakeProbability();
        cumulativeWeights[0] = initializeState(0);
        for (int index = 1; index < cumulativeWeights.length; index++) {
            double rate = EXCESS_FLAKE_RATES[index];
            share *= flakyTargetShare;
            cumulativeWeights[index] =
                    cumulativeWeights[index - 1] + share / rate * Math.pow(1 - rate, passCount) * initializeState(rate);
        }
        return cumulativeWeights;
    }

    private void drawSamples(double[] cumulativeWeights) {
        int failureCount = stepCounts.length;
        int sample = 0;
        int step = 0;
        for (int index = 0; index < cumulativeWeights.length; index++) {
            long endSample = Math.round(
                    cumulativeWeights[index] / cumulativeWeights[cumulativeWeights.length - 1] * SAMPLE_COUNT);
            if (sample < endSample) {
                meanExcessFlakeRate += EXCESS_FLAKE_RATES[index] * (endSample - sample) / SAMPLE_COUNT;
                initializeState(EXCESS_FLAKE_RATES[index]);
            }
            for (; sample < endSample; sample++) {
                for (int count = Math.min(MAX_STEPS_PER_SAMPLE, failureCount); count > 0; count--) {
                    resampleFailure(step++ % failureCount);
                }
                for (Cause cause : realCauses) {
                    cause.suspicion.samples |= random.nextDouble() < cause.getHarmProbability() ? 1L << sample : 0;
                }
            }
        }
    }

    /** Draws a state for the given flake rate, and returns an estimate of the probability of the failures. */
    private double initializeState(double excessFlakeRate) {
        while (!realCauses.isEmpty()) {
            setReal(realCauses.get(0), false);
        }
        double likelihood = 1;
        for (int index = 0; index < stepCounts.length; index++) {
            double probability = Math.min(1, group.failures.get(index).flakeProbability() + excessFlakeRate);
            inverseFlakeProbabilities[index] = 1 / probability;
            likelihood *= probability;
        }
        for (int index = 0; index < stepCounts.length; index++) {
            if (chooseRealCause(index) == null) {
                double totalWeight = computeWeights(index);
                drawCause(index, totalWeight);
                likelihood *= totalWeight;
            }
        }
        return likelihood;
    }

    private void resampleFailure(int failureIndex) {
        Cause removed = chooseRealCause(failureIndex);
        if (removed != null) {
            setReal(removed, false);
        }
        double totalWeight = computeWeights(failureIndex);
        stepCounts[failureIndex]++;
        for (Cause cause : realCauses) {
            if ((cause.suspicion.explainableFailures >>> failureIndex & 1) != 0) {
                cause.probabilitySum += 1.0 / cause.suspicion.realCauseCount;
            }
        }
        double inverseTotal = 1 / totalWeight;
        for (int index = 0; index < causes.length; index++) {
            if (weights[index] > 0 && causes[index].suspicion.realCauseCount == 0) {
                causes[index].probabilitySum += weights[index] * inverseTotal;
            }
        }
        drawCause(failureIndex, totalWeight);
    }

    /** Returns a random one of the real causes that explain the failure, or null. */
    private @Nullable Cause chooseRealCause(int failureIndex) {
        Cause chosen = null;
        int count = 0;
        for (Cause cause : realCauses) {
            if ((cause.failureMask >>> failureIndex & 1) != 0 && (count++ == 0 || random.nextInt(count) == 0)) {
                chosen = cause;
            }
        }
        return chosen;
    }

    /** Weighs each cause that would explain the failure against adding none, and returns the total, that included. */
    private double computeWeights(int failureIndex) {
        long explained = 0;
        long intermittentlyExplained = 0;
        for (Cause cause : realCauses) {
            explained |= cause.failureMask;
            intermittentlyExplained |= cause.kind == Cause.Kind.INTERMITTENT ? cause.failureMask : 0;
        }
        double totalWeight = 1;
        long previousMask = 0;
        double gain = 1;
        for (int index = 0; index < causes.length; index++) {
            Cause cause = causes[index];
            weights[index] = 0;
            if ((cause.failureMask >>> failureIndex & 1) != 0 && !cause.real) {
                long mask = cause.failureMask & ~explained;
                gain = mask == previousMask ? gain : computeGain(mask);
                previousMask = mask;
                // Each failure that only an intermittent defect explains halves the likelihood.
                int exponent = cause.kind == Cause.Kind.INTERMITTENT
                        ? -Long.bitCount(mask)
                        : Long.bitCount(cause.failureMask & intermittentlyExplained);
                weights[index] =
                        cause.odds * cause.suspicion.priorFactor * (exponent == 0 ? gain : Math.scalb(gain, exponent));
                totalWeight += weights[index];
            }
        }
        workCount += causes.length;
        return totalWeight;
    }

    /** Returns the factor by which the likelihood rises if the failures in {@code mask} are no flakes. */
    private double computeGain(long mask) {
        double gain = 1;
        for (long remaining = mask; remaining != 0; remaining &= remaining - 1) {
            gain *= inverseFlakeProbabilities[Long.numberOfTrailingZeros(remaining)];
        }
        return gain;
    }

    private void drawCause(int failureIndex, double totalWeight) {
        quantiles[failureIndex] += GOLDEN_RATIO;
        quantiles[failureIndex] -= (int) quantiles[failureIndex];
        double remaining = quantiles[failureIndex] * totalWeight;
        for (int index = 0; index < causes.length; index++) {
            remaining -= weights[index];
            if (remaining < 0) {
                setReal(causes[index], true);
                return;
            }
        }
    }

    private void setReal(Cause cause, boolean real) {
        cause.real = real;
        cause.suspicion.realCauseCount += real ? 1 : -1;
        if (real) {
            realCauses.add(cause);
        } else {
            realCauses.remove(cause);
        }
    }

    private void computeMarginals() {
        for (Cause cause : causes) {
            Suspicion suspicion = cause.suspicion;
            double probability = cause.probabilitySum / countSteps(suspicion.explainableFailures);
            double blame = probability * cause.getHarmProbability();
            suspicion.blame = Math.min(1, suspicion.blame + blame);
            suspicion.involvement += probability;
            suspicion.conflictBlame += cause.kind == Cause.Kind.CONFLICT ? blame : 0;
            suspicion.intermittentBlame += cause.kind == Cause.Kind.INTERMITTENT ? blame : 0;
            if (probability > suspicion.bestCauseWeight) {
                suspicion.bestCauseWeight = probability;
                suspicion.explainedFailures = cause.failureMask;
            }
        }
    }

    private int countSteps(long failureMask) {
        int count = 0;
        for (long remaining = failureMask; remaining != 0; remaining &= remaining - 1) {
            count += stepCounts[Long.numberOfTrailingZeros(remaining)];
        }
        return count;
    }
}

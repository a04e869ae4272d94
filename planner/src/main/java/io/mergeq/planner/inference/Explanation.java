package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One state of the {@link GroupSampler}: a set of real causes. Each failure that none of them explains is a flake.
 *
 * <p>A Gibbs step takes one failure, removes a real cause that explains it, and draws a replacement, or none, from all
 * causes that would explain it.
 */
final class Explanation {
    /** Multiples of this number are evenly spread modulo 1, which gives less variance than random numbers. */
    private static final double GOLDEN_RATIO = 0.6180339887498949;

    /** How an initial state is drawn. Gibbs steps seldom replace one cause by two, so each may end in another mode. */
    enum Start {
        /** Prefers the causes that explain most failures. */
        FEW_CAUSES,
        /** The same, without intermittent defects, which can explain nearly anything. */
        NO_INTERMITTENT_CAUSES,
        /** Considers one failure at a time. */
        LIKELY_CAUSES
    }

    final List<Cause> realCauses = new ArrayList<>();
    final double excessFlakeRate;

    /** After {@link #removeAndWeighCauses}, the weight of each cause, relative to adding none. */
    final double[] weights;

    private final Cause[] causes;
    private final SplittableRandom random;

    // By failure.
    private final double[] inverseFlakeProbabilities;
    private final double[] quantiles;

    private long explainedMask;
    private long certainlyExplainedMask;
    private long workCount;

    Explanation(FailureGroup group, Cause[] causes, double excessFlakeRate, Start start, SplittableRandom random) {
        int failureCount = group.failures.size();
        this.causes = causes;
        this.excessFlakeRate = excessFlakeRate;
        this.random = random;
        this.weights = new double[causes.length];
        this.inverseFlakeProbabilities = new double[failureCount];
        this.quantiles = new double[failureCount];
        for (int index = 0; index < failureCount; index++) {
            inverseFlakeProbabilities[index] =
                    1 / Math.min(1, group.failures.get(index).flakeProbability() + excessFlakeRate);
            quantiles[index] = random.nextDouble();
        }
        for (int index = 0; index < failureCount; index++) {
            if (!isExplained(index)) {
                drawCause(index, weighCauses(index, start));
            }
        }
    }

    /** Takes Gibbs steps, and returns an estimate of the logarithm of the total probability of the states nearby. */
    double estimateLogMass() {
        resampleEveryCause();
        double logMass = resampleEveryCause();
        for (Cause cause : realCauses) {
            logMass += Math.log(cause.odds * cause.suspicion.priorFactor);
        }
        long unexplained = ~explainedMask & (-1L >>> (Long.SIZE - quantiles.length));
        return logMass
                - Math.log(computeGain(unexplained))
                - Math.log(2) * Long.bitCount(explainedMask & ~certainlyExplainedMask);
    }

    /** Does the first half of a Gibbs step, and returns the total of the {@link #weights} and that of adding none. */
    double removeAndWeighCauses(int failureIndex) {
        int removedIndex = -1;
        int count = 0;
        for (int index = 0; index < realCauses.size(); index++) {
            if (realCauses.get(index).explainsFailure(failureIndex) && (count++ == 0 || random.nextInt(count) == 0)) {
                removedIndex = index;
            }
        }
        if (removedIndex >= 0) {
            realCauses.remove(removedIndex);
            updateMasks();
        }
        return weighCauses(failureIndex, Start.FEW_CAUSES);
    }

    /** Does the second half of a Gibbs step, and returns the weight of what it drew. */
    double drawCause(int failureIndex, double totalWeight) {
        quantiles[failureIndex] += GOLDEN_RATIO;
        quantiles[failureIndex] -= (int) quantiles[failureIndex];
        double remaining = quantiles[failureIndex] * totalWeight;
        for (int index = 0; index < causes.length; index++) {
            remaining -= weights[index];
            if (remaining < 0) {
                realCauses.add(causes[index]);
                updateMasks();
                return weights[index];
            }
        }
        return 1;
    }

    long getWorkCount() {
        return workCount;
    }

    /** Takes about one step per real cause and flake, and returns the negated log probability of their results. */
    private double resampleEveryCause() {
        double surprise = 0;
        long visited = 0;
        for (int index = 0; index < quantiles.length; index++) {
            if ((visited >>> index & 1) == 0) {
                double totalWeight = removeAndWeighCauses(index);
                surprise += Math.log(totalWeight / drawCause(index, totalWeight));
                removeRedundantCauses();
                for (Cause cause : realCauses) {
                    visited |= cause.explainsFailure(index) ? cause.failureMask : 0;
                }
            }
        }
        return surprise;
    }

    private void removeRedundantCauses() {
        for (int index = realCauses.size() - 1; index >= 0; index--) {
            long others = 0;
            for (int other = 0; other < realCauses.size(); other++) {
                others |= other == index ? 0 : realCauses.get(other).failureMask;
            }
            if (others == explainedMask) {
                realCauses.remove(index);
            }
        }
        updateMasks();
    }

    private double weighCauses(int failureIndex, Start start) {
        long consideredMask = start == Start.LIKELY_CAUSES ? 1L << failureIndex : ~explainedMask;
        long uncertainMask = explainedMask & ~certainlyExplainedMask;
        double totalWeight = 1;
        long previousMask = 0;
        double gain = 1;
        for (int index = 0; index < causes.length; index++) {
            Cause cause = causes[index];
            boolean isIntermittent = cause.kind == Cause.Kind.INTERMITTENT;
            weights[index] = 0;
            if (cause.explainsFailure(failureIndex) && (start == Start.FEW_CAUSES || !isIntermittent)) {
                long mask = cause.failureMask & consideredMask;
                gain = mask == previousMask ? gain : computeGain(mask);
                previousMask = mask;
                // Each failure that only an intermittent defect explains halves the likelihood.
                int exponent = isIntermittent ? -Long.bitCount(mask) : Long.bitCount(cause.failureMask & uncertainMask);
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

    private boolean isExplained(int failureIndex) {
        return (explainedMask >>> failureIndex & 1) != 0;
    }

    private void updateMasks() {
        explainedMask = 0;
        certainlyExplainedMask = 0;
        for (Cause cause : realCauses) {
            explainedMask |= cause.failureMask;
            certainlyExplainedMask |= cause.kind == Cause.Kind.INTERMITTENT ? 0 : cause.failureMask;
        }
    }
}

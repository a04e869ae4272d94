package io.mergeq.planner.inference;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Estimates the posterior of one {@link FailureGroup} by Gibbs sampling, in time linear in the number of causes.
 *
 * <p>Several chains start from different {@link Explanation}s, some of which assume that the target has become flaky.
 * The samples are divided among the chains in proportion to the probability of their modes. The marginal probabilities
 * are means of the probabilities of the draws, not of their results, so they are accurate far below the reciprocal of
 * the sample count.
 */
final class GroupSampler {
    static final int SAMPLE_COUNT = Long.SIZE;

    private static final int MAX_STEPS_PER_SAMPLE = 2;
    private static final double MODERATE_FLAKE_RATE = 0.1;
    private static final double HIGH_FLAKE_RATE = 0.3;

    private final Cause[] causes;

    /** The fixed seed makes equal evidence give equal beliefs. */
    private final SplittableRandom random = new SplittableRandom(0);

    private final List<Explanation> chains = new ArrayList<>();

    /** By failure. */
    private final int[] stepCounts;

    private double meanExcessFlakeRate;

    /** Samples the posterior, and stores it in the suspicions of {@code causes}. */
    GroupSampler(FailureGroup group, List<Cause> causes, double flakyTargetShare) {
        causes.forEach(cause -> cause.suspicion.explainableFailures |= cause.failureMask);
        this.causes = causes.toArray(new Cause[0]);
        this.stepCounts = new int[group.failures.size()];
        drawSamples(startChains(group, flakyTargetShare));
        computeMarginals();
    }

    double getMeanExcessFlakeRate() {
        return meanExcessFlakeRate;
    }

    long getWorkCount() {
        return chains.stream().mapToLong(Explanation::getWorkCount).sum();
    }

    /** Creates the {@link #chains}, and returns the logarithms of their weights. */
    private double[] startChains(FailureGroup group, double flakyTargetShare) {
        DoubleArrayList logWeights = new DoubleArrayList();
        logWeights.add(startChain(group, 0, Explanation.Start.FEW_CAUSES));
        if (stepCounts.length > 1) {
            logWeights.add(startChain(group, 0, Explanation.Start.NO_INTERMITTENT_CAUSES));
            logWeights.add(startChain(group, 0, Explanation.Start.LIKELY_CAUSES));
        }
        if (stepCounts.length > 1 && group.target != null) {
            // The share of all flakes that flaky targets cause gives their prior, which competes with three chains.
            double flakes = chains.size() * flakyTargetShare * group.getMeanFlakeProbability();
            double recentRate = group.target.getExcessFlakeRate();
            // A target does not become very flaky for the builds of only one change.
            for (double rate : group.hasSeveralHeads()
                    ? List.of(MODERATE_FLAKE_RATE, HIGH_FLAKE_RATE)
                    : List.of(MODERATE_FLAKE_RATE)) {
                logWeights.add(startChain(group, rate, Explanation.Start.NO_INTERMITTENT_CAUSES)
                        + Math.log(flakes / rate + (group.isOverflow ? recentRate : 0))
                        + group.countConcurrentPasses() * Math.log(1 - rate));
                flakes *= flakyTargetShare;
            }
        }
        return logWeights.toDoubleArray();
    }

    private double startChain(FailureGroup group, double excessFlakeRate, Explanation.Start start) {
        Explanation chain = new Explanation(group, causes, excessFlakeRate, start, random);
        chains.add(chain);
        return chain.estimateLogMass();
    }

    private void drawSamples(double[] logWeights) {
        double maxLogWeight = Arrays.stream(logWeights).max().orElseThrow();
        double[] cumulativeWeights = new double[logWeights.length];
        double totalWeight = 0;
        for (int index = 0; index < logWeights.length; index++) {
            totalWeight += Math.exp(logWeights[index] - maxLogWeight);
            cumulativeWeights[index] = totalWeight;
        }
        int chainIndex = 0;
        int step = 0;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            while (cumulativeWeights[chainIndex] < (sample + 0.5) / SAMPLE_COUNT * totalWeight) {
                chainIndex++;
            }
            Explanation chain = chains.get(chainIndex);
            for (int count = Math.min(MAX_STEPS_PER_SAMPLE, stepCounts.length); count > 0; count--) {
                takeStep(chain, step++ % stepCounts.length);
            }
            meanExcessFlakeRate += chain.excessFlakeRate / SAMPLE_COUNT;
            for (Cause cause : chain.realCauses) {
                cause.suspicion.samples |= random.nextDouble() < cause.getHarmProbability() ? 1L << sample : 0;
            }
        }
    }

    /** Takes a Gibbs step, and adds to each change that could explain the failure the probability that it is a cause. */
    private void takeStep(Explanation chain, int failureIndex) {
        double totalWeight = chain.removeAndWeighCauses(failureIndex);
        stepCounts[failureIndex]++;
        for (Cause cause : chain.realCauses) {
            Cause other = cause.suspicion.realCause;
            if (other == null || cause.getHarmProbability() > other.getHarmProbability()) {
                cause.suspicion.realCause = cause;
            }
        }
        double inverseTotal = 1 / totalWeight;
        for (int index = 0; index < causes.length; index++) {
            if (chain.weights[index] > 0) {
                causes[index].addProbability(chain.weights[index] * inverseTotal);
            }
        }
        for (Cause cause : chain.realCauses) {
            if (cause.suspicion.realCause == cause) {
                cause.probabilitySum += cause.suspicion.explainableFailures >>> failureIndex & 1;
                cause.suspicion.realCause = null;
            }
        }
        chain.drawCause(failureIndex, totalWeight);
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
            if (probability > suspicion.likeliestCauseProbability) {
                suspicion.likeliestCauseProbability = probability;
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

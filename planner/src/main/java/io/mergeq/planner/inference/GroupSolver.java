package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Computes the posterior of one {@link FailureGroup}: one {@link ExplanationLattice} for each flake rate that its target may have,
 * weighted by the probability of that rate.
 */
final class GroupSolver {
    /** A flake rate is skipped if the lower bound on the cost of its explanations exceeds the best result by this much. */
    private static final double MAX_EXCESS_COST = 9;

    /** A hypothesis that the target fails {@code excessRate} of all builds beyond its usual flakes. */
    record FlakeRate(double excessRate, double logPriorOdds) {
        static final FlakeRate USUAL = new FlakeRate(0, 0);
    }

    private record Solution(FlakeRate rate, ExplanationLattice lattice, double logWeight) {}

    private final List<Suspicion> suspicions;
    private final double[] flakeProbabilities;
    private final List<Cause> causes = new ArrayList<>();
    private long workCount;

    /** {@code suspicions} are in queue order, and {@code flakeProbabilities} by failure. */
    GroupSolver(List<Suspicion> suspicions, double[] flakeProbabilities) {
        this.suspicions = suspicions;
        this.flakeProbabilities = flakeProbabilities;
        suspicions.forEach(suspicion -> causes.addAll(suspicion.causes));
    }

    /** Stores the posterior in the suspicions, and returns the expected excess flake rate. */
    double solveGroup(List<FlakeRate> rates) {
        List<Solution> solutions = new ArrayList<>();
        double maxLogWeight = Double.NEGATIVE_INFINITY;
        for (FlakeRate rate : rates) {
            double[] probabilities = new double[flakeProbabilities.length];
            Arrays.setAll(probabilities, index -> Math.min(1, flakeProbabilities[index] + rate.excessRate));
            double[] costs = FailureCosts.computeCosts(causes, probabilities);
            workCount += causes.size() + costs.length;
            if (rate.logPriorOdds - Arrays.stream(costs).sum() > maxLogWeight - MAX_EXCESS_COST) {
                ExplanationLattice lattice = new ExplanationLattice(probabilities, costs, causes.size());
                double logWeight =
                        rate.logPriorOdds + lattice.sumExplanations(suspicions, -1L >>> (Long.SIZE - costs.length));
                solutions.add(new Solution(rate, lattice, logWeight));
                maxLogWeight = Math.max(maxLogWeight, logWeight);
                workCount += lattice.getWorkCount();
            }
        }
        return mixSolutions(solutions, maxLogWeight);
    }

    long getWorkCount() {
        return workCount;
    }

    private double mixSolutions(List<Solution> solutions, double maxLogWeight) {
        // The fixed seed makes equal evidence give equal beliefs.
        SplittableRandom random = new SplittableRandom(0);
        double totalWeight = solutions.stream()
                .mapToDouble(solution -> Math.exp(solution.logWeight - maxLogWeight))
                .sum();
        double remainingShare = 1;
        long remainingSamples = -1;
        double meanExcessRate = 0;
        for (Solution solution : solutions) {
            double share = Math.exp(solution.logWeight - maxLogWeight) / totalWeight;
            long samples = Samples.drawShare(remainingSamples, share / remainingShare, random);
            remainingSamples &= ~samples;
            remainingShare -= share;
            solution.lattice.addProbabilities(share);
            solution.lattice.drawSamples(samples, random);
            meanExcessRate += share * solution.rate.excessRate;
        }
        suspicions.forEach(suspicion -> suspicion.summarizeCauses(random));
        return meanExcessRate;
    }
}

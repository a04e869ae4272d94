package io.mergeq.planner.inference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sums over all explanations of one group's failures by dynamic programming. An explanation gives each suspect at most one cause,
 * and each failure that no cause explains is a flake.
 *
 * <p>Each step decides one suspect, in queue order. A state holds only what matters to the later steps: which of the failures that
 * later suspects could explain are explained already. The sum is exact while a step has at most {@link #maxStateCount} states that
 * are not negligible. Beyond that, the likeliest ones are kept, as judged with {@link FailureCosts}.
 */
final class ExplanationLattice {
    /** A group with few causes may keep this many states divided by their number. */
    private static final int STATE_BUDGET = 10_000;

    private static final int MIN_STATE_LIMIT = 48;

    /** The costs are updated once the steps have done this much work for each cause that the last update read. */
    private static final long WORK_PER_COSTED_CAUSE = 2;

    /** {@link #minWeightShare} without failures. Each failure halves it, as far as the group can afford, because the costs get less tight. */
    private static final double BASE_WEIGHT_SHARE = 1e-6;

    /** A transition between states of consecutive steps, with the suspect's cause, or null if it has none. */
    private record Edge(
            LatticeState source,
            LatticeState destination,
            double factor,
            @Nullable Cause cause) {
        double getWeight() {
            return factor * destination.backwardWeight;
        }
    }

    private final int maxStateCount;

    /** A state or an edge is negligible if its weight is below this share of the greatest in its step. */
    private final double minWeightShare;

    // All weights are relative to the costs of the failures.
    private final MaskProducts coverGains;
    private final MaskProducts flakeFactors;
    private final double[] flakeProbabilities;
    private final double[] costs;

    /** For each unexplained failure, how much its cost has risen because the earlier suspects can no longer explain it. */
    private @Nullable MaskProducts completionFactors;

    private long nextCostUpdateWork;

    /** In order of steps. */
    private final List<Edge> edges = new ArrayList<>();

    private final LatticeState root = new LatticeState(0, 0);
    private final LatticeLayer layer = new LatticeLayer();
    private long workCount;

    ExplanationLattice(double[] flakeProbabilities, double[] costs, int causeCount) {
        this.maxStateCount = Math.max(MIN_STATE_LIMIT, STATE_BUDGET / Math.max(1, causeCount));
        this.minWeightShare = Math.scalb(BASE_WEIGHT_SHARE, -Math.min(costs.length, maxStateCount / Byte.SIZE));
        double[] gains = new double[costs.length];
        double[] factors = new double[costs.length];
        Arrays.setAll(gains, index -> Math.exp(costs[index]));
        Arrays.setAll(factors, index -> flakeProbabilities[index] * gains[index]);
        this.coverGains = new MaskProducts(gains);
        this.flakeFactors = new MaskProducts(factors);
        this.flakeProbabilities = flakeProbabilities;
        this.costs = costs;
    }

    /** Builds the lattice, and returns the logarithm of the total weight of the explanations of {@code failureMask}. */
    double sumExplanations(List<Suspicion> suspicions, long failureMask) {
        long[] openMasks = new long[suspicions.size() + 1];
        for (int step = suspicions.size() - 1; step >= 0; step--) {
            openMasks[step] = openMasks[step + 1] | suspicions.get(step).getExplainableFailures();
        }
        root.forwardWeight = flakeFactors.computeProduct(failureMask & ~openMasks[0]);
        List<LatticeState> states = List.of(root);
        for (int step = 0; step < suspicions.size(); step++) {
            states = takeStep(states, suspicions.get(step).causes, openMasks[step], openMasks[step + 1]);
            if (states.size() > maxStateCount) {
                states = pruneStates(states, suspicions.subList(step + 1, suspicions.size()), openMasks[step + 1]);
            }
        }
        states.get(0).backwardWeight = 1;
        for (int index = edges.size() - 1; index >= 0; index--) {
            Edge edge = edges.get(index);
            edge.source.backwardWeight += edge.getWeight();
        }
        return Math.log(getTotalWeight()) - Arrays.stream(costs).sum();
    }

    long getWorkCount() {
        return workCount;
    }

    /** Adds {@code share} times its posterior probability to each cause. */
    void addProbabilities(double share) {
        double scale = share / getTotalWeight();
        for (Edge edge : edges) {
            if (edge.cause != null) {
                edge.cause.probability += scale * edge.source.forwardWeight * edge.getWeight();
            }
        }
    }

    /** Draws an explanation for each bit of {@code sampleMask}, and sets that bit in its causes. */
    void drawSamples(long sampleMask, SplittableRandom random) {
        root.samples = sampleMask;
        for (Edge edge : edges) {
            LatticeState source = edge.source;
            if (source.samples == 0) {
                continue;
            }
            // The last edge of a state has all of its remaining weight, and so takes all of its remaining samples.
            double remainingWeight = source.backwardWeight - source.sampledWeight;
            long samples = Samples.drawShare(source.samples, edge.getWeight() / remainingWeight, random);
            source.sampledWeight += edge.getWeight();
            source.samples &= ~samples;
            edge.destination.samples |= samples;
            if (edge.cause != null) {
                edge.cause.samples |= samples;
            }
        }
    }

    private double getTotalWeight() {
        return root.forwardWeight * root.backwardWeight;
    }

    /** Returns the successors of {@code states}. Both are in descending weight. */
    private List<LatticeState> takeStep(
            List<LatticeState> states, List<Cause> causes, long openMask, long nextOpenMask) {
        long closingMask = openMask & ~nextOpenMask;
        workCount += causes.size();
        if (closingMask == 0 && causes.stream().allMatch(cause -> computeMaxFactor(cause) < minWeightShare)) {
            return states;
        }
        for (LatticeState state : states) {
            addEdge(state, null, 1, state.explainedMask, state.certainMask, closingMask, nextOpenMask);
        }
        for (Cause cause : causes) {
            double maxFactor = computeMaxFactor(cause);
            for (LatticeState state : states) {
                if (state.forwardWeight * maxFactor < minWeightShare * layer.getMaxWeight()) {
                    break;
                }
                long addedMask = cause.failureMask & ~state.explainedMask;
                boolean isCertain = cause.kind != Cause.Kind.INTERMITTENT;
                // Each failure that only intermittent defects explain halves the likelihood.
                int exponent = isCertain
                        ? Long.bitCount(cause.failureMask & state.explainedMask & ~state.certainMask)
                        : -Long.bitCount(addedMask);
                double factor = cause.odds * coverGains.computeProduct(addedMask);
                addEdge(
                        state,
                        cause,
                        exponent == 0 ? factor : Math.scalb(factor, exponent),
                        state.explainedMask | addedMask,
                        isCertain ? state.certainMask | cause.failureMask : state.certainMask,
                        closingMask,
                        nextOpenMask);
            }
        }
        return layer.takeStates(minWeightShare);
    }

    /** Keeps the states that are likeliest once the least cost of their unexplained failures is included. */
    private List<LatticeState> pruneStates(List<LatticeState> states, List<Suspicion> laterSuspicions, long openMask) {
        if (completionFactors == null || workCount >= nextCostUpdateWork) {
            List<Cause> causes = new ArrayList<>();
            laterSuspicions.forEach(suspicion -> causes.addAll(suspicion.causes));
            double[] factors = FailureCosts.computeCosts(causes, flakeProbabilities);
            Arrays.setAll(factors, index -> Math.exp(costs[index] - factors[index]));
            completionFactors = new MaskProducts(factors);
            workCount += causes.size();
            nextCostUpdateWork = workCount + WORK_PER_COSTED_CAUSE * (long) causes.size();
        }
        for (LatticeState state : states) {
            state.score = state.forwardWeight * completionFactors.computeProduct(openMask & ~state.explainedMask);
        }
        double minScore =
                states.stream().mapToDouble(state -> state.score).sorted().toArray()[states.size() - maxStateCount];
        states.removeIf(state -> state.score < minScore);
        return states;
    }

    private double computeMaxFactor(Cause cause) {
        return cause.odds * coverGains.computeProduct(cause.failureMask);
    }

    private void addEdge(
            LatticeState source,
            @Nullable Cause cause,
            double causeFactor,
            long explainedMask,
            long certainMask,
            long closingMask,
            long nextOpenMask) {
        workCount++;
        double factor = causeFactor * flakeFactors.computeProduct(closingMask & ~explainedMask);
        double weight = source.forwardWeight * factor;
        if (weight >= minWeightShare * layer.getMaxWeight()) {
            LatticeState destination =
                    layer.addWeight(explainedMask & nextOpenMask, certainMask & nextOpenMask, weight);
            edges.add(new Edge(source, destination, factor, cause));
        }
    }
}

package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.OutcomeStream;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The joint outcomes of the dependencies that are suspects for the same failures. If exactly one of three is to attributedRisk,
 * independent probabilities would rank first the path on which all three land, which is known to fail.
 */
final class SuspectOutcomes implements OutcomeStream<Head> {
    static final int MAX_SUSPECT_COUNT = Long.SIZE;

    private static final double MIN_UNCERTAINTY = 0.02;
    private static final double MIN_OTHER_RISK = 0.002;

    /** Bit i of {@code unsoundMask} is set if suspect i is unsound. */
    private record Outcome(long unsoundMask, double probability) {}

    private final List<Head> suspects;
    private final List<Outcome> outcomes = new ArrayList<>();

    /** The paths yielded so far, in descending probability. Here the mask holds the omitted suspects. */
    private final List<Outcome> paths = new ArrayList<>(2);

    private final PriorityQueue<Outcome> frontier =
            new PriorityQueue<>(Comparator.comparingDouble(Outcome::probability).reversed());
    private final LongOpenHashSet offeredMasks = new LongOpenHashSet(4);
    private int expandedCount;

    /** For each suspect, the probability that it does not land although it is not the cause. */
    private final double[] otherRisks;

    /** Creates the outcomes of {@code suspects} from those of their group's samples that {@code sampleMask} selects. */
    SuspectOutcomes(Head head, List<Head> suspects, long sampleMask) {
        this.suspects = suspects;
        this.otherRisks = new double[suspects.size()];
        long[] samples = new long[suspects.size()];
        for (int index = 0; index < samples.length; index++) {
            Head suspect = suspects.get(index);
            samples[index] = suspect.belief.getUnsoundSamples();
            double otherRisk = (suspect.defectRisk + suspect.conflictRisk) / (1 - suspect.attributedRisk)
                    + suspect.cancelProbability;
            if (suspect.parent != null && head.findParentAmongDependencies(suspect) == null) {
                otherRisk += 1 - suspect.parent.getLandProbability();
            }
            otherRisks[index] = Bounds.clamp(otherRisk, MIN_OTHER_RISK, 1 - MIN_OTHER_RISK);
        }
        for (long remaining = sampleMask; remaining != 0; ) {
            int sample = Long.numberOfTrailingZeros(remaining);
            long unsoundMask = 0;
            long equalSamples = remaining;
            for (int index = 0; index < samples.length; index++) {
                long isUnsound = samples[index] >>> sample & 1;
                unsoundMask |= isUnsound << index;
                equalSamples &= isUnsound == 1 ? samples[index] : ~samples[index];
            }
            outcomes.add(new Outcome(unsoundMask, (double) Long.bitCount(equalSamples) / Long.bitCount(sampleMask)));
            remaining &= ~equalSamples;
        }
    }

    static boolean isSuspect(Head dependency) {
        return dependency.attributedRisk > MIN_UNCERTAINTY && dependency.attributedRisk < 1 - MIN_UNCERTAINTY;
    }

    boolean hasSuspect(Head dependency) {
        return suspects.contains(dependency);
    }

    /** Returns the score of the suspects' outcomes on the path that omits {@code excluded}, given in queue order. */
    double getScore(List<Head> excluded) {
        long includedMask = 0;
        long failingMask = 0;
        for (int index = 0; index < otherRisks.length; index++) {
            Head suspect = suspects.get(index);
            if (!PathDistribution.isExcluded(excluded, suspect)) {
                includedMask |= 1L << index;
            } else if (!PathDistribution.isExcluded(excluded, suspect.parent)) {
                failingMask |= 1L << index;
            }
        }
        return Math.log(computeProbability(includedMask, failingMask));
    }

    /** A path that no sample has is less likely than the same path with one omission fewer, so it is offered after that. */
    @Override
    public double getScore(int rank) {
        if (offeredMasks.isEmpty()) {
            outcomes.forEach(outcome -> offerPath(outcome.unsoundMask()));
        }
        while (paths.size() <= rank) {
            if (expandedCount < paths.size()) {
                long mask = paths.get(expandedCount++).unsoundMask();
                for (int index = 0; index < otherRisks.length; index++) {
                    offerPath(mask | 1L << index);
                }
            }
            if (frontier.isEmpty()) {
                return Double.NEGATIVE_INFINITY;
            }
            paths.add(frontier.remove());
        }
        return Math.log(paths.get(rank).probability());
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super Head> consumer) {
        for (long mask = hasRank(rank) ? paths.get(rank).unsoundMask() : 0; mask != 0; mask &= mask - 1) {
            consumer.accept(suspects.get(Long.numberOfTrailingZeros(mask)));
        }
    }

    private void offerPath(long omittedMask) {
        if (offeredMasks.add(omittedMask)) {
            long allMask = -1L >>> (Long.SIZE - otherRisks.length);
            frontier.add(new Outcome(omittedMask, computeProbability(allMask & ~omittedMask, omittedMask)));
        }
    }

    /** Returns the probability that the suspects in {@code includedMask} land, and those in {@code failingMask} do not. */
    private double computeProbability(long includedMask, long failingMask) {
        double sum = 1e-9;
        for (Outcome outcome : outcomes) {
            if ((outcome.unsoundMask() & includedMask) == 0) {
                double probability = outcome.probability();
                for (long mask = failingMask & ~outcome.unsoundMask(); mask != 0; mask &= mask - 1) {
                    probability *= otherRisks[Long.numberOfTrailingZeros(mask)];
                }
                sum += probability;
            }
        }
        for (long mask = includedMask; mask != 0; mask &= mask - 1) {
            sum *= 1 - otherRisks[Long.numberOfTrailingZeros(mask)];
        }
        return sum;
    }
}

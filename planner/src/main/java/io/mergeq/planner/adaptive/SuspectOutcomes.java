package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.OutcomeStream;
import java.util.ArrayList;
import java.util.List;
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
        outcomes.sort((left, right) -> Double.compare(right.probability(), left.probability()));
    }

    static boolean isSuspect(Head dependency) {
        return dependency.attributedRisk > MIN_UNCERTAINTY && dependency.attributedRisk < 1 - MIN_UNCERTAINTY;
    }

    boolean hasSuspect(Head dependency) {
        return suspects.contains(dependency);
    }

    /** Returns the score of the suspects' outcomes on the path that omits {@code excluded}, given in queue order. */
    double getScore(List<Head> excluded) {
        double includedProbability = 1;
        long includedMask = 0;
        long failingMask = 0;
        for (int index = 0; index < otherRisks.length; index++) {
            Head suspect = suspects.get(index);
            if (!PathDistribution.isExcluded(excluded, suspect)) {
                includedMask |= 1L << index;
                includedProbability *= 1 - otherRisks[index];
            } else if (!PathDistribution.isExcluded(excluded, suspect.parent)) {
                failingMask |= 1L << index;
            }
        }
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
        return Math.log(includedProbability * sum);
    }

    @Override
    public double getScore(int rank) {
        return rank < outcomes.size() ? Math.log(outcomes.get(rank).probability()) : Double.NEGATIVE_INFINITY;
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super Head> consumer) {
        for (long mask = outcomes.get(rank).unsoundMask(); mask != 0; mask &= mask - 1) {
            consumer.accept(suspects.get(Long.numberOfTrailingZeros(mask)));
        }
    }
}

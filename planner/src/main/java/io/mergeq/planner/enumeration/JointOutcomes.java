package io.mergeq.planner.enumeration;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The outcomes of a few correlated dependencies, given as a table. */
public final class JointOutcomes<T> implements OutcomeStream<T> {
    private final List<T> dependencies;
    private final double[] scores;
    private final int[] masksByRank;

    /** In an index of {@code probabilities}, bit i is set if {@code dependencies.get(i)} does not land. */
    public JointOutcomes(List<T> dependencies, double[] probabilities) {
        this.dependencies = dependencies;
        this.scores = new double[probabilities.length];
        this.masksByRank = new int[probabilities.length];
        for (int mask = 0; mask < probabilities.length; mask++) {
            scores[mask] = Math.log(probabilities[mask]);
            masksByRank[mask] = mask;
        }
        IntArrays.stableSort(masksByRank, (left, right) -> Double.compare(probabilities[right], probabilities[left]));
    }

    /** Returns the score of the outcome in which, of these dependencies, exactly those in {@code excluded} do not land. */
    public double getScore(Collection<T> excluded) {
        int mask = 0;
        for (int index = 0; index < dependencies.size(); index++) {
            mask |= excluded.contains(dependencies.get(index)) ? 1 << index : 0;
        }
        return scores[mask];
    }

    @Override
    public double getScore(int rank) {
        return rank < scores.length ? scores[masksByRank[rank]] : Double.NEGATIVE_INFINITY;
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super T> consumer) {
        for (int mask = masksByRank[rank]; mask != 0; mask &= mask - 1) {
            consumer.accept(dependencies.get(Integer.numberOfTrailingZeros(mask)));
        }
    }
}

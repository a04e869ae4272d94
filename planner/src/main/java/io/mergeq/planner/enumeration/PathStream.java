package io.mergeq.planner.enumeration;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The combinations of independent outcome streams, enumerated lazily in descending probability.
 *
 * <p>The best combination takes rank 0 of every factor. Any other is a list of deviations from it, and costs the sum of
 * their score losses. With the factors sorted by the loss of their first deviation, each combination has at most three
 * successors, none better than itself: advance the last deviation by one rank, add a deviation in the next factor, or
 * move a last deviation of rank 1 to the next factor. Every combination has exactly one predecessor, so k of them take
 * O(k log k) after the sort, however many factors there are. Equal scores are ordered by creation.
 */
public final class PathStream<T> implements OutcomeStream<T> {
    private static final int MAX_LAZILY_SORTED_COUNT = 15;

    private final List<? extends OutcomeStream<T>> factors;
    private final double bestScore;

    /** The combinations of rank 1 and up that have been enumerated. */
    private final List<Deviation> enumerated = new ArrayList<>();

    /** The ascending indexes of the factors that may exclude a dependency at rank 0. */
    private final IntArrayList excludingFactors = new IntArrayList();

    private int[] factorOrder = IntArrays.EMPTY_ARRAY;
    private @Nullable PriorityQueue<Deviation> frontier;
    private double[] firstLosses = DoubleArrays.EMPTY_ARRAY;
    private int sortedCount;
    private int createdCount;
    private int expandedCount;
    private long comparisonCount;

    public PathStream(List<? extends OutcomeStream<T>> factors) {
        this.factors = factors;
        double score = 0;
        for (int index = 0; index < factors.size(); index++) {
            OutcomeStream<T> factor = factors.get(index);
            score += factor.getScore(0);
            if (factor.mayExcludeInBestOutcome()) {
                excludingFactors.add(index);
            }
        }
        this.bestScore = score;
    }

    @Override
    public double getScore(int rank) {
        if (rank == 0) {
            return bestScore;
        }
        return enumerateThrough(rank) ? bestScore - enumerated.get(rank - 1).totalLoss() : Double.NEGATIVE_INFINITY;
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super T> consumer) {
        Deviation last = rank > 0 && enumerateThrough(rank) ? enumerated.get(rank - 1) : null;
        // Merges the deviations with excludingFactors, in factor order. No other factor excludes anything.
        Deviation deviation = findNextDeviation(last, -1);
        int position = 0;
        while (deviation != null || position < excludingFactors.size()) {
            int excluding = position < excludingFactors.size() ? excludingFactors.getInt(position) : Integer.MAX_VALUE;
            if (deviation == null || excluding < getFactorIndex(deviation)) {
                factors.get(excluding).forEachExcluded(0, consumer);
                position++;
            } else {
                int index = getFactorIndex(deviation);
                factors.get(index).forEachExcluded(deviation.factorRank(), consumer);
                position += index == excluding ? 1 : 0;
                deviation = findNextDeviation(last, index);
            }
        }
    }

    /** Returns the number of comparisons that this stream's heap has made. */
    long getComparisonCount() {
        return comparisonCount;
    }

    /** Returns the deviation with the least factor index above {@code factorIndex}. Rank k has O(log k) deviations. */
    private @Nullable Deviation findNextDeviation(@Nullable Deviation last, int factorIndex) {
        Deviation next = null;
        for (Deviation deviation = last; deviation != null; deviation = deviation.previous()) {
            int index = getFactorIndex(deviation);
            if (index > factorIndex && (next == null || index < getFactorIndex(next))) {
                next = deviation;
            }
        }
        return next;
    }

    private int getFactorIndex(Deviation deviation) {
        return factorOrder[deviation.orderIndex()];
    }

    private boolean enumerateThrough(int rank) {
        PriorityQueue<Deviation> heap = frontier;
        if (heap == null) {
            sortFactors();
            heap = new PriorityQueue<>(this::compareDeviations);
            frontier = heap;
            offerDeviation(heap, null, 0, 1);
        }
        while (enumerated.size() < rank) {
            // Successors are created only on demand, so that nested streams never look ahead of the requested rank.
            if (expandedCount < enumerated.size()) {
                offerSuccessors(heap, enumerated.get(expandedCount++));
            }
            Deviation best = heap.poll();
            if (best == null) {
                return false;
            }
            enumerated.add(best);
        }
        return true;
    }

    private void offerSuccessors(PriorityQueue<Deviation> heap, Deviation last) {
        offerDeviation(heap, last.previous(), last.orderIndex(), last.factorRank() + 1);
        if (last.factorRank() == 1) {
            offerDeviation(heap, last.previous(), last.orderIndex() + 1, 1);
        }
        offerDeviation(heap, last, last.orderIndex() + 1, 1);
    }

    private void offerDeviation(
            PriorityQueue<Deviation> heap, @Nullable Deviation previous, int orderIndex, int factorRank) {
        if (orderIndex == factorOrder.length) {
            return;
        }
        sortThrough(orderIndex);
        int factorIndex = factorOrder[orderIndex];
        double loss = factorRank == 1 ? firstLosses[factorIndex] : getLoss(factorIndex, factorRank);
        if (loss < Double.POSITIVE_INFINITY) {
            double totalLoss = previous == null ? loss : previous.totalLoss() + loss;
            heap.add(new Deviation(previous, orderIndex, factorRank, totalLoss, createdCount++));
        }
    }

    private double getLoss(int factorIndex, int factorRank) {
        OutcomeStream<T> factor = factors.get(factorIndex);
        return factor.getScore(0) - factor.getScore(factorRank);
    }

    private void sortFactors() {
        firstLosses = new double[factors.size()];
        factorOrder = new int[factors.size()];
        for (int index = 0; index < factorOrder.length; index++) {
            factorOrder[index] = index;
            firstLosses[index] = getLoss(index, 1);
        }
        if (factorOrder.length > MAX_LAZILY_SORTED_COUNT) {
            DoubleArrays.quickSortIndirect(factorOrder, firstLosses);
            sortedCount = factorOrder.length;
        }
    }

    /** Continues a stable selection sort. Most streams use only their first few factors. */
    private void sortThrough(int orderIndex) {
        for (; sortedCount <= orderIndex; sortedCount++) {
            int least = sortedCount;
            double leastLoss = firstLosses[factorOrder[least]];
            for (int index = least + 1; index < factorOrder.length; index++) {
                if (firstLosses[factorOrder[index]] < leastLoss) {
                    least = index;
                    leastLoss = firstLosses[factorOrder[index]];
                }
            }
            int factorIndex = factorOrder[least];
            System.arraycopy(factorOrder, sortedCount, factorOrder, sortedCount + 1, least - sortedCount);
            factorOrder[sortedCount] = factorIndex;
        }
    }

    private int compareDeviations(Deviation left, Deviation right) {
        comparisonCount++;
        int order = Double.compare(left.totalLoss(), right.totalLoss());
        return order != 0 ? order : Integer.compare(left.creationIndex(), right.creationIndex());
    }

    /** The last deviation of a combination, linked to the deviations before it. */
    private record Deviation(
            @Nullable Deviation previous, int orderIndex, int factorRank, double totalLoss, int creationIndex) {}
}

package io.mergeq.planner.enumeration;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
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

    private final List<? extends OutcomeStream<T>> factors;
    private final double bestScore;

    /** The combinations of rank 1 and up that have been enumerated. */
    private final List<Deviation> enumerated = new ArrayList<>(4);

    /** The ascending indexes of the factors that may exclude a dependency at rank 0. */
    private final IntArrayList excludingFactors = new IntArrayList();

    private final FactorOrder order;
    private @Nullable Deviation frontier;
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
        this.order = new FactorOrder(factors);
    }

    @Override
    public double getScore(int rank) {
        if (rank == 0) {
            return bestScore;
        }
        return enumerateThrough(rank) ? bestScore - enumerated.get(rank - 1).totalLoss : Double.NEGATIVE_INFINITY;
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super T> consumer) {
        Deviation last = rank > 0 && enumerateThrough(rank) ? enumerated.get(rank - 1) : null;
        // Merges the deviations with excludingFactors, in factor order. No other factor excludes anything.
        Deviation deviation = findNextDeviation(last, -1);
        int position = 0;
        while (deviation != null || position < excludingFactors.size()) {
            int excluding = position < excludingFactors.size() ? excludingFactors.getInt(position) : Integer.MAX_VALUE;
            if (deviation == null || excluding < deviation.factorIndex) {
                factors.get(excluding).forEachExcluded(0, consumer);
                position++;
            } else {
                int index = deviation.factorIndex;
                factors.get(index).forEachExcluded(deviation.factorRank, consumer);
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
        for (Deviation deviation = last; deviation != null; deviation = deviation.previous) {
            int index = deviation.factorIndex;
            if (index > factorIndex && (next == null || index < next.factorIndex)) {
                next = deviation;
            }
        }
        return next;
    }

    private boolean enumerateThrough(int rank) {
        if (createdCount == 0) {
            offerFirstDeviation(null, 0);
        }
        while (enumerated.size() < rank) {
            // Successors are created only on demand, so that nested streams never look ahead of the requested rank.
            if (expandedCount < enumerated.size()) {
                offerSuccessors(enumerated.get(expandedCount++));
            }
            Deviation best = frontier;
            if (best == null) {
                return false;
            }
            frontier = mergeHeaps(best.left, best.right);
            enumerated.add(best);
        }
        return true;
    }

    private void offerSuccessors(Deviation last) {
        int nextRank = last.factorRank + 1;
        offerDeviation(
                last.previous,
                last.position,
                last.factorIndex,
                nextRank,
                factors.get(last.factorIndex).getLoss(nextRank));
        if (last.factorRank == 1) {
            offerFirstDeviation(last.previous, last.position + 1);
        }
        offerFirstDeviation(last, last.position + 1);
    }

    private void offerFirstDeviation(@Nullable Deviation previous, int position) {
        if (position < factors.size()) {
            offerDeviation(previous, position, order.getFactorIndex(position), 1, order.getFirstLoss(position));
        }
    }

    private void offerDeviation(
            @Nullable Deviation previous, int position, int factorIndex, int factorRank, double loss) {
        if (loss < Double.POSITIVE_INFINITY) {
            frontier = mergeHeaps(
                    frontier, new Deviation(previous, position, factorIndex, factorRank, loss, createdCount++));
        }
    }

    /** Merges two leftist heaps. Their nodes are the deviations themselves, so a stream allocates no other storage. */
    private @Nullable Deviation mergeHeaps(@Nullable Deviation first, @Nullable Deviation second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        comparisonCount++;
        boolean isFirstRoot = first.hasPrecedenceOver(second);
        Deviation root = isFirstRoot ? first : second;
        root.replaceRightChild(mergeHeaps(root.right, isFirstRoot ? second : first));
        return root;
    }
}

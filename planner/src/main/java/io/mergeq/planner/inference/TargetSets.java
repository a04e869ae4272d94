package io.mergeq.planner.inference;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Operations on sets of target indexes. Most dependencies share one target, so all sets of one small index are the same
 * instance, which stays in the processor's cache.
 */
final class TargetSets {
    private static final List<BitSet> SINGLETONS =
            IntStream.range(0, 256).mapToObj(TargetSets::createSingleton).toList();

    private TargetSets() {}

    /** Returns a set that the caller must not mutate, except through {@link #addIndex}. */
    static BitSet getSingleton(int index) {
        return index < SINGLETONS.size() ? SINGLETONS.get(index) : createSingleton(index);
    }

    /** Adds {@code index} to the non-empty {@code targets}, or to a copy if that is a shared instance, and returns it. */
    @SuppressWarnings("ReferenceEquality") // Only the shared instance needs a copy.
    static BitSet addIndex(BitSet targets, int index) {
        int first = targets.nextSetBit(0);
        boolean isShared = first < SINGLETONS.size() && SINGLETONS.get(first) == targets;
        BitSet union = isShared ? createSingleton(first) : targets;
        union.set(index);
        return union;
    }

    static BitSet computeDifference(BitSet left, BitSet right) {
        // BitSet.clone may write to its source, which planners on other threads share.
        BitSet difference = new BitSet(left.length());
        difference.or(left);
        difference.andNot(right);
        return difference;
    }

    private static BitSet createSingleton(int index) {
        BitSet targets = new BitSet(index + 1);
        targets.set(index);
        return targets;
    }
}

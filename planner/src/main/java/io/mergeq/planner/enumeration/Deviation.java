package io.mergeq.planner.enumeration;

import org.jspecify.annotations.Nullable;

/** The last deviation of a {@link PathStream} combination, linked to those before it. It is a node of a leftist heap. */
final class Deviation {
    final @Nullable Deviation previous;

    /** The factor's position in the {@link FactorOrder}. */
    final int position;

    final int factorIndex;
    final int factorRank;
    final double totalLoss;
    private final int creationIndex;

    @Nullable
    Deviation left;

    @Nullable
    Deviation right;

    private int rightSpineLength = 1;

    Deviation(
            @Nullable Deviation previous,
            int position,
            int factorIndex,
            int factorRank,
            double loss,
            int creationIndex) {
        this.previous = previous;
        this.position = position;
        this.factorIndex = factorIndex;
        this.factorRank = factorRank;
        this.totalLoss = previous == null ? loss : previous.totalLoss + loss;
        this.creationIndex = creationIndex;
    }

    boolean hasPrecedenceOver(Deviation other) {
        return totalLoss != other.totalLoss ? totalLoss < other.totalLoss : creationIndex < other.creationIndex;
    }

    /** Replaces the right child, and swaps the children if that keeps the shorter spine on the right. */
    void replaceRightChild(@Nullable Deviation child) {
        if (getRightSpineLength(child) > getRightSpineLength(left)) {
            right = left;
            left = child;
        } else {
            right = child;
        }
        rightSpineLength = 1 + getRightSpineLength(right);
    }

    private static int getRightSpineLength(@Nullable Deviation node) {
        return node == null ? 0 : node.rightSpineLength;
    }
}

package io.mergeq.planner.enumeration;

import java.util.function.Consumer;

/**
 * The joint outcomes of a set of dependencies, in descending probability. Outcomes of probability 0 are omitted.
 *
 * @param <T> the type that identifies a dependency
 */
public interface OutcomeStream<T> {
    /** Returns the log probability of the outcome at {@code rank}, or negative infinity past the last outcome. */
    double getScore(int rank);

    /** Returns the amount by which the score at {@code rank} is below the best score. */
    default double getLoss(int rank) {
        return Math.abs(getScore(0) - getScore(rank));
    }

    /** Passes to {@code consumer} each dependency that does not land in the outcome at {@code rank}. */
    void forEachExcluded(int rank, Consumer<? super T> consumer);

    /** Returns false only if every dependency lands in the outcome at rank 0. */
    default boolean mayExcludeInBestOutcome() {
        return true;
    }

    default boolean hasRank(int rank) {
        return getScore(rank) > Double.NEGATIVE_INFINITY;
    }
}

package io.mergeq.planner.enumeration;

import java.util.function.Consumer;

/** The two outcomes of one dependency. It is immutable, so the streams of all its dependents can share it. */
public final class DependencyOutcomes<T> implements OutcomeStream<T> {
    private final T dependency;
    private final double landScore;
    private final double notLandScore;
    private final double bestScore;
    private final double worstScore;

    public DependencyOutcomes(T dependency, double landProbability) {
        if (!(landProbability >= 0 && landProbability <= 1)) {
            throw new IllegalArgumentException("landProbability must be between 0 and 1, got " + landProbability);
        }
        this.dependency = dependency;
        this.landScore = Math.log(landProbability);
        this.notLandScore = Math.log(1 - landProbability);
        this.bestScore = Math.max(landScore, notLandScore);
        this.worstScore = Math.min(landScore, notLandScore);
    }

    public T getDependency() {
        return dependency;
    }

    public double getLandScore() {
        return landScore;
    }

    public double getNotLandScore() {
        return notLandScore;
    }

    @Override
    public double getScore(int rank) {
        if (rank > 1) {
            return Double.NEGATIVE_INFINITY;
        }
        return rank == 0 ? bestScore : worstScore;
    }

    @Override
    public void forEachExcluded(int rank, Consumer<? super T> consumer) {
        if (!isLandedAt(rank)) {
            consumer.accept(dependency);
        }
    }

    @Override
    public boolean mayExcludeInBestOutcome() {
        return !isLandedAt(0);
    }

    private boolean isLandedAt(int rank) {
        return (rank == 0) == (landScore >= notLandScore);
    }
}

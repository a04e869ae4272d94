package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.enumeration.PathStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The probability distribution over the outcomes of a head's dependencies, given that its stack ancestors land. */
final class PathDistribution {
    private final PathStream<Head> paths;

    /** Null in the usual case, in which every dependency is independent. */
    private final @Nullable CorrelatedDependencies correlated;

    private final double allLandScore;

    PathDistribution(Head head) {
        Head[] dependencies = head.getDependencies();
        @SuppressWarnings({"unchecked", "rawtypes"}) // Filling an array is faster than filling a list.
        DependencyOutcomes<Head>[] factors = new DependencyOutcomes[dependencies.length];
        boolean hasStack = head.parent != null;
        int suspectCount = 0;
        double score = 0;
        for (int index = 0; index < dependencies.length; index++) {
            Head dependency = dependencies[index];
            hasStack |= dependency.parent != null;
            suspectCount += dependency.suspect ? 1 : 0;
            factors[index] = dependency.getOutcomes();
            score += dependency.getOutcomes().getLandScore();
        }
        this.allLandScore = score;
        this.correlated = hasStack || suspectCount > 1 ? new CorrelatedDependencies(head, hasStack) : null;
        this.paths = new PathStream<>(correlated == null ? Arrays.asList(factors) : correlated.getFactors());
    }

    /** Returns the excluded dependencies of the path at {@code rank}, or null if its score is below {@code minScore}. */
    @Nullable
    List<Head> findPath(int rank, double minScore) {
        if (paths.getScore(rank) < minScore) {
            return null;
        }
        List<Head> excluded = new ArrayList<>(2);
        paths.forEachExcluded(rank, excluded::add);
        return excluded;
    }

    double getScore(List<Head> excluded) {
        if (correlated != null) {
            return correlated.getScore(excluded);
        }
        double score = allLandScore;
        for (Head dependency : excluded) {
            DependencyOutcomes<Head> outcomes = dependency.getOutcomes();
            score += outcomes.getNotLandScore() - outcomes.getLandScore();
        }
        return score;
    }
}

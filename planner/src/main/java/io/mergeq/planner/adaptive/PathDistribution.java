package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.enumeration.JointOutcomes;
import io.mergeq.planner.enumeration.OutcomeStream;
import io.mergeq.planner.enumeration.PathStream;
import io.mergeq.planner.enumeration.StackOutcomes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The probability distribution over the outcomes of some dependencies of a head, given that its stack ancestors land. */
final class PathDistribution {
    private final PathStream<Head> paths;
    private final List<JointOutcomes<Head>> jointOutcomes = new ArrayList<>(0);

    /** Whether no dependency is stacked or a suspect, which is the usual case. */
    private final boolean independent;

    /** The dependencies on which another one, or the head, is stacked. */
    private Set<Head> parents = Set.of();

    private Set<Head> ancestors = Set.of();
    private Set<Head> jointMembers = Set.of();

    /** The score of the landing of every dependency that is neither an ancestor nor a member of joint outcomes. */
    private double allLandScore;

    PathDistribution(Head head, List<Head> dependencies) {
        List<DependencyOutcomes<Head>> singles = new ArrayList<>(dependencies.size());
        boolean hasStack = head.parent != null;
        int suspectCount = 0;
        double score = 0;
        for (Head dependency : dependencies) {
            hasStack |= dependency.parent != null;
            suspectCount += dependency.suspect ? 1 : 0;
            singles.add(dependency.getOutcomes());
            score += dependency.getOutcomes().getLandScore();
        }
        this.independent = !hasStack && suspectCount < 2;
        this.allLandScore = independent ? score : 0;
        this.paths = new PathStream<>(independent ? singles : createCorrelatedFactors(head, dependencies));
    }

    private List<OutcomeStream<Head>> createCorrelatedFactors(Head head, List<Head> dependencies) {
        List<Head> suspects = new ArrayList<>(0);
        boolean hasStack = head.parent != null;
        for (Head dependency : dependencies) {
            if (dependency.parent != null) {
                hasStack = true;
            } else if (dependency.suspect) {
                suspects.add(dependency);
            }
        }
        if (hasStack) {
            findStacks(head, dependencies);
            suspects.removeAll(parents);
        }
        if (suspects.size() > 1) {
            jointMembers = new HashSet<>();
            for (List<Head> group : SuspectGroups.findGroups(suspects)) {
                jointMembers.addAll(group);
                jointOutcomes.add(SuspectGroups.createOutcomes(group));
            }
        }
        List<DependencyOutcomes<Head>> singles = new ArrayList<>(dependencies.size());
        for (Head dependency : dependencies) {
            if (!ancestors.contains(dependency) && !jointMembers.contains(dependency)) {
                DependencyOutcomes<Head> outcomes = getOutcomes(dependency);
                singles.add(outcomes);
                allLandScore += outcomes.getLandScore();
            }
        }
        List<OutcomeStream<Head>> factors =
                hasStack ? StackOutcomes.groupByStack(singles, this::findUncertainParent) : new ArrayList<>(singles);
        factors.addAll(jointOutcomes);
        return factors;
    }

    /** Returns the excluded dependencies of the path at {@code rank}, or null if its score is below {@code minScore}. */
    @Nullable
    List<Head> findPath(int rank, double minScore) {
        if (paths.getScore(rank) < minScore) {
            return null;
        }
        List<Head> excluded = new ArrayList<>(4);
        paths.forEachExcluded(rank, excluded::add);
        return excluded;
    }

    double getScore(List<Head> excluded) {
        double score = allLandScore;
        if (independent) {
            for (Head dependency : excluded) {
                score += dependency.getOutcomes().getNotLandScore()
                        - dependency.getOutcomes().getLandScore();
            }
            return score;
        }
        for (Head dependency : excluded) {
            if (ancestors.contains(dependency)) {
                return Double.NEGATIVE_INFINITY;
            }
            if (!jointMembers.contains(dependency)) {
                DependencyOutcomes<Head> outcomes = getOutcomes(dependency);
                boolean isImplied = dependency.parent != null && excluded.contains(dependency.parent);
                score += (isImplied ? 0 : outcomes.getNotLandScore()) - outcomes.getLandScore();
            }
        }
        for (JointOutcomes<Head> outcomes : jointOutcomes) {
            score += outcomes.getScore(excluded);
        }
        return score < 0 ? score : 0;
    }

    private void findStacks(Head head, List<Head> dependencies) {
        parents = new HashSet<>();
        ancestors = new HashSet<>();
        for (Head ancestor = head.parent; ancestor != null; ancestor = ancestor.parent) {
            ancestors.add(ancestor);
            parents.add(ancestor);
        }
        for (Head dependency : dependencies) {
            Head parent = dependency.parent;
            if (parent != null && Collections.binarySearch(dependencies, parent, Head.QUEUE_ORDER) >= 0) {
                parents.add(parent);
            }
        }
    }

    private DependencyOutcomes<Head> getOutcomes(Head dependency) {
        return dependency.parent != null && parents.contains(dependency.parent)
                ? dependency.getOutcomesGivenParent()
                : dependency.getOutcomes();
    }

    private @Nullable Head findUncertainParent(Head dependency) {
        Head parent = dependency.parent;
        return parent != null && parents.contains(parent) && !ancestors.contains(parent) ? parent : null;
    }
}

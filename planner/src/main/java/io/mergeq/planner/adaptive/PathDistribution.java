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

    /** The dependencies on which another one, or the head, is stacked. */
    private Set<Head> parents = Set.of();

    private Set<Head> ancestors = Set.of();
    private Set<Head> jointMembers = Set.of();

    /** The score of the landing of every dependency that is neither an ancestor nor a member of joint outcomes. */
    private double allLandScore;

    PathDistribution(Head head, List<Head> dependencies) {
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
        this.paths = new PathStream<>(factors);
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

    double getProbability(List<Head> excluded) {
        double score = allLandScore;
        for (Head dependency : excluded) {
            if (ancestors.contains(dependency)) {
                return 0;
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
        return Math.min(1, Math.exp(score));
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

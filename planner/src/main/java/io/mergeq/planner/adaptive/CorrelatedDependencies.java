package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.enumeration.JointOutcomes;
import io.mergeq.planner.enumeration.OutcomeStream;
import io.mergeq.planner.enumeration.StackOutcomes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Groups the dependencies of a head into independent factors: stacks, suspects of the same failures, and the others. */
final class CorrelatedDependencies {
    private final List<OutcomeStream<Head>> factors;
    private final List<JointOutcomes<Head>> jointOutcomes = new ArrayList<>(0);

    /** The dependencies on which another one, or the head, is stacked. */
    private Set<Head> parents = Set.of();

    private Set<Head> ancestors = Set.of();
    private Set<Head> jointMembers = Set.of();

    /** The score of the landing of every dependency that is neither an ancestor nor a member of joint outcomes. */
    private double allLandScore;

    CorrelatedDependencies(Head head, boolean hasStack) {
        Head[] dependencies = head.getDependencies();
        List<Head> suspects = new ArrayList<>(0);

        for (Head dependency : dependencies) {
            if (dependency.parent == null && dependency.suspect) {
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
        List<DependencyOutcomes<Head>> singles = new ArrayList<>(dependencies.length);
        for (Head dependency : dependencies) {
            if (!ancestors.contains(dependency) && !jointMembers.contains(dependency)) {
                DependencyOutcomes<Head> outcomes = getOutcomes(dependency);
                singles.add(outcomes);
                allLandScore += outcomes.getLandScore();
            }
        }
        this.factors =
                hasStack ? StackOutcomes.groupByStack(singles, this::findUncertainParent) : new ArrayList<>(singles);
        factors.addAll(jointOutcomes);
    }

    List<OutcomeStream<Head>> getFactors() {
        return factors;
    }

    double getScore(List<Head> excluded) {
        double score = allLandScore;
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
        return Math.min(0, score);
    }

    private void findStacks(Head head, Head[] dependencies) {
        parents = new HashSet<>();
        ancestors = new HashSet<>();
        for (Head ancestor = head.parent; ancestor != null; ancestor = ancestor.parent) {
            ancestors.add(ancestor);
            parents.add(ancestor);
        }
        for (Head dependency : dependencies) {
            Head parent = dependency.parent;
            if (parent != null && Arrays.binarySearch(dependencies, parent, Head.QUEUE_ORDER) >= 0) {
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

package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.DependencyOutcomes;
import io.mergeq.planner.enumeration.OutcomeStream;
import io.mergeq.planner.enumeration.PathStream;
import io.mergeq.planner.inference.FailureGroup;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The probability distribution over the outcomes of a head's dependencies, given that its stack ancestors land. */
final class PathDistribution {
    /** Paths deviate from the likelier outcome of only this many of the least certain independent dependencies. */
    private static final int MAX_FACTOR_COUNT = 12;

    /** A change whose stack parent is less likely to land than this is omitted with it, and needs no factor. */
    private static final double MIN_PARENT_PROBABILITY = 0.1;

    private final Head head;

    /** In ascending order of the loss of their less likely outcome. */
    private final List<OutcomeStream<Head>> factors = new ArrayList<>();

    /** The dependencies that are no factor and are unlikely to land. */
    private final List<Head> alwaysExcluded = new ArrayList<>(0);

    private final List<SuspectOutcomes> suspectOutcomes = new ArrayList<>(0);
    private @Nullable PathStream<Head> paths;
    private double maxLoss = -CandidateStream.MIN_PATH_SCORE;

    /** The score of the landing of every dependency that is neither an ancestor nor in {@link #suspectOutcomes}. */
    private double allLandScore;

    PathDistribution(Head head, Head[] dependencies) {
        this.head = head;
        BitSet ancestors = new BitSet(0);
        for (Head ancestor = head.parent; ancestor != null; ancestor = ancestor.parent) {
            ancestors.set(ancestor.bit);
        }
        List<Head> suspects = new ArrayList<>(0);
        for (Head dependency : dependencies) {
            if (ancestors.get(dependency.bit)) {
                continue;
            }
            if (SuspectOutcomes.isSuspect(dependency) && !hasUnlikelyParent(dependency)) {
                suspects.add(dependency);
            } else {
                addIndependentDependency(dependency);
            }
        }
        if (!suspects.isEmpty()) {
            addSuspects(suspects);
        }
    }

    static boolean isExcluded(List<Head> excluded, @Nullable Head change) {
        return change != null && Collections.binarySearch(excluded, change, Head.QUEUE_ORDER) >= 0;
    }

    /**
     * Returns the excluded dependencies of the path at {@code rank} in queue order, or null if its score is below
     * {@code minScore}. Where dependencies are stacked, several ranks can give the same path.
     */
    @Nullable
    List<Head> findPath(int rank, double minScore) {
        if (paths == null) {
            factors.addAll(suspectOutcomes);
            paths = new PathStream<>(factors);
        }
        if (!paths.hasRank(rank)) {
            return null;
        }
        List<Head> excluded = new ArrayList<>(alwaysExcluded);
        paths.forEachExcluded(rank, excluded::add);
        addStackDescendants(excluded);
        excluded.sort(Head.QUEUE_ORDER);
        return getScore(excluded) < minScore ? null : excluded;
    }

    /** Returns the score of the path that omits {@code excluded}, given in queue order. */
    double getScore(List<Head> excluded) {
        double score = allLandScore;
        for (Head dependency : excluded) {
            if (!isJointSuspect(dependency)) {
                DependencyOutcomes<Head> outcomes = head.getOutcomes(dependency);
                score += (isExcluded(excluded, dependency.parent) ? 0 : outcomes.getNotLandScore())
                        - outcomes.getLandScore();
            }
        }
        for (SuspectOutcomes outcomes : suspectOutcomes) {
            score += outcomes.getScore(excluded);
        }
        return Bounds.min(0, score);
    }

    private boolean isJointSuspect(Head dependency) {
        for (SuspectOutcomes outcomes : suspectOutcomes) {
            if (outcomes.hasSuspect(dependency)) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasUnlikelyParent(Head dependency) {
        return dependency.parent != null && dependency.parent.getLandProbability() < MIN_PARENT_PROBABILITY;
    }

    private void addIndependentDependency(Head dependency) {
        DependencyOutcomes<Head> outcomes = head.getOutcomes(dependency);
        allLandScore += outcomes.getLandScore();
        double loss = Math.abs(outcomes.getLandScore() - outcomes.getNotLandScore());
        if (loss >= maxLoss
                || (hasUnlikelyParent(dependency) && head.findParentAmongDependencies(dependency) != null)) {
            if (outcomes.mayExcludeInBestOutcome()) {
                alwaysExcluded.add(dependency);
            }
            return;
        }
        int index = factors.size();
        while (index > 0 && factors.get(index - 1).getLoss(1) > loss) {
            index--;
        }
        factors.add(index, outcomes);
        if (factors.size() > MAX_FACTOR_COUNT) {
            factors.remove(MAX_FACTOR_COUNT).forEachExcluded(0, alwaysExcluded::add);
            maxLoss = factors.get(MAX_FACTOR_COUNT - 1).getLoss(1);
        }
    }

    private void addSuspects(List<Head> suspects) {
        Map<@Nullable FailureGroup, List<Head>> suspectsByGroup = new LinkedHashMap<>();
        for (Head suspect : suspects) {
            suspectsByGroup
                    .computeIfAbsent(suspect.belief.findMainGroup(), unused -> new ArrayList<>())
                    .add(suspect);
        }
        suspectsByGroup.forEach((group, members) -> {
            long sampleMask = -1;
            for (Head ancestor = head.parent; ancestor != null; ancestor = ancestor.parent) {
                sampleMask &= ancestor.belief.findMainGroup() == group ? ~ancestor.belief.getUnsoundSamples() : -1;
            }
            if (sampleMask == 0
                    || members.size() > SuspectOutcomes.MAX_SUSPECT_COUNT
                    || (sampleMask == -1 && members.size() == 1)) {
                members.forEach(this::addIndependentDependency);
            } else {
                suspectOutcomes.add(new SuspectOutcomes(head, members, sampleMask));
            }
        });
    }

    private void addStackDescendants(List<Head> excluded) {
        int rootCount = excluded.size();
        for (int index = 0; index < excluded.size(); index++) {
            for (Head child : excluded.get(index).children) {
                if (head.dependencies.get(child.bit)
                        && !excluded.subList(0, rootCount).contains(child)) {
                    excluded.add(child);
                }
            }
        }
    }
}

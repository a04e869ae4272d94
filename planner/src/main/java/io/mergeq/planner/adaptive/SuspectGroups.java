package io.mergeq.planner.adaptive;

import io.mergeq.planner.enumeration.JointOutcomes;
import io.mergeq.planner.inference.Explanation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Finds the dependencies that are suspects for the same failures, and their joint outcomes. If exactly one of three is
 * to blame, independent probabilities would rank first the path on which all three land, which is known to fail.
 */
final class SuspectGroups {
    private static final int MAX_GROUP_SIZE = 5;
    private static final double MIN_UNCERTAINTY = 0.03;

    private SuspectGroups() {}

    static boolean isSuspect(Head dependency) {
        double blame = dependency.belief.getBlameProbability();
        return blame > MIN_UNCERTAINTY && blame < 1 - MIN_UNCERTAINTY;
    }

    /** Partitions {@code suspects} by the failures that they are suspected of, and returns the parts of two or more. */
    static List<List<Head>> findGroups(List<Head> suspects) {
        List<List<Head>> groups = new ArrayList<>();
        IdentityHashMap<List<Explanation>, List<Head>> groupsByExplanations = new IdentityHashMap<>();
        suspects.sort(Comparator.comparingDouble(Head::getLandProbability));
        for (Head suspect : suspects) {
            List<Head> group =
                    groupsByExplanations.computeIfAbsent(suspect.belief.getExplanations(), unused -> new ArrayList<>());
            if (group.size() == 1 && !suspect.belief.getExplanations().isEmpty()) {
                groups.add(group);
            }
            if (group.size() < MAX_GROUP_SIZE) {
                group.add(suspect);
            }
        }
        return groups;
    }

    static JointOutcomes<Head> createOutcomes(List<Head> group) {
        double[] probabilities = new double[1 << group.size()];
        double[] blame = new double[group.size()];
        for (Explanation explanation : group.get(0).belief.getExplanations()) {
            int mask = 0;
            for (int index = 0; index < blame.length; index++) {
                if (explanation.unsoundChanges().contains(group.get(index).belief)) {
                    mask |= 1 << index;
                    blame[index] += explanation.probability();
                }
            }
            probabilities[mask] += explanation.probability();
        }
        // Each suspect may also not land for a reason that is independent of these failures.
        for (int index = 0; index < blame.length; index++) {
            double otherRisk =
                    Math.max(1e-4, 1 - group.get(index).getLandProbability() / Math.max(1e-9, 1 - blame[index]));
            for (int mask = 0; mask < probabilities.length; mask++) {
                if ((mask >> index & 1) == 0) {
                    probabilities[mask | (1 << index)] += probabilities[mask] * otherRisk;
                    probabilities[mask] *= 1 - otherRisk;
                }
            }
        }
        return new JointOutcomes<>(group, probabilities);
    }
}

package io.mergeq.planner.enumeration;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The reference enumerator: it scores every subset of the dependencies and sorts them. */
final class BruteForceEnumerator {
    record ScoredPath(Set<Integer> excluded, double score) {}

    private BruteForceEnumerator() {}

    /** Returns the possible paths, best first. {@code parents} holds -1 for a dependency outside any stack. */
    static List<ScoredPath> sortAllPaths(double[] probabilities, int[] parents) {
        List<ScoredPath> paths = new ArrayList<>();
        for (int mask = 0; mask < 1 << probabilities.length; mask++) {
            Set<Integer> excluded =
                    BitSet.valueOf(new long[] {mask}).stream().boxed().collect(Collectors.toSet());
            double score = 0;
            for (int index = 0; index < probabilities.length; index++) {
                double probability = excluded.contains(parents[index]) ? 0 : probabilities[index];
                score += Math.log(excluded.contains(index) ? 1 - probability : probability);
            }
            if (score > Double.NEGATIVE_INFINITY) {
                paths.add(new ScoredPath(excluded, score));
            }
        }
        paths.sort(Comparator.comparingDouble(ScoredPath::score).reversed());
        return paths;
    }
}

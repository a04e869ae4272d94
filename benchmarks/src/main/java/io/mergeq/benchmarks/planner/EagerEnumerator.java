package io.mergeq.benchmarks.planner;

import io.mergeq.core.state.PendingChange;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToDoubleFunction;

/** Scores all 2^n paths of every head: a baseline, and an oracle for lazy enumeration. It ignores stacks. */
final class EagerEnumerator {
    private EagerEnumerator() {}

    /** Returns the probabilities of the {@code pathCount} likeliest paths of {@code heads}, in descending order. */
    static List<Double> findBestProbabilities(
            Collection<PendingChange> heads, ToDoubleFunction<PendingChange> landProbabilities, int pathCount) {
        PriorityQueue<Double> best = new PriorityQueue<>();
        DoubleArrayList paths = new DoubleArrayList();
        for (PendingChange head : heads) {
            paths.clear();
            paths.add(1);
            for (PendingChange dependency : head.getDependencies()) {
                double landProbability = landProbabilities.applyAsDouble(dependency);
                for (int index = paths.size() - 1; index >= 0; index--) {
                    paths.add(paths.getDouble(index) * (1 - landProbability));
                    paths.set(index, paths.getDouble(index) * landProbability);
                }
            }
            for (int index = 0; index < paths.size(); index++) {
                double probability = paths.getDouble(index);
                if (best.size() == pathCount && probability > best.element()) {
                    best.remove();
                }
                if (best.size() < pathCount) {
                    best.add(probability);
                }
            }
        }
        return best.stream().sorted(Comparator.reverseOrder()).toList();
    }
}

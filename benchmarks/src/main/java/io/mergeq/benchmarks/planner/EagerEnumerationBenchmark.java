package io.mergeq.benchmarks.planner;

import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;

/** Chooses 800 paths of 300 heads with the {@link EagerEnumerator}. */
public class EagerEnumerationBenchmark extends PlannerMicrobenchmark {
    private final SyntheticQueue queue = SyntheticQueue.createWithHeads(300, 800, 1);

    @Benchmark
    public List<Double> enumerateAllPaths() {
        return EagerEnumerator.findBestProbabilities(queue.getView().getPendingChanges(), change -> 0.9, 800);
    }
}

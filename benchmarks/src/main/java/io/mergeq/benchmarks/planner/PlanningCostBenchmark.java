package io.mergeq.benchmarks.planner;

import io.mergeq.planner.Policy;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.SingleTargetBurst;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import java.util.List;
import java.util.Locale;

/** Compares the time to simulate two overloads of one target with the time to simulate {@code peak}, in a warm JVM. */
public final class PlanningCostBenchmark {
    private static final int BURST_SIZE = 3_000;

    private PlanningCostBenchmark() {}

    /** Takes seeds; the default is 101, 102 and 103. */
    public static void main(String[] arguments) {
        measureWorkload("warm-up", generateWorkload("peak", 0));
        for (String argument : arguments.length == 0 ? List.of("101", "102", "103") : List.of(arguments)) {
            long seed = Long.parseLong(argument);
            Workload peak = generateWorkload("peak", seed);
            measureWorkload("peak", peak);
            measureWorkload("hot-overload", generateWorkload("hot-overload", seed));
            measureWorkload("one-target burst", SingleTargetBurst.createWorkload(peak, BURST_SIZE));
        }
    }

    private static Workload generateWorkload(String profile, long seed) {
        return WorkloadGenerator.generateWorkload(Profile.parseName(profile).getDescription(), seed);
    }

    private static void measureWorkload(String label, Workload workload) {
        long startNs = System.nanoTime();
        Metrics metrics = Simulator.runWorkload(workload, queue -> Policy.DEFAULT.createPlanner(queue, List.of()));
        double seconds = (System.nanoTime() - startNs) / 1e9;
        double buildCount = metrics.buildsPerChange() * metrics.changes();
        System.out.printf(
                Locale.ROOT,
                "%s, seed %d: %.1f s, %.0f builds, %.0f us per build%n",
                label,
                workload.header().seed(),
                seconds,
                buildCount,
                1e6 * seconds / buildCount);
    }
}

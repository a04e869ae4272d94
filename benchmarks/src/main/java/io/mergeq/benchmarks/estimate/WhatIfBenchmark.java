package io.mergeq.benchmarks.estimate;

import io.mergeq.api.WhatIfReport;
import io.mergeq.api.WhatIfReport.Figures;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.whatif.SimulatedHistory;
import io.mergeq.simulator.workload.Workload;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Compares the replay of a simulated run's history with simulated runs of its true workload, at several budgets. */
@Command(name = "what-if-error", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class WhatIfBenchmark implements Runnable {
    @Option(names = "--profiles", split = ",", description = "The workload profiles.")
    private List<String> profiles = List.of("peak", "mixed");

    @Option(names = "--seeds", split = ",", description = "The workload seeds.")
    private List<Long> seeds = List.of(50_001L, 50_002L, 50_003L);

    @Option(names = "--factors", split = ",", description = "The other budgets, as multiples of the recorded one.")
    private List<Double> factors = List.of(0.5);

    @Option(names = "--set", split = ",", description = "Replaces values of every profile, such as BUDGET=400,HOURS=3.")
    private Map<LoadParameter, Double> overrides = new EnumMap<>(LoadParameter.class);

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WhatIfBenchmark()).execute(arguments));
    }

    @Override
    public void run() {
        System.out.println("Each figure is the true value, and the error of the replay. Latencies are in minutes.");
        System.out.printf("%-18s %6s %6s %15s %15s %16s%n", "profile", "seed", "budget", "p50", "p99", "build minutes");
        profiles.stream()
                .flatMap(profile -> seeds.stream().map(seed -> Map.entry(profile, seed)))
                .toList()
                .parallelStream()
                .forEach(run -> System.out.print(compareBudgets(run.getKey(), run.getValue())));
    }

    private String compareBudgets(String profile, long seed) {
        Workload workload = WorkloadGenerator.generateWorkload(
                Profile.parseName(profile).getDescription().withValues(overrides), seed);
        WhatIfReport report = SimulatedHistory.recordRun(workload)
                .replayBudgets(
                        factors.stream()
                                .map(factor -> (int) (factor * workload.header().budget()))
                                .toList(),
                        progress -> {});
        StringBuilder rows = new StringBuilder();
        for (WhatIfReport.Result replay : report.replays()) {
            WhatIfReport.Result truth = replay.budget() == workload.header().budget()
                    ? Objects.requireNonNull(report.recorded())
                    : SimulatedHistory.recordRun(workload.withBudget(replay.budget()))
                            .getRecorded();
            rows.append("%-18s %6d %6d %s%n"
                    .formatted(
                            profile,
                            seed,
                            replay.budget(),
                            formatErrors(Objects.requireNonNull(truth.figures()), replay)));
        }
        return rows.toString();
    }

    private static String formatErrors(Figures expected, WhatIfReport.Result replay) {
        Figures actual = replay.figures();
        return actual == null
                ? String.valueOf(replay.failure())
                : "%7.1f %+6.1f%% %7.1f %+6.1f%% %8d %+6.1f%%"
                        .formatted(
                                expected.p50Ms() / 60_000.0,
                                100.0 * actual.p50Ms() / expected.p50Ms() - 100,
                                expected.p99Ms() / 60_000.0,
                                100.0 * actual.p99Ms() / expected.p99Ms() - 100,
                                expected.buildMinutes(),
                                100.0 * actual.buildMinutes() / expected.buildMinutes() - 100);
    }
}

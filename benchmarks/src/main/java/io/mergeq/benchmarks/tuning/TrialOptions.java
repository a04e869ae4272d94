package io.mergeq.benchmarks.tuning;

import io.mergeq.simulator.generator.LoadDescription;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;

/** The options that choose the workloads. */
final class TrialOptions {
    @CommandLine.Option(names = "--profiles", split = ",", description = "Default: ${DEFAULT-VALUE}.")
    List<String> profiles = List.of(
            "mixed", "peak", "layered", "stacks", "wide-opaque", "bot-waves", "hot-burst", "flaky-hour", "root-edits");

    @CommandLine.Option(names = "--first-seed", description = "Default: ${DEFAULT-VALUE}.")
    long firstSeed = 1;

    @CommandLine.Option(names = "--threads", description = "Default: ${DEFAULT-VALUE}.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @CommandLine.Option(names = "--cancel-delay-s", description = "Replaces the cancel_delay_s of every profile.")
    Optional<Double> cancelDelayS = Optional.empty();

    @CommandLine.Option(
            names = "--set",
            split = ",",
            description = "Replaces values of every profile, such as BUDGET=400,FIXED_COST_SHARE=0.8.")
    Map<LoadParameter, Double> overrides = new EnumMap<>(LoadParameter.class);

    Workload generateWorkload(String profile, int seedIndex) {
        LoadDescription load = Profile.parseName(profile).getDescription().withValues(overrides);
        return WorkloadGenerator.generateWorkload(
                cancelDelayS
                        .map(delayS -> load.withValue(LoadParameter.CANCEL_DELAY_S, delayS))
                        .orElse(load),
                firstSeed + seedIndex);
    }
}

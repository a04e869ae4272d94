package io.mergeq.benchmarks.tuning;

import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import java.util.List;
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

    Workload generateWorkload(String profile, int seedIndex) {
        return WorkloadGenerator.generateWorkload(Profile.parseName(profile).getDescription(), firstSeed + seedIndex);
    }
}

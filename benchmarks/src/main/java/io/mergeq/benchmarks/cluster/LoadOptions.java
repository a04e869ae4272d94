package io.mergeq.benchmarks.cluster;

import io.mergeq.simulator.generator.Profile;
import picocli.CommandLine.Option;

/** The traffic of a {@link LoadRun}. */
final class LoadOptions {
    @Option(
            names = "--profile",
            paramLabel = "NAME",
            description = "The workload, which is sped up to the rate. Default: ${DEFAULT-VALUE}.")
    String profile = Profile.SCALE_10X.toString();

    @Option(names = "--seed", paramLabel = "N", description = "The workload's seed. Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Unmeasured load. Default: ${DEFAULT-VALUE}.")
    int warmupS = 40;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Measured load. Default: ${DEFAULT-VALUE}.")
    int durationS = 60;

    @Option(names = "--workers", paramLabel = "N", description = "Worker processes. Default: ${DEFAULT-VALUE}.")
    int workerCount = 8;
}

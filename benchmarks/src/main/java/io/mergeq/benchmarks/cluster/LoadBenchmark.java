package io.mergeq.benchmarks.cluster;

import io.mergeq.cli.ExitStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run cluster-load}. */
@Command(
        name = "cluster-load",
        mixinStandardHelpOptions = true,
        description = "Measure acknowledgement, dispatch and landing latency, and each node's CPU and memory.")
public final class LoadBenchmark implements Callable<Integer> {
    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Option(names = "--rate", paramLabel = "N", description = "Submissions a second. Default: ${DEFAULT-VALUE}.")
    private double submissionsPerSecond = 200;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LoadBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        LoadRun.measureLoad(launch, load, submissionsPerSecond).print();
        return ExitStatus.SUCCESS;
    }
}

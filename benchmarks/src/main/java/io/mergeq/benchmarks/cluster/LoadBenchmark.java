package io.mergeq.benchmarks.cluster;

import io.mergeq.cli.ExitStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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

    @Option(
            names = "--samples",
            paramLabel = "FILE",
            description = "Write every sample with its start time as CSV, to compare with a profile or a GC log.")
    private @Nullable Path samplesFile;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new LoadBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        LoadResult result = LoadRun.measureLoad(launch, load, submissionsPerSecond);
        result.print();
        if (samplesFile != null) {
            result.writeSamples(samplesFile);
        }
        return ExitStatus.SUCCESS;
    }
}

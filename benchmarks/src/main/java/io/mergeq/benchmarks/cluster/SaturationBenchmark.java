package io.mergeq.benchmarks.cluster;

import io.mergeq.cli.ExitStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run cluster-saturation}. */
@Command(
        name = "cluster-saturation",
        mixinStandardHelpOptions = true,
        description = "Raise the load, on a new cluster each time, until a request fails or a p99 exceeds one second.")
public final class SaturationBenchmark implements Callable<Integer> {
    private static final double MAX_P99_MS = 1_000;

    @Mixin
    private LaunchOptions launch = new LaunchOptions();

    @Mixin
    private LoadOptions load = new LoadOptions();

    @Option(
            names = "--rates",
            paramLabel = "N",
            split = ",",
            description = "Submissions a second. Default: ${DEFAULT-VALUE}.")
    private int[] rates = {200, 400, 600, 800, 1_200, 1_600, 2_400, 3_200};

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SaturationBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        int sustainedRate = 0;
        for (int rate : rates) {
            System.out.println("# " + rate + " submissions a second");
            LoadResult result = LoadRun.measureLoad(launch, load, rate);
            result.print();
            if (result.failedRequestCount() > 0
                    || !Stream.of(result.acknowledgement(), result.dispatch(), result.landing())
                            .allMatch(latencies -> latencies.computeQuantileMs(0.99) <= MAX_P99_MS)) {
                break;
            }
            sustainedRate = rate;
        }
        System.out.println("highest sustained rate: " + sustainedRate + " submissions a second");
        return ExitStatus.SUCCESS;
    }
}

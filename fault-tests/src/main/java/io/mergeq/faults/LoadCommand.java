package io.mergeq.faults;

import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.Converters;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.replay.ReplayPrinter;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fault-tests/run load}. */
@Command(
        name = "load",
        description = "Run recorded load on an existing test cluster, while other tools inject the faults.")
final class LoadCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "A new directory for the client histories and the event log.")
    private Path outputDirectory = Path.of("");

    @Option(
            names = "--seconds",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "For how long changes arrive. Default: ${DEFAULT-VALUE}.")
    private int durationS = 600;

    @Option(
            names = "--workload",
            paramLabel = "FILE",
            description = "Replay all of this workload instead of --seconds of the peak profile.")
    private @Nullable Path workloadFile;

    @Mixin
    private RecordedLoad load = new RecordedLoad();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = workloadFile == null
                ? load.generateWorkload(Duration.ofSeconds(durationS))
                : WorkloadFile.readWorkload(workloadFile);
        return ReplayPrinter.reportResult(
                load.runLoad(
                        clientOptions.loadConfig(),
                        workload,
                        RecordDirectory.createEmptyDirectory(outputDirectory),
                        output.getErrorWriter(),
                        () -> {}),
                output);
    }
}

package io.mergeq.faults;

import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.Converters;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.replay.ReplayPrinter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fault-tests/run load}. */
@Command(
        name = "load",
        description = "Run recorded peak load on an existing test cluster, while other tools inject the faults.")
final class LoadCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "A new directory for the client histories and the event log.")
    private Path outputDirectory = Path.of("");

    @Option(
            names = "--seconds",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "For how long changes arrive. Default: ${DEFAULT-VALUE}.")
    private int durationS = 600;

    @Mixin
    private RecordedLoad load = new RecordedLoad();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return ReplayPrinter.reportResult(
                load.runLoad(
                        clientOptions.loadConfig(),
                        load.generateWorkload(Duration.ofSeconds(durationS)),
                        RecordDirectory.createEmptyDirectory(outputDirectory),
                        output.getErrorWriter(),
                        () -> {}),
                output);
    }
}

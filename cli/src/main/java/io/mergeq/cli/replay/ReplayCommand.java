package io.mergeq.cli.replay;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.ClientConfig;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.simulator.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq replay}. */
@Command(
        name = "replay",
        description = "Submit a workload to a running cluster, and check the result.",
        sortOptions = false)
public final class ReplayCommand implements Callable<Integer> {
    private static final double MIN_SPEEDUP = 0.001;
    private static final double MAX_SPEEDUP = 1_000_000;

    @Parameters(paramLabel = "WORKLOAD", description = "A workload file, as written by 'mergeq workload generate'.")
    private Path workloadFile = Path.of("");

    @Option(
            names = "--speedup",
            paramLabel = "N",
            description = "Divide arrival times, build durations and the cancel delay by N. Default: 1.")
    private double speedup = 1;

    @Option(names = "--events", paramLabel = "FILE", description = "Write the event log, in workload time, to FILE.")
    private @Nullable Path eventsFile;

    @Option(
            names = "--history",
            paramLabel = "FILE",
            description = "Record each request, response and verdict, with wall-clock times, in FILE.")
    private @Nullable Path historyFile;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionChecks.checkRange("--speedup", speedup, MIN_SPEEDUP, MAX_SPEEDUP);
        checkDistinctFiles("--events", eventsFile, "WORKLOAD", workloadFile);
        checkDistinctFiles("--history", historyFile, "WORKLOAD", workloadFile);
        checkDistinctFiles("--events", eventsFile, "--history", historyFile);
        Workload workload = WorkloadFile.readWorkload(workloadFile);
        ClientConfig config = clientOptions.loadConfig();
        // A cluster that is down at the start is reported after the default retry timeout, not the replay's long one.
        new QueueClient(config).getQueueSummary();

        ReplayResult result = new Replay(
                        new QueueClient(config, Replay.RETRY_TIMEOUT),
                        workload,
                        new ReplayOptions(speedup, eventsFile, historyFile),
                        output.getErrorWriter())
                .runWorkload();
        return ReplayPrinter.reportResult(result, output);
    }

    private static void checkDistinctFiles(String name, @Nullable Path file, String otherName, @Nullable Path otherFile)
            throws IOException {
        if (file != null && otherFile != null && OptionChecks.isSameFile(file, otherFile)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, name + " and " + otherName + " must be different files, got " + file);
        }
    }
}

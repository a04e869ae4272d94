package io.mergeq.cli.verify;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.replay.ReplayOptions;
import io.mergeq.config.ClientConfig;
import io.mergeq.simulator.workload.WorkloadFile;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventSource;
import io.mergeq.verification.cluster.RecordFiles;
import io.mergeq.verification.cluster.RunRecords;
import io.mergeq.verification.cluster.Verification;
import io.mergeq.verification.log.HistoryChecker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq verify}. */
@Command(
        name = "verify",
        description = "Check the records of clients, workers and coordinators against the promises.",
        sortOptions = false)
public final class VerifyCommand implements Callable<Integer> {

    @Parameters(
            paramLabel = "PATH",
            description =
                    "Record files, or directories to search for them. Default: the cluster directory that holds the client configuration.")
    private List<Path> paths = new ArrayList<>();

    @Option(names = "--data-dir", paramLabel = "DIR", description = "A local cluster's directory; the same as a PATH.")
    private List<Path> dataDirectories = new ArrayList<>();

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description =
                    "Fetch the event log with this client configuration. Default: a saved log among the records, else PATH/client.yaml, else MERGEQ_CONFIG.")
    private @Nullable Path configFile;

    @Option(
            names = "--save-events",
            paramLabel = "FILE",
            description = "Also save the event log to this new file, for checks without the cluster.")
    private @Nullable Path savedEventsFile;

    @Option(
            names = "--clock-tolerance-ms",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "The largest difference between the machines' clocks. Default: ${DEFAULT-VALUE}.")
    private int toleranceMs = Verification.DEFAULT_TOLERANCE_MS;

    @Option(
            names = "--workload",
            paramLabel = "FILE",
            description = "Instead, check the --events file of 'simulate' or 'replay' in PATH against this workload.")
    private @Nullable Path workloadFile;

    @Option(names = "--strict", description = "Also exit with 1 if records are missing for a check.")
    private boolean strict;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        Verification verification = workloadFile == null ? verifyCluster() : verifyWorkloadLog(workloadFile);
        output.printResult(verification, writer -> VerificationOutput.printTable(verification, writer));
        VerificationOutput.rejectStatus(verification, CheckResult.Status.VIOLATED);
        if (strict) {
            VerificationOutput.rejectStatus(verification, CheckResult.Status.UNCHECKED);
        }
        return ExitStatus.SUCCESS;
    }

    private Verification verifyWorkloadLog(Path workload) {
        if (paths.size() != 1) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--workload requires one event log as PATH, got " + paths);
        }
        HistoryChecker checker = HistoryChecker.forReplay(
                WorkloadFile.readWorkload(workload), Math.max(ReplayOptions.MIN_TOLERANCE_S, toleranceMs / 1000.0));
        EventSource.fromFile(paths.get(0)).readEntries(checker::checkEntry);
        return Verification.fromLogReport(checker.finishCheck());
    }

    private Verification verifyCluster() throws IOException {
        List<Path> roots = new ArrayList<>(dataDirectories);
        roots.addAll(paths);
        if (roots.isEmpty()) {
            Path file = Objects.requireNonNullElseGet(configFile, ClientOptions::getDefaultConfigFile);
            ClusterDirectory directory = new ClusterDirectory(file.resolveSibling(""));
            if (directory.containsCoordinator()) {
                roots.add(directory.root());
            }
        }
        RecordFiles files = RecordFiles.findFiles(roots);
        EventSource events = selectEventSource(files.eventLogs, roots);
        if (savedEventsFile != null) {
            events.saveEntries(Files.createFile(savedEventsFile));
        }
        return Verification.checkRecords(RunRecords.readRecords(files, events), toleranceMs);
    }

    private EventSource selectEventSource(List<Path> eventLogs, List<Path> roots) {
        if (configFile == null && eventLogs.size() > 1) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "PATH must hold the event log of one cluster, but has " + eventLogs);
        } else if (configFile == null && eventLogs.size() == 1) {
            output.getErrorWriter().println("Reading the saved event log " + eventLogs.get(0));
            return EventSource.fromFile(eventLogs.get(0));
        }
        ClientConfig config = Optional.ofNullable(configFile)
                .or(() -> roots.stream()
                        .map(root -> root.resolve(ClientOptions.CONFIG_FILE_NAME))
                        .filter(Files::exists)
                        .findFirst())
                .map(ClientConfig::load)
                .orElseGet(new ClientOptions()::loadConfig);
        return EventSource.fromCluster(new QueueClient(config));
    }
}

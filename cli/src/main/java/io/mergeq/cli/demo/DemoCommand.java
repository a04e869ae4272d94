package io.mergeq.cli.demo;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.Converters;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.NodeLifetime;
import io.mergeq.cli.replay.Replay;
import io.mergeq.cli.replay.ReplayOptions;
import io.mergeq.cli.replay.ReplayResult;
import io.mergeq.cli.verify.VerifiedReplay;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.simulator.generator.LoadParameter;
import io.mergeq.simulator.generator.Profile;
import io.mergeq.simulator.generator.WorkloadGenerator;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.verification.cluster.EventSource;
import io.mergeq.verification.cluster.RecordFiles;
import io.mergeq.verification.cluster.RunRecords;
import io.mergeq.verification.cluster.Verification;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq demo}. */
@Command(name = "demo", description = "Run peak load on a temporary cluster, and check the result.")
public final class DemoCommand implements Callable<Integer> {
    private static final int COORDINATOR_COUNT = 3;
    private static final int WORKER_COUNT = 4;

    @Option(
            names = "--minutes",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Minutes of peak load. Default: ${DEFAULT-VALUE}.")
    private int loadMinutes = 30;

    @Option(
            names = "--speedup",
            paramLabel = "N",
            converter = Converters.PositiveInt.class,
            description = "Divide arrival times and build durations by N. Default: ${DEFAULT-VALUE}.")
    private int speedup = 120;

    @Option(names = "--seed", paramLabel = "N", description = "The workload's seed. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return runWorkload(generateWorkload());
    }

    private Workload generateWorkload() {
        try {
            return WorkloadGenerator.generateWorkload(
                    Profile.PEAK
                            .getDescription()
                            .withValue(LoadParameter.HOURS, (double) loadMinutes / TimeUnit.HOURS.toMinutes(1)),
                    seed);
        } catch (IllegalArgumentException e) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "--minutes " + loadMinutes + " is too long: " + e.getMessage(), e);
        }
    }

    private int runWorkload(Workload workload) throws IOException, InterruptedException {
        PrintWriter messages = output.getErrorWriter();
        int budget = workload.header().budget();
        try (TemporaryDirectory temporary = TemporaryDirectory.create()) {
            messages.printf(
                    "Starting %d coordinators and %d workers, with a budget of %d builds.%n",
                    COORDINATOR_COUNT, WORKER_COUNT, budget);
            ClusterDirectory directory = new ClusterDirectory(temporary.getPath());
            ClusterDefinition definition = ClusterDefinition.createOnFreePorts(COORDINATOR_COUNT, budget);
            directory.writeLocalCluster(definition, WORKER_COUNT);
            LocalCluster.load(directory).startNodes(NodeLifetime.OWNED);

            messages.printf(
                    "Replaying %d minutes of peak load (%d changes, simulated builds) at %d times real speed.%n",
                    loadMinutes, workload.changes().size(), speedup);
            QueueClient client = new QueueClient(definition.createClientConfig(), Replay.RETRY_TIMEOUT);
            ReplayOptions options =
                    new ReplayOptions(speedup, null, directory.root().resolve("history.jsonl"));
            ReplayResult replay = new Replay(client, workload, options, messages).runWorkload();
            RunRecords records = RunRecords.readRecords(
                    RecordFiles.findFiles(List.of(directory.root())), EventSource.fromCluster(client));
            return VerifiedReplay.reportResult(
                    replay, Verification.checkRecords(records, Verification.DEFAULT_TOLERANCE_MS), output);
        }
    }
}

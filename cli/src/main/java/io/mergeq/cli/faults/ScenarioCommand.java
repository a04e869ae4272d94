package io.mergeq.cli.faults;

import io.mergeq.cli.Converters;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.client.OptionChecks;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.replay.ReplayResult;
import io.mergeq.cli.verify.CheckResult;
import io.mergeq.cli.verify.EventIndex;
import io.mergeq.cli.verify.EventSource;
import io.mergeq.cli.verify.RecordFiles;
import io.mergeq.cli.verify.RunRecords;
import io.mergeq.cli.verify.Verification;
import io.mergeq.cli.verify.VerifiedReplay;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.HostPort;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.Timings;
import io.mergeq.simulator.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a cluster, runs peak load while a subclass injects faults, and verifies the records. */
abstract class ScenarioCommand implements Callable<Integer> {
    private static final int COORDINATOR_COUNT = 3;
    private static final int WORKER_COUNT = 4;
    /** The workload time after which peak load fills the budget. */
    private static final Duration WARM_UP = Duration.ofMinutes(20);

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description =
                    "A new directory that keeps the cluster's files and the records. Default: a temporary one, which is kept only after a failure.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            converter = Converters.PositiveInt.class,
            description = "The first of 24 consecutive loopback ports. Default: free ports.")
    private Optional<Integer> basePort = Optional.empty();

    @Mixin
    RecordedLoad load = new RecordedLoad();

    @Mixin
    private OutputOptions output = new OutputOptions();

    /** Returns the real time for which changes arrive. */
    abstract Duration getLoadDuration();

    abstract void injectFaults(FaultCluster cluster, FaultInjector injector) throws IOException, InterruptedException;

    /** Returns the results of the scenario's own goals. */
    abstract List<CheckResult> checkGoals(RunRecords records);

    Timings getTimings() {
        return Timings.DEFAULT;
    }

    int getBudget(Workload workload) {
        return workload.header().budget();
    }

    Duration getWarmUp() {
        return WARM_UP.dividedBy(load.speedup);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Timings timings = getTimings();
        Workload workload = load.generateWorkload(getLoadDuration());
        Path root = dataDirectory == null
                ? Files.createTempDirectory("mergeq-faults-")
                : LoadCommand.createEmptyDirectory(dataDirectory);
        output.getErrorWriter()
                .printf(
                        "Running %d changes of peak load for %d s with seed %d. Records: %s%n",
                        workload.changes().size(), getLoadDuration().toSeconds(), load.seed, root)
                .flush();
        ReplayResult replay;
        try (FaultCluster cluster = startCluster(new ClusterDirectory(root), getBudget(workload), timings)) {
            FaultInjector injector = new FaultInjector(cluster, new FaultLog(root, output.getErrorWriter()));
            replay = load.runLoad(
                    cluster.getClientConfig(),
                    workload,
                    root,
                    output.getErrorWriter(),
                    () -> injectFaults(cluster, injector));
            cluster.listAllNodes().forEach(FaultCluster::requireRunning);
        }
        RunRecords records = RunRecords.readRecords(
                RecordFiles.findFiles(List.of(root)), EventSource.fromFile(root.resolve(RecordedLoad.EVENT_LOG_NAME)));
        Verification verification = Verification.checkRecords(records, Verification.DEFAULT_TOLERANCE_MS)
                .withChecks(checkGoals(records));
        int exitStatus = VerifiedReplay.reportResult(replay, verification, output);
        if (dataDirectory == null) {
            DiskFaults.deleteDirectory(root);
        }
        return exitStatus;
    }

    static CheckResult createGoalResult(String name, boolean isMet, String detail) {
        return new CheckResult(name, "faults", isMet ? CheckResult.Status.HOLDS : CheckResult.Status.VIOLATED, detail);
    }

    static boolean isCancelledOnSuspicion(EventIndex.BuildEvents build) {
        return "session_suspected".equals(build.cancelReason);
    }

    static CheckResult checkNoBuildLost(RunRecords records) {
        long lostCount = records.log().getBuilds().stream()
                .filter(build -> "lost".equals(build.result) || isCancelledOnSuspicion(build))
                .count();
        return createGoalResult(
                "continuity",
                lostCount == 0,
                "%d of %d builds were lost or cancelled with their session"
                        .formatted(lostCount, records.log().getBuilds().size()));
    }

    private FaultCluster startCluster(ClusterDirectory directory, int budget, Timings timings) throws IOException {
        int nodePortCount = COORDINATOR_COUNT * ClusterDefinition.PORTS_PER_COORDINATOR;
        int portCount = nodePortCount + FaultCluster.countProxyPorts(COORDINATOR_COUNT, WORKER_COUNT);
        int firstPort = basePort.orElseGet(() -> LoopbackPorts.findFreeRange(portCount));
        OptionChecks.checkRange("--base-port", firstPort, 1, HostPort.MAX_PORT + 1 - portCount);
        directory.writeLocalCluster(
                ClusterDefinition.create(
                        Collections.nCopies(COORDINATOR_COUNT, HostPort.LOOPBACK_HOST),
                        firstPort,
                        budget,
                        Optional.empty()),
                WORKER_COUNT);
        for (LocalNode node : LocalCluster.load(directory).listNodes(NodeRole.COORDINATOR)) {
            node.coordinator()
                    .orElseThrow()
                    .withTimings(timings)
                    .save(NodeRole.COORDINATOR.getConfigFile(node.directory()));
        }
        return FaultCluster.start(directory, firstPort + nodePortCount);
    }
}

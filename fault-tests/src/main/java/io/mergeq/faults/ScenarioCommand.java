package io.mergeq.faults;

import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.replay.ReplayResult;
import io.mergeq.cli.verify.VerifiedReplay;
import io.mergeq.config.Timings;
import io.mergeq.simulator.workload.Workload;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import io.mergeq.verification.cluster.Verification;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** Starts a cluster, runs peak load while a subclass injects faults, and verifies the records. */
abstract class ScenarioCommand implements Callable<Integer> {
    /** The workload time after which peak load fills the budget. */
    private static final Duration WARM_UP = Duration.ofMinutes(20);

    @Mixin
    private FaultClusterOptions clusterOptions = new FaultClusterOptions();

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
        Path root = clusterOptions.createDirectory();
        output.getErrorWriter()
                .printf(
                        "Running %d changes of peak load for %d s with seed %d. Records: %s%n",
                        workload.changes().size(), getLoadDuration().toSeconds(), load.seed, root)
                .flush();
        ReplayResult replay;
        try (FaultCluster cluster =
                clusterOptions.startCluster(root, getBudget(workload), timings, definition -> definition)) {
            FaultInjector injector = new FaultInjector(cluster, new FaultLog(root, output.getErrorWriter()));
            replay = load.runLoad(
                    cluster.getClientConfig(),
                    workload,
                    root,
                    output.getErrorWriter(),
                    () -> injectFaults(cluster, injector));
            cluster.listAllNodes().forEach(FaultCluster::requireRunning);
        }
        RunRecords records = RecordDirectory.readRecords(root);
        Verification verification = Verification.checkRecords(records, Verification.DEFAULT_TOLERANCE_MS)
                .withChecks(checkGoals(records));
        int exitStatus = VerifiedReplay.reportResult(replay, verification, output);
        clusterOptions.deleteIfTemporary(root);
        return exitStatus;
    }
}

package io.mergeq.faults;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.replay.Replay;
import io.mergeq.cli.verify.VerificationOutput;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.faults.git.BranchLoad;
import io.mergeq.faults.git.MainlineCheck;
import io.mergeq.faults.git.PlantedRepository;
import io.mergeq.faults.git.ProcessTreeSampler;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.RunRecords;
import io.mergeq.verification.cluster.Verification;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fault-tests/run git}. */
@Command(
        name = "git",
        description = "Land generated branches with real builds, while coordinators and workers are killed and paused.")
final class GitFaultsCommand implements Callable<Integer> {
    private static final int BUDGET = 12;
    private static final int MAX_BRANCH_COUNT = 10_000;
    static final List<Fault> FAULTS = List.of(Fault.KILL, Fault.PAUSE_PAST_LEASE);

    /** Longer than a lease and its margin, and shorter than a long build. */
    private static final long WORKER_PAUSE_MS = 9_000;

    @Option(names = "--branches", paramLabel = "N", description = "The number of branches. Default: ${DEFAULT-VALUE}.")
    private int branchCount = 300;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "The seed of the branches and the faults. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Mixin
    private FaultClusterOptions clusterOptions = new FaultClusterOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionChecks.checkRange("--branches", branchCount, PlantedRepository.MIN_BRANCH_COUNT, MAX_BRANCH_COUNT);
        Path root = clusterOptions.createDirectory();
        output.getErrorWriter()
                .printf("Submitting %d branches with seed %d. Records: %s%n", branchCount, seed, root)
                .flush();
        PlantedRepository repository = PlantedRepository.create(root.resolve("remote.git"), branchCount, seed);
        ProcessTreeSampler sampler = new ProcessTreeSampler();
        List<CheckResult> clusterChecks = runCluster(root, repository, sampler);
        RunRecords records = RecordDirectory.readRecords(root);
        Verification verification = Verification.checkRecords(records, Verification.DEFAULT_TOLERANCE_MS)
                .withChecks(List.of(sampler.checkReleases(records.log())))
                .withChecks(clusterChecks)
                .withChecks(new MainlineCheck(repository, root.resolve("clone")).checkMainline())
                .withChecks(List.of(FaultGoals.checkRecovery(records)));
        output.printResult(verification, writer -> VerificationOutput.printTable(verification, writer));
        VerificationOutput.rejectStatus(verification, CheckResult.Status.VIOLATED);
        clusterOptions.deleteIfTemporary(root);
        return ExitStatus.SUCCESS;
    }

    private List<CheckResult> runCluster(Path root, PlantedRepository repository, ProcessTreeSampler sampler)
            throws IOException, InterruptedException {
        BuildConfig build = repository.createBuildConfig(sampler.getProcessTag());
        try (FaultCluster cluster = clusterOptions.startCluster(
                        root,
                        BUDGET,
                        RandomFaultsCommand.createTimings(RandomFaultsCommand.MAX_TIMING_DIVISOR),
                        // The checks expect that the earlier change wins a conflict. The submissions overload the
                        // queue, so with groups a later change could overtake it. BacklogConflictTest has groups.
                        definition -> definition
                                .withMaxGroupSize(1)
                                .withRepository(RepositoryConfig.of(build.repositoryUrl()), build));
                TaskGroup tasks = new TaskGroup()) {
            QueueClient client = new QueueClient(cluster.getClientConfig(), Replay.RETRY_TIMEOUT);
            BranchLoad load = new BranchLoad(client, repository.branches());
            FaultInjector injector = new FaultInjector(cluster, new FaultLog(root, output.getErrorWriter()));
            AtomicBoolean hasPendingChanges = new AtomicBoolean(true);
            AtomicBoolean hasBuilds = new AtomicBoolean(true);
            tasks.startTask(() -> sampler.sampleWhile(hasBuilds::get));
            tasks.startTask(() -> {
                load.runLoad();
                hasPendingChanges.set(false);
            });
            tasks.startTask(() -> {
                // The schedule's pauses end too soon after a lease's expiry to show a build that outlives it.
                FaultCluster.waitUntil(
                        "a long build",
                        () -> sampler.findLiveBuilds().stream().anyMatch(PlantedRepository::isLongBuild)
                                || !hasPendingChanges.get());
                pauseWorkers(injector, cluster.listNodes(NodeRole.WORKER));
                new FaultSchedule(cluster, injector, FAULTS, load::findEndlessBuildWorker)
                        .injectFaults(seed, hasPendingChanges::get);
                load.awaitIdleQueue();
                hasBuilds.set(false);
            });
            tasks.awaitTasks();
            RecordDirectory.saveEventLog(client, root);
            return Stream.concat(sampler.checkProcesses(BUDGET).stream(), load.checkVerdicts().stream())
                    .toList();
        }
    }

    private void pauseWorkers(FaultInjector injector, List<LocalNode> workers)
            throws IOException, InterruptedException {
        try (TaskGroup tasks = new TaskGroup()) {
            for (LocalNode worker : workers) {
                tasks.startTask(() -> injector.injectFault(
                        Fault.PAUSE_PAST_LEASE, worker, new Random(seed), () -> Thread.sleep(WORKER_PAUSE_MS)));
            }
            tasks.awaitTasks();
        }
    }
}

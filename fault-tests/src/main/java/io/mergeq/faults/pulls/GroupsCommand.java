package io.mergeq.faults.pulls;

import io.mergeq.api.client.ControlClient;
import io.mergeq.api.events.LogEvent;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import io.mergeq.verification.cluster.CheckResult;
import io.mergeq.verification.cluster.EventSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fault-tests/run groups}. */
@Command(
        name = "groups",
        showDefaultValues = true,
        description = "Land a burst of pull requests on Gitea in groups, and compare each push with the tested trees.")
public final class GroupsCommand implements Callable<Integer> {
    @Option(names = "--pull-requests", paramLabel = "N", description = "The number of pull requests.")
    private int pullRequestCount = 60;

    @Option(names = "--budget", paramLabel = "N", description = "Maximum builds at once.")
    private int budget = 4;

    @Option(names = "--build-s", paramLabel = "S", description = "The duration of a build.")
    private int buildDurationS = 15;

    @Option(
            names = "--max-builds",
            paramLabel = "N",
            description = "The most builds of any kind that the run may fund.")
    private int maxBuildCount = 44;

    @Option(names = "--queue-first", description = "Start no build until every pull request is queued.")
    private boolean queuesFirst;

    @Option(names = "--cluster-option", paramLabel = "OPTION", description = "An option for 'mergeq cluster up'.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the pull requests.")
    private long seed = 1;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionChecks.checkRange("--pull-requests", pullRequestCount, GroupsWorkload.SPECIAL_COUNT, 1_000);
        Path root = Deployment.createDirectory();
        output.getErrorWriter()
                .printf("Running with seed %d. After a failure, the files stay in %s%n", seed, root)
                .flush();
        PullRequestReport report = new PullRequestReport(runScenario(root), List.of(), List.of());
        report.printReport(output);
        if (!report.isSatisfied()) {
            return ExitStatus.NEGATIVE_RESULT;
        }
        Directories.deleteDirectory(root);
        return ExitStatus.SUCCESS;
    }

    private List<CheckResult> runScenario(Path root) throws IOException, InterruptedException {
        TestRepository repository = new TestRepository(root.resolve("clone"), Map.of("print-tree", "\n"));
        GiteaServer host = new GiteaServer(root.resolve("gitea"), LoopbackPorts.findFreeRange(1));
        Deployment.Settings settings = new Deployment.Settings(
                seed, budget, Duration.ofSeconds(buildDurationS), /* usesBuildbot= */ false, clusterOptions);
        try (Deployment deployment = new Deployment(root, host, repository, settings)) {
            deployment.connectHost();
            PushAudit pushes = new PushAudit(deployment, host);
            pushes.recordPushes();
            host.addHook("pre-receive", GroupsWorkload.PRE_RECEIVE_HOOK);
            GroupsWorkload workload = new GroupsWorkload(deployment, pullRequestCount, seed);
            ControlClient controls = deployment.getClient().getControls();
            controls.setBudget(queuesFirst ? 0 : budget);
            workload.queuePullRequests();
            controls.setBudget(budget);
            workload.awaitFinalStates();
            deployment.waitUntil(
                    "an idle queue",
                    () -> EventSource.isIdle(deployment.getClient().getQueueSummary()));
            List<CheckResult> checks = new ArrayList<>();
            checks.add(CheckResult.ofViolations(
                    "states",
                    "code host",
                    "all " + pullRequestCount + " pull requests reached their expected states",
                    workload.listFailures()));
            checks.addAll(new MainlineAudit(deployment).checkMainline());
            checks.addAll(pushes.checkPushes(workload.getModules()));
            checks.add(checkBuildCount(deployment, root.resolve("events.jsonl")));
            deployment.runMergeq(List.of("verify"));
            return checks;
        }
    }

    private CheckResult checkBuildCount(Deployment deployment, Path eventFile) throws IOException {
        EventSource.fromCluster(deployment.getClient()).saveEntries(eventFile);
        Map<String, Integer> countsByKind = new TreeMap<>();
        EventSource.fromFile(eventFile).readEntries(entry -> {
            if (entry.event() instanceof LogEvent.BuildFunded funded) {
                boolean isGroup = funded.members() != null && funded.members().size() > 1;
                countsByKind.merge(funded.kind() + (isGroup ? " group" : ""), 1, Integer::sum);
            }
        });
        int buildCount =
                countsByKind.values().stream().mapToInt(Integer::intValue).sum();
        return CheckResult.of(
                "efficiency",
                "event log",
                buildCount <= maxBuildCount,
                buildCount + " builds, with a limit of " + maxBuildCount + ": " + countsByKind);
    }
}

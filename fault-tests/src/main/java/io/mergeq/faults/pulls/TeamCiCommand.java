package io.mergeq.faults.pulls;

import com.google.common.collect.Iterables;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OptionChecks;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import io.mergeq.faults.FaultInjector;
import io.mergeq.faults.TaskGroup;
import io.mergeq.faults.pulls.github.ActionsRunner;
import io.mergeq.faults.pulls.github.GitHubServer;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fault-tests/run team-ci}. */
@Command(
        name = "team-ci",
        showDefaultValues = true,
        description =
                "Land pull requests on the team's CI, without a worker, while the leader, the host and the CI are killed.")
public final class TeamCiCommand implements Callable<Integer> {
    private static final Duration OUTAGE = Duration.ofSeconds(3);

    @Option(
            names = "--github",
            description = "Use the GitHub test server and its Actions instead of Gitea and Buildbot.")
    private boolean usesGitHub;

    @Option(
            names = "--pipeline",
            paramLabel = "NAME",
            description = "With --github, the workflows: ${COMPLETION-CANDIDATES}.")
    private ActionsRunner.Pipeline pipeline = ActionsRunner.Pipeline.SIMPLE;

    @Option(names = "--require-groups", description = "Fail unless a build has landed several pull requests.")
    private boolean requiresGroups;

    @Option(
            names = "--restore",
            description = "At the end, restore a backup while runs of further pull requests are open.")
    private boolean restores;

    @Option(names = "--pull-requests", paramLabel = "N", description = "The number of pull requests.")
    private int pullRequestCount = 200;

    @Option(names = "--rate", paramLabel = "N", description = "Pull requests per hour.")
    private int ratePerHour = 900;

    @Option(names = "--budget", paramLabel = "N", description = "Maximum runs at once.")
    private int budget = 8;

    @Option(names = "--check-s", paramLabel = "S", description = "The duration of a check.")
    private int checkDurationS = 2;

    @Option(
            names = "--ci-timeout-s",
            paramLabel = "S",
            description = "The timeout that Buildbot enforces, and that of a run's start.")
    private int ciTimeoutS = 20;

    @Option(names = "--ci-outage-s", paramLabel = "S", description = "How long the CI stays down.")
    private int ciOutageS = 30;

    @Option(
            names = "--fault-interval-s",
            paramLabel = "S",
            description =
                    "The time between faults, which also affect webhooks. With 0, nothing fails and delays are comparable.")
    private int faultIntervalS = 40;

    @Option(names = "--lose-push", description = "Let Buildbot lose the first push after each of its kills.")
    private boolean losesPushes;

    @Option(names = "--no-cancellation", description = "Give mergeq no access to Buildbot.")
    private boolean omitsCancellation;

    @Option(
            names = "--idle-s",
            paramLabel = "S",
            description = "How long to count the requests of the idle queue to Gitea afterwards.")
    private int idleDurationS;

    @Option(
            names = "--baseline",
            paramLabel = "MERGEQ",
            description = "Another release, whose idle queue must not send fewer requests.")
    private Optional<Path> baselineLauncher = Optional.empty();

    @Option(names = "--cluster-option", paramLabel = "OPTION", description = "An option for 'mergeq cluster up'.")
    private List<String> clusterOptions = new ArrayList<>();

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the pull requests and the webhook faults.")
    private long seed = 1;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionChecks.checkRange("--pull-requests", pullRequestCount, 1, 10_000);
        OptionChecks.checkRange("--rate", ratePerHour, 1, 1_000_000);
        OptionChecks.checkRange(
                "--idle-s", idleDurationS, baselineLauncher.isPresent() ? 1 : 0, usesGitHub ? 0 : 3_600);
        Path root = Deployment.createDirectory();
        printProgress("Running with seed " + seed + ". After a failure, the files stay in " + root);
        PullRequestReport report = runScenario(root);
        report.printReport(output);
        if (!report.isSatisfied()) {
            return ExitStatus.NEGATIVE_RESULT;
        }
        Directories.deleteDirectory(root);
        return ExitStatus.SUCCESS;
    }

    private PullRequestReport runScenario(Path root) throws IOException, InterruptedException {
        TeamCiWorkload workload = new TeamCiWorkload(root.resolve("records"));
        TestRepository repository =
                workload.createRepository(root.resolve("clone"), Duration.ofSeconds(checkDurationS));
        int port = LoopbackPorts.findFreeRange(1);
        TestHost host = usesGitHub
                ? new GitHubServer(root.resolve("github"), port)
                : new GiteaServer(root.resolve("gitea"), port);
        try (Deployment deployment = new Deployment(
                        root, host, repository, Deployment.Settings.forTeamCi(seed, budget, clusterOptions));
                TestCi ci = startCi(root.resolve("ci"), host)) {
            connectHost(deployment, ci);
            runPullRequests(deployment, ci, workload);
            TeamCiAudit audit = new TeamCiAudit(deployment, ci, workload);
            List<CheckResult> checks = new ArrayList<>();
            if (restores) {
                printProgress("Restoring a backup while runs are open");
                restoreDuringRuns(root.resolve("backup.zip"), deployment, ci, workload);
            }
            workload.listFailures().forEach(this::printProgress);
            checks.add(CheckResult.ofViolations(
                    "states",
                    "code host",
                    "all " + pullRequestCount + " pull requests reached their expected states",
                    workload.listFailures()));
            checks.add(audit.checkCleanup());
            checks.addAll(audit.checkRuns(budget));
            checks.addAll(new MainlineAudit(deployment).checkMainline());
            checks.add(audit.checkTestedTrees());
            if (requiresGroups) {
                checks.add(audit.checkGroups());
            }
            checks.addAll(host.checkTraffic());
            List<DelayReport.Delay> delays =
                    checks.stream().allMatch(check -> check.status() == CheckResult.Status.HOLDS)
                            ? List.of(audit.computeLandingDelay(readReportTimesMs(host, ci)))
                            : List.of();
            List<RequestLog.Traffic> traffic = List.of();
            if (idleDurationS > 0) {
                // Gitea's log would not tell the CI's anonymous polls from the queue's.
                ci.close();
                traffic = new IdleTraffic(Duration.ofSeconds(idleDurationS))
                        .measureTraffic((GiteaServer) host, root.resolve("baseline"), baselineLauncher);
                IdleTraffic.compareTraffic(traffic).ifPresent(checks::add);
            }
            return new PullRequestReport(checks, delays, traffic);
        }
    }

    /** Buildbot gets more workers than the budget, so that only mergeq can limit the runs. */
    private TestCi startCi(Path directory, TestHost host) throws IOException {
        return host instanceof GiteaServer gitea
                ? new BuildbotServer(directory, gitea, budget + 2, Duration.ofSeconds(ciTimeoutS))
                : new ActionsRunner((GitHubServer) host, directory, pipeline);
    }

    private void connectHost(Deployment deployment, TestCi ci) {
        deployment.connectHost(Iterables.toArray(
                Iterables.concat(
                        Iterables.transform(TestCi.CHECKS, "--ci-check="::concat),
                        ci.getConnectArguments(!omitsCancellation),
                        usesGitHub
                                ? List.of()
                                : List.of(
                                        "--ci-timeout=" + ciTimeoutS + "s", "--ci-start-timeout=" + ciTimeoutS + "s")),
                String.class));
    }

    /** Injects the faults in turn until the last pull request is open, and each at least once. */
    private void runPullRequests(Deployment deployment, TestCi ci, TeamCiWorkload workload)
            throws IOException, InterruptedException {
        List<Map.Entry<String, FaultInjector.Action>> faults = faultIntervalS == 0
                ? List.of()
                : List.of(
                        Map.entry("the leader", () -> deployment.killLeader(OUTAGE)),
                        Map.entry("the CI", () -> killCi(ci)),
                        Map.entry("the code host", () -> deployment.killHost(OUTAGE)));
        Runnable trial = () -> deployment.connectHost("--check", "--ci-start-timeout=5m");
        if (!faults.isEmpty()) {
            trial.run();
        }
        deployment.getWebhooks().setMode(faults.isEmpty() ? WebhookProxy.Mode.RELIABLE : WebhookProxy.Mode.FAULTY);
        AtomicBoolean opening = new AtomicBoolean(true);
        try (TaskGroup tasks = new TaskGroup();
                TaskGroup pullRequests = new TaskGroup()) {
            if (faults.isEmpty()) {
                // It then shares a push with the first pull request.
                tasks.startTask(trial::run);
            }
            tasks.startTask(() -> {
                for (int index = 0; index < faults.size() || (opening.get() && !faults.isEmpty()); index++) {
                    Thread.sleep(Duration.ofSeconds(faultIntervalS).toMillis());
                    Map.Entry<String, FaultInjector.Action> fault = faults.get(index % faults.size());
                    printProgress("Killing " + fault.getKey() + " after "
                            + deployment.getPullRequests().size() + " pull requests");
                    fault.getValue().run();
                }
            });
            tasks.startTask(() -> {
                workload.startPullRequests(deployment, pullRequests, pullRequestCount, ratePerHour, seed);
                opening.set(false);
                pullRequests.awaitTasks();
            });
            tasks.awaitTasks();
        }
    }

    private void killCi(TestCi ci) throws IOException, InterruptedException {
        if (losesPushes && ci instanceof BuildbotServer buildbot) {
            buildbot.loseNextPush();
        }
        ci.killServer(Duration.ofSeconds(ciOutageS));
    }

    /** The restored cluster has no record of the runs that are open at its start. */
    private void restoreDuringRuns(Path backup, Deployment deployment, TestCi ci, TeamCiWorkload workload)
            throws IOException {
        deployment.runClientCommand("backup", backup.toString());
        long startMs = System.currentTimeMillis();
        workload.setChecksBlocked(true);
        List<TestPullRequest> pullRequests = workload.queueValidPullRequests(deployment, "restored", budget);
        deployment.waitUntil(
                "an open run",
                () -> ci.listRuns().stream()
                        .anyMatch(run -> run.startMs() >= startMs && run.endMs() == Long.MAX_VALUE));
        deployment.runMergeq(List.of("cluster", "down"));
        deployment.runMergeq(List.of("restore", backup.toString()));
        deployment.runMergeq(List.of("cluster", "up"));
        deployment.runClientCommand("resume", "--all-queues");
        deployment.waitUntil(
                "the adoption of a run",
                () -> deployment.runClientCommand("events").contains("run_adopted"));
        workload.setChecksBlocked(false);
        pullRequests.forEach(TestPullRequest::expectMerged);
    }

    /** Returns when {@code host} received the last result for each commit. Actions is part of its host. */
    private static Map<String, Long> readReportTimesMs(TestHost host, TestCi ci) {
        return host instanceof GiteaServer gitea
                ? gitea.readRequestLog().computeStatusTimesMs()
                : ci.listRuns().stream().collect(Collectors.toMap(TestCi.Run::commit, TestCi.Run::endMs));
    }

    private void printProgress(String text) {
        output.getErrorWriter()
                .printf("%tT %s%n", LocalTime.now(ZoneOffset.UTC), text)
                .flush();
    }
}

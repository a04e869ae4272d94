package io.mergeq.faults.pulls;

import com.google.common.base.Preconditions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.Main;
import io.mergeq.cli.OutputOptions;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import io.mergeq.faults.FaultInjector;
import io.mergeq.faults.pulls.github.GitHubServer;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code benchmarks/run pull-requests}. */
@Command(
        name = "benchmarks/run pull-requests",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Take pull requests to their final states while the leader, the servers and webhooks fail.")
public final class PullRequestsCommand implements Callable<Integer> {
    private static final Duration OUTAGE = Duration.ofSeconds(3);

    @Option(names = "--github", description = "Use the GitHub test server instead of Gitea.")
    private boolean usesGitHub;

    @Option(names = "--no-buildbot", description = "Build on permanent workers instead of Buildbot.")
    private boolean omitsBuildbot;

    @Option(names = "--scenarios", description = "The number of scenarios, each with one or two pull requests.")
    private int scenarioCount = 300;

    @Option(names = "--rate", description = "Scenarios per hour.")
    private int ratePerHour = 1_200;

    @Option(names = "--budget", description = "Maximum builds at once.")
    private int budget = 12;

    @Option(names = "--build-s", description = "The duration of a build.")
    private int buildDurationS = 2;

    @Option(
            names = "--fault-interval-s",
            description = "The time between faults. With 0, nothing fails and delays are comparable.")
    private int faultIntervalS = 45;

    @Option(names = "--seed", description = "The seed of the scenarios and the webhook faults.")
    private long seed = 1;

    @Option(names = "--connect-option", paramLabel = "OPTION", description = "An option for 'mergeq connect'.")
    private List<String> connectOptions = new ArrayList<>();

    @Mixin
    private BacklogOptions backlog = new BacklogOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    public static void main(String[] arguments) {
        System.exit(Main.configureCommandLine(new CommandLine(new PullRequestsCommand()))
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Preconditions.checkArgument(
                !usesGitHub || backlog.queuedCount == 0, "--queued cannot be combined with --github");
        Preconditions.checkArgument(
                backlog.giteaUrl.map(url -> url.getPort() > 0).orElse(true), "--gitea-url must have a port");
        Preconditions.checkArgument(
                backlog.idleDurationS > 0 && backlog.arrivalCount > 0 && backlog.setupThreadCount > 0,
                "--idle-s, --arrivals and --setup-threads must be positive");
        Path root = Deployment.createDirectory();
        output.getErrorWriter()
                .printf("Running with seed %d. After a failure, the files stay in %s%n", seed, root)
                .flush();
        PullRequestReport result = runScenarios(root);

        result.printReport(output);
        if (!result.isSatisfied()) {
            return ExitStatus.NEGATIVE_RESULT;
        }
        Directories.deleteDirectory(root);
        return ExitStatus.SUCCESS;
    }

    private PullRequestReport runScenarios(Path root) throws IOException, InterruptedException {
        int port = LoopbackPorts.findFreeRange(1);
        TestHost host = usesGitHub
                ? new GitHubServer(root.resolve("github"), port)
                : new GiteaServer(
                        root.resolve("gitea"),
                        backlog.giteaUrl.orElse(GiteaServer.createLoopbackUrl(port)),
                        backlog.giteaSettingsFile);
        Deployment.Settings settings = new Deployment.Settings(
                seed, budget, Duration.ofSeconds(buildDurationS), !omitsBuildbot, List.of(Scenario.NO_GROUPS_ARGUMENT));
        if (backlog.queuedCount > 0 && host instanceof GiteaServer gitea) {
            return new BacklogSetup(root, gitea, backlog, settings, connectOptions, output.getErrorWriter())
                    .runBenchmark(ratePerHour);
        }
        try (Deployment deployment = new Deployment(root, host, settings)) {
            deployment.connectHost(connectOptions.toArray(String[]::new));
            List<FaultInjector.Action> faults = List.of();
            if (faultIntervalS > 0) {
                deployment.getWebhooks().setMode(WebhookProxy.Mode.FAULTY);
                faults = deployment.listFaults(OUTAGE);
            }
            List<CheckResult> checks = new PullRequestRun(deployment, seed)
                    .runScenarios(scenarioCount, ratePerHour, faults, Duration.ofSeconds(faultIntervalS), budget);
            return new PullRequestReport(
                    checks,
                    new DelayReport(deployment.getClient()).computeDelays(deployment.getPullRequests()),
                    List.of());
        }
    }
}

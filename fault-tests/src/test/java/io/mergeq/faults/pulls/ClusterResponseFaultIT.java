package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.Directories;
import io.mergeq.faults.pulls.github.GitHubServer;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Takes a cluster through every scenario while each kind of response is replaced by empty ones, an error and a lost reply. */
@RequiresSandbox
@EnabledIfSystemProperty(named = "mergeq.responseFaults", matches = "true", disabledReason = "it takes several minutes")
class ClusterResponseFaultIT {
    private static final int BUDGET = 8;
    private static final long SEED = 1;

    @Test
    void everyScenarioConvergesOnGitea() throws IOException, InterruptedException {
        InstalledPrograms.requireProgram("gitea");
        Path root = Deployment.createDirectory();
        runScenarios(root, new GiteaServer(root.resolve("host"), LoopbackPorts.findFreeRange(1)), "/statuses/N");
    }

    @Test
    void everyScenarioConvergesOnGitHub() throws IOException, InterruptedException {
        assumeTrue(
                System.getenv(GitHubServer.PACKAGES_VARIABLE) != null || "true".equals(System.getenv("CI")),
                GitHubServer.PACKAGES_VARIABLE + " is not set");
        Path root = Deployment.createDirectory();
        runScenarios(root, new GitHubServer(root.resolve("host"), LoopbackPorts.findFreeRange(1)), "/check-runs");
    }

    private static void runScenarios(Path root, TestHost host, String statusPath)
            throws IOException, InterruptedException {
        Deployment.Settings settings = new Deployment.Settings(
                SEED,
                BUDGET,
                Duration.ofMillis(200),
                false,
                List.of("--coordinators=1", "--workers=1", Scenario.NO_GROUPS_ARGUMENT));
        try (ResponseFaultProxy proxy = new ResponseFaultProxy(
                        URI.create(host.getCloneUrl().replace("/" + TestHost.REPOSITORY + ".git", "")));
                Deployment deployment = new Deployment(
                        root,
                        host,
                        new TestRepository(root.resolve("clone")),
                        proxy.getUrl() + "/" + TestHost.REPOSITORY + ".git",
                        settings)) {
            host.enableBranchDeletion();
            deployment.connectHost("--poll-interval=1s");
            proxy.replaceEachKind();

            assertThat(new PullRequestRun(deployment, SEED)
                            .runScenarios(Scenario.Kind.values().length, 18_000, List.of(), Duration.ZERO, BUDGET))
                    .allMatch(check -> check.status() == CheckResult.Status.HOLDS);

            Set<String> expectedBranches = deployment.getPullRequests().stream()
                    .filter(pullRequest -> pullRequest.findLanding().isEmpty())
                    .map(TestPullRequest::getBranch)
                    .collect(Collectors.toSet());
            deployment.waitUntil(
                    "only the branches " + expectedBranches,
                    () -> listScenarioBranches(deployment).equals(expectedBranches));
            assertThat(String.join("\n", proxy.getRequestKinds())).contains(statusPath, "/comments", "/labels/");
        }
        Directories.deleteDirectory(root);
    }

    private static Set<String> listScenarioBranches(Deployment deployment) {
        return deployment
                .getRepository()
                .runGit("ls-remote", "--heads", deployment.queryHost(TestHost::getCloneUrl), "*-*")
                .lines()
                .map(line -> line.replaceFirst(".*refs/heads/", ""))
                .collect(Collectors.toSet());
    }
}

package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.mergeq.api.CiRunList;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.RequiredCiChecks;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with one job on its workers and one on a CI, whose statuses the test posts to a real Gitea. */
@RequiresSandbox
class TeamCiOperationsIT {
    private static final String ACCOUNT = "ci-bot";
    private static final String CHECK = "ci/windows";
    private static final String JOBS = """
            format: mergeq-jobs/1
            jobs:
              - {name: lint, command: sh check.sh}
              - {name: windows, checks: [ci/windows]}
            """;

    private GiteaServer gitea;
    private Deployment deployment;

    @BeforeEach
    void connectCluster() throws IOException {
        InstalledPrograms.requireProgram("gitea");
        Path root = Deployment.createDirectory();
        gitea = new GiteaServer(root.resolve("gitea"), LoopbackPorts.findFreeRange(1));
        gitea.createWriter(ACCOUNT);
        deployment = new Deployment(
                root,
                gitea,
                new TestRepository(root.resolve("clone"), Map.of(".mergeq/jobs.yaml", JOBS)),
                new Deployment.Settings(
                        1,
                        4,
                        Duration.ZERO,
                        false,
                        List.of("--coordinators=1", "--workers=1", "--policy=single-path")));
        deployment.connectHost("--ci-account=" + ACCOUNT);
    }

    @AfterEach
    void stopCluster() throws IOException {
        if (deployment != null) {
            deployment.closeAndDelete();
        }
    }

    @Test
    void twoQueuesShareTheBranchesAndARestoreChargesThem() {
        runClientCommand("queue", "add", "release", "--branch=release");
        TestPullRequest first = enterQueue("first", "main");
        TestPullRequest backport = enterQueue("backport", "release");
        CiRunList.CiRun released = awaitPushedRun("default");
        String firstBackportRun = awaitPushedRun("release").id();
        assertThat(runClientCommand("ci", "release", firstBackportRun)).contains(firstBackportRun + " released");
        CiRunList.CiRun backportRun = awaitPushedRun("release");

        postStatus(TestHost.WRITERS.get(0), released, "success");
        assertThat(runClientCommand("ci", "runs")).contains(released.branch(), CHECK + " unreported");
        assertThat(runClientCommand("ci", "release", released.id())).contains(released.id() + " released");
        CiRunList.CiRun replacement = awaitPushedRun("default");
        assertThat(replacement.build()).isEqualTo(released.build());
        assertThat(runClientCommand(
                        "ci", "upload", replacement.branch(), "../test-reports/src/test/resources/reports/pytest"))
                .contains("tests 8, failures 4");
        assertThat(runClientCommand("explain", replacement.change()))
                .contains("tests.test_cart#test_fails, in " + replacement.build());
        postStatus(ACCOUNT, replacement, "success");
        first.expectMerged();
        awaitBranches(List.of(backportRun.branch()));
        postStatus(ACCOUNT, backportRun, "success");
        backport.expectMerged();
        awaitBranches(List.of());
        assertThat(deployment.runMergeq(List.of("verify"))).contains("2 more passed on the team's CI");

        String backup = deployment
                .getClusterDirectory()
                .root()
                .resolveSibling("queue.zip")
                .toString();
        runClientCommand("backup", backup);
        enterQueue("lost", "main");
        CiRunList.CiRun lost = awaitPushedRun("default");
        postStatus(ACCOUNT, lost, "pending");
        deployment.runMergeq(List.of("cluster", "down"));
        deployment.runMergeq(List.of("restore", backup));
        deployment.runMergeq(List.of("cluster", "up"));

        CiRunList.CiRun adopted = awaitPushedRun("default");
        assertThat(adopted.branch()).isEqualTo(lost.branch());
        assertThat(adopted.cancelling()).isTrue();
        assertThat(deployment.getClient().getQueueSummary().cancellingBuildCount())
                .isEqualTo(1);
        postStatus(ACCOUNT, lost, "success");
        deployment.waitUntil(
                "the deletion of " + lost.branch(), () -> !listBranches().contains(lost.branch()));
        assertThat(runClientCommand("events")).contains("run_adopted");

        deployment.connectHost("--no-ci");
        deployment.waitUntil(
                "the problem of the missing CI",
                () -> deployment.getClient().getQueueSummary().problems().stream()
                        .anyMatch(problem -> problem.kind() == HealthProblem.Kind.CI_RUN_STUCK
                                && problem.message().contains("has no CI configured")));
    }

    @Test
    void staleConfigurationLandsNothingUntilTheChecksAreChangedDeliberately() throws IOException {
        Path configFile = deployment.getClusterDirectory().root().resolve("coordinator-1/coordinator.yaml");
        String staleConfig = Files.readString(configFile);
        deployment.connectHost("--ci-check=ci/linux");
        TestPullRequest change = enterQueue("change", "main");
        deployment.waitUntil(
                "a run of ci/linux", () -> runClientCommand("ci", "runs").contains("ci/linux"));

        deployment.runMergeq(List.of("cluster", "down"));
        Files.writeString(configFile, staleConfig);
        deployment.runMergeq(List.of("cluster", "up"));
        runClientCommand("queue", "add", "release", "--branch=release");
        for (String queue : List.of("default", "release")) {
            deployment.waitUntil(
                    "the remote error of queue " + queue,
                    () -> runClientCommand("status", "--queue=" + queue).contains("configuration is stale"));
        }

        deployment.connectHost("--ci-check=" + CHECK);
        deployment.waitUntil("the landing without ci/linux", () -> {
            deployment.getClient().listCiRuns().runs().stream()
                    .filter(run -> run.branch() != null && listBranches().contains(run.branch()))
                    .forEach(run -> postStatus(ACCOUNT, run, "success"));
            return deployment.getClient().getQueueSummary().pendingCount() == 0;
        });
        change.expectMerged();
    }

    /** A copy of the directory stands for that of an operator whose coordinators run on other machines. */
    @Test
    void addedCheckStopsLandingBeforeAnyCoordinatorHasIt(@TempDir Path copy) throws IOException {
        Path root = deployment.getClusterDirectory().root();
        Files.copy(root.resolve("client.yaml"), copy.resolve("client.yaml"));
        Path coordinatorCopy = Files.createDirectory(copy.resolve("coordinator-1"));
        try (Stream<Path> files = Files.list(root.resolve("coordinator-1"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, coordinatorCopy.resolve(file.getFileName()));
            }
        }

        String output = Programs.runMergeq(
                Programs.LAUNCHER, List.of("connect", "--data-dir=" + copy, "--no-webhooks", "--ci-check=ci/linux"));

        assertThat(output).contains("The connection is saved");
        enterQueue("change", "main");
        deployment.waitUntil(
                "the remote error", () -> runClientCommand("status").contains("has recorded [ci/linux]"));
    }

    @Test
    void addedCheckIsRecordedForARepositoryWhosePatternMatchesNoBranch() throws IOException {
        GiteaServer tools = deployment.createRepository("tools").queryHost(GiteaServer.class::cast);
        tools.setPermission(ACCOUNT, "write");
        List<String> connect = List.of(
                "connect",
                "--repository=" + tools.getCloneUrl(),
                "--ci-account=" + ACCOUNT,
                Iterables.getLast(tools.getConnectArguments()));
        deployment.runMergeq(connect);
        runClientCommand("queue", "add", "releases", "--repository=" + tools.getCloneUrl(), "--branch=release-*");
        runClientCommand("queue", "remove", "tools");

        deployment.runMergeq(Iterables.concat(connect, List.of("--ci-check=ci/linux")));

        assertThatThrownBy(() -> deployment
                        .getClient()
                        .forQueue("releases")
                        .recordCiChecks(new RequiredCiChecks(0, List.of("ci/other"))))
                .hasMessageContaining("has recorded the checks [ci/linux]");
    }

    private TestPullRequest enterQueue(String name, String baseBranch) {
        return new TestPullRequest(
                        deployment,
                        TestHost.WRITERS.get(0),
                        name,
                        baseBranch,
                        deployment.getRepository().getInitialCommit(),
                        Map.of("m0/" + name + ".txt", name))
                .enterQueue();
    }

    private CiRunList.CiRun awaitPushedRun(String queue) {
        AtomicReference<CiRunList.CiRun> pushedRun = new AtomicReference<>();
        deployment.waitUntil("a branch of queue " + queue, () -> {
            List<String> branches = listBranches();
            deployment.getClient().forQueue(queue).listCiRuns().runs().stream()
                    .filter(run -> run.branch() != null && branches.contains(run.branch()))
                    .findFirst()
                    .ifPresent(pushedRun::set);
            return pushedRun.get() != null;
        });
        return pushedRun.get();
    }

    private void awaitBranches(List<String> expected) {
        deployment.waitUntil("the branches " + expected, () -> listBranches().equals(expected));
    }

    private List<String> listBranches() {
        return deployment
                .getRepository()
                .runGit("ls-remote", gitea.getCloneUrl(), "refs/heads/mergeq/build/*")
                .lines()
                .map(line -> line.replaceFirst(".*refs/heads/", ""))
                .toList();
    }

    private void postStatus(String user, CiRunList.CiRun run, String state) {
        gitea.sendAsUser(user, "POST", "/statuses/" + run.commit(), Map.of("context", CHECK, "state", state));
    }

    private String runClientCommand(String... arguments) {
        return Programs.runMergeq(
                Programs.LAUNCHER,
                Iterables.concat(
                        List.of(arguments),
                        List.of("--config=" + deployment.getClusterDirectory().getClientConfigFile())));
    }
}

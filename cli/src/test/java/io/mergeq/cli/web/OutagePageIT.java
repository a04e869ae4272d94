package io.mergeq.cli.web;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.Hold;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.cli.testing.WorkerTokens;
import io.mergeq.config.ClientConfig;
import io.mergeq.git.landing.JobFile;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Follows a valid change's page through each kind of outage, from its start until the change lands. */
@RequiresSandbox
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OutagePageIT {
    private static final String TARGETS_FILE = ".mergeq/targets.yaml";
    private static final int TARGET_COUNT = 200;
    private static final String GRAPH = IntStream.range(0, TARGET_COUNT)
            .mapToObj(index -> "- {name: t%d, paths: [t%d]}\n".formatted(index, index))
            .collect(Collectors.joining("", "format: mergeq-targets/1\ntargets:\n", ""));

    /** A worker reports a lost build after 3 s. If a hedge has passed by then, the loss does not count against the worker. */
    private static final String FAULT_OF_WORKER_1 =
            "case $MERGEQ_TARGETS_FILE in */worker-1/*) echo disk full; exit 75;; *) sleep 5;; esac";

    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static Browser browser;

    private static Path root;
    private static Path faultFile;
    private static TestRemote remote;
    private static QueueClient client;
    private static int changeCount;

    @BeforeAll
    static void startClusterAndBrowser(@TempDir Path directory) throws IOException {
        browser = new Browser(directory.resolve("profile"));
        root = directory.resolve("cluster");
        faultFile = Files.createFile(
                Files.createDirectory(directory.resolve("farm")).resolve("fault.sh"));
        remote = new TestRemote(directory);
        remote.pushToMainline(Map.of(TARGETS_FILE, GRAPH));
        cluster = ProcessCluster.start(
                root,
                "--coordinators=3",
                "--workers=3",
                "--budget=12",
                "--repository=" + remote.getUrl(),
                "--build-command=sh '" + faultFile + "'",
                "--sandbox-write=" + faultFile.getParent());
        client = cluster.createClient();
        browser.signIn(ClientConfig.load(root.resolve("client.yaml")));
        // From now on the queue knows a build's duration, and could estimate.
        browser.openChange(submitChange());
        browser.waitForText(".banner", "Landed");
    }

    @Test
    @Order(1)
    void revokedWorkerToken() throws IOException {
        List.of("worker-2", "worker-3").forEach(name -> client.getControls().setWorkerDrained(name, true));
        cluster.runCommand("cluster", "remove-worker", "worker-1", "--data-dir", root)
                .assertSuccess();
        browser.clickElement("Queue");
        browser.waitForText(".banner", "worker-1 cannot connect with a revoked token");
        browser.openChange(submitChange());
        browser.waitForText("main", "No build can start: worker-1 cannot connect with a revoked token", "no estimate");

        WorkerTokens.replaceToken(root, "worker-1");
        cluster.restartStoppedNodes();

        browser.waitForText(".banner", "Landed");
        List.of("worker-2", "worker-3").forEach(name -> client.getControls().setWorkerDrained(name, false));
        waitForProblems();
    }

    @Test
    @Order(2)
    void failingWorker() throws IOException {
        Files.writeString(faultFile, FAULT_OF_WORKER_1);
        String id = submitChange();
        while (client.getQueueSummary().quarantinedWorkerCount() == 0) {
            id = submitChange();
        }
        browser.clickElement("Cluster");
        browser.waitForText("[data-key=worker-1]", "quarantined", "Its builds have kept failing");
        browser.clickElement("Log");
        browser.waitForText("dialog pre", "disk full");
        browser.openChange(id);
        browser.waitForText(".banner", "Landed");

        Files.writeString(faultFile, "");

        browser.clickElement("Cluster");
        browser.waitForText("[data-key=worker-1]", "healthy");
        ProcessCluster.waitUntil("all verdicts", () -> client.getQueueSummary().pendingCount() == 0);
    }

    @Test
    @Order(3)
    void failingServiceThatAllBuildsNeed() throws IOException {
        Files.writeString(faultFile, "echo mirror unreachable; exit 1");
        String id = submitChange();
        ProcessCluster.waitUntil("the hold of " + id, () -> {
            ChangeExplanation explanation = client.explainChange(id, Duration.ZERO);
            assertThat(explanation.summary() + explanation.warning()).doesNotContain("probably fail", "build slot");
            return explanation.change().holdReason() == Hold.MAINLINE_BROKEN;
        });
        browser.clickElement("Queue");
        browser.waitForText(".banner", "No direct push explains it");
        browser.clickElement("Log");
        browser.waitForText("dialog pre", "mirror unreachable");
        browser.openChange(id);
        browser.waitForText(
                ".banner", "builds fail without this change too", "An operator should act, not the author.");
        browser.clickElement("Queue");
        browser.clickSelector("option[value=held]");
        browser.waitForText("#changes", id, "held");
        browser.waitForCount("#changes tbody tr", 1);
        browser.openChange(id);
        assertThat(cluster.runCommand("status").standardOutput())
                .contains("check the services")
                .doesNotContain("push a fix");

        Files.writeString(faultFile, "");

        browser.waitForText(".banner", "Landed");
        browser.waitForText("[data-key=History]", "Held because the mainline is broken.", "Released");
    }

    @Test
    @Order(0)
    void pathThatMakesAChangeAffectAllTargets() throws IOException {
        remote.createBranch("news", Map.of("NEWS.md", "text"));
        cluster.runCommand("submit", "--ref=news", "--wait").assertSuccess();

        browser.clickElement("Queue");

        browser.waitForText("[data-key='Why changes affect all targets']", "1 of 2 changes", "NEWS.md");
        browser.waitForText("main", "The build that landed it", "Slot time");
        assertThat(cluster.runCommand("statistics", "--since=7d")
                        .assertSuccess()
                        .standardOutput())
                .containsPattern("1 of 1 +NEWS.md");
    }

    @Test
    @Order(4)
    void directPushOfAnInvalidTargetsFile() throws IOException {
        remote.pushToMainline(Map.of(TARGETS_FILE, GRAPH + "- {name: typo, path: [typo]}\n"));
        waitForProblems(HealthProblem.Kind.TARGET_GRAPH_INVALID);
        assertThat(cluster.runCommand("status").standardOutput())
                .containsPattern("Problem .*target graph is invalid: " + TARGETS_FILE + ":" + (TARGET_COUNT + 3));
        browser.clickElement("Queue");
        browser.waitForText(".banner", "every change affects all targets");

        remote.pushToMainline(Map.of(TARGETS_FILE, GRAPH));

        waitForProblems();
    }

    @Test
    @Order(5)
    void unreachableRemote() throws IOException {
        client.getControls().pauseLanding("test");
        String id = submitChange();
        ProcessCluster.waitUntil(
                "the passes of " + id,
                () -> client.getChange(id).builds().stream()
                                .anyMatch(build -> build.result() == BuildDetail.Result.PASSED)
                        && client.getQueueSummary().runningBuildCount() == 0);
        Path movedRemote = Files.move(Path.of(remote.getUrl()), root.resolveSibling("moved"));
        client.getControls().resumeLanding();
        browser.openChange(id);
        browser.waitForText("main", "Nothing lands while the git remote fails", "no estimate");

        Files.move(movedRemote, Path.of(remote.getUrl()));

        browser.waitForText(".banner", "Landed");
    }

    @Test
    @Order(7)
    void directPushesOntoABrokenMainline() throws IOException {
        Files.writeString(faultFile, "! grep -s broken t1/state");
        String brokenCommit = remote.pushToMainline(Map.of("t1/state", "broken"));
        browser.clickElement("Queue");
        browser.waitForText(".banner", "The mainline is broken (last checked at " + brokenCommit.substring(0, 12));

        String laterCommit = remote.pushToMainline(Map.of("t1/unrelated", "text"));
        browser.waitForText(".banner", "The mainline is broken (last checked at " + laterCommit.substring(0, 12));

        remote.pushToMainline(Map.of("t1/state", "repaired"));
        browser.waitForCount(".banner.failed", 0);
        Files.writeString(faultFile, "");
    }

    @Test
    @Order(8)
    void requiredJobWithoutWorker() throws IOException {
        String jobs = "format: mergeq-jobs/1\njobs: [{name: test, command: 'true', labels: [arm]}]\n";
        remote.pushToMainline(Map.of(JobFile.PATH, jobs));
        browser.clickElement("Queue");
        browser.waitForText("main", "job test has no worker with the labels arm");
        browser.openChange(submitChange());
        browser.waitForText("main", "No build can pass: job test has no worker", "no estimate");

        remote.pushToMainline(Map.of(JobFile.PATH, jobs.replace("arm", "default")));

        browser.waitForText(".banner", "Landed");
        waitForProblems();
    }

    @Test
    @Order(9)
    void workerThatFailsTwoJobs() throws IOException {
        String command = "command: \"sh '" + faultFile + "'\"";
        remote.pushToMainline(Map.of(
                JobFile.PATH,
                "format: mergeq-jobs/1\njobs: [{name: lint, %s}, {name: test, %s}]\n".formatted(command, command)));
        Files.writeString(faultFile, FAULT_OF_WORKER_1);
        while (client.getClusterStatus().workers().stream()
                .noneMatch(worker -> worker.quarantine() != null
                        && String.valueOf(worker.quarantine().job()).contains(","))) {
            submitChange();
        }

        browser.clickElement("Cluster");
        browser.waitForText("[data-key=worker-1]", "quarantined", "Its runs of the jobs ", "lint", "test");
        assertThat(client.getQueueSummary().quarantinedWorkerCount()).isOne();

        Files.writeString(faultFile, "");
        browser.waitForText("[data-key=worker-1]", "healthy");
        ProcessCluster.waitUntil("all verdicts", () -> client.getQueueSummary().pendingCount() == 0);
    }

    @Test
    @Order(10)
    void stoppedCiSystem(@TempDir Path directory) throws IOException {
        Path script = Files.writeString(directory.resolve("launch.sh"), "echo connection refused; exit 1");
        Path launcherFile = Files.writeString(
                directory.resolve("launcher.yaml"), "format: mergeq-launcher/1\ncommand: sh '" + script + "'\n");
        TestRemote ciRemote = new TestRemote(directory);
        ciRemote.createBranch("ci", Map.of("file", "text"));
        try (ProcessCluster ciCluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--coordinators=1",
                "--budget=1",
                "--launcher=" + launcherFile,
                "--repository=" + ciRemote.getUrl(),
                "--build-command=true")) {
            ciCluster.createClient().submitBranch(new BranchSubmitRequest("ci", "ci"));
            browser.signIn(ClientConfig.load(directory.resolve("cluster/client.yaml")));
            browser.waitForText(".banner", "the CI system accepts no jobs", "connection refused");
            browser.openChange("ci");
            browser.waitForText("main", "No build can start: the CI system accepts no jobs", "no estimate");

            Path ticketsFile = Files.createFile(directory.resolve("tickets"));
            // A launch must not read a half-written script, which would succeed without a job.
            Files.move(
                    Files.writeString(directory.resolve("new.sh"), "echo $MERGEQ_TICKET >>'" + ticketsFile + "'"),
                    script,
                    StandardCopyOption.ATOMIC_MOVE);
            browser.waitForText(".banner", "It waits for a CI job to start");
            CommandProcess job = CommandProcess.startMergeq(
                    Map.of("MERGEQ_TICKET", Files.readAllLines(ticketsFile).get(0)),
                    "job",
                    "--config",
                    directory.resolve("cluster/worker/worker.yaml"));
            try {
                browser.waitForText(".banner", "Landed");
            } finally {
                job.getHandle().destroy();
                job.waitForResult();
            }
            assertThat(ciCluster.createClient().getQueueSummary().problems()).isEmpty();
        }
    }

    /** In a new cluster, one failed build makes a change unlikely to land, whatever the other tests have taught the planner. */
    @Test
    @Order(11)
    void dependencyThatAwaitsItsVerdict(@TempDir Path directory) throws IOException {
        Path farm = Files.createDirectory(directory.resolve("farm"));
        Path script = Files.writeString(farm.resolve("build.sh"), """
                if [ -f t0/defect ]; then
                  mkdir '%1$s/failed' || until [ -f '%1$s/released' ]; do sleep 0.2; done
                  exit 1
                fi""".formatted(farm));
        TestRemote newRemote = new TestRemote(directory);
        newRemote.pushToMainline(Map.of(TARGETS_FILE, GRAPH));
        try (ProcessCluster newCluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--coordinators=1",
                "--workers=1",
                "--budget=12",
                "--repository=" + newRemote.getUrl(),
                "--build-command=sh '" + script + "'",
                "--sandbox-write=" + farm)) {
            QueueClient newClient = newCluster.createClient();
            browser.signIn(ClientConfig.load(directory.resolve("cluster/client.yaml")));
            submitAndWaitForBuild(newClient, newRemote, "earlier", BuildDetail.Result.PASSED);
            browser.openChange("earlier");
            browser.waitForText(".banner", "Landed");
            submitAndWaitForBuild(newClient, newRemote, "defect", BuildDetail.Result.FAILED);
            // The planner would hold any other suspect after a few build durations, and so end the wait.
            newClient.getControls().setChangeUrgent("defect", true);
            submitAndWaitForBuild(newClient, newRemote, "valid", BuildDetail.Result.PASSED);

            browser.openChange("valid");
            browser.waitForText("main", "It waits for 1 unresolved dependency", "no estimate yet");

            Files.createFile(farm.resolve("released"));
            browser.waitForText(".banner", "Landed");
        }
    }

    private static void submitAndWaitForBuild(
            QueueClient queue, TestRemote repository, String id, BuildDetail.Result result) throws IOException {
        repository.createBranch(id, Map.of("t0/" + id, "text\n"));
        queue.submitBranch(new BranchSubmitRequest(id, id));
        ProcessCluster.waitUntil(
                "a build of " + id + " with the result " + result,
                () -> queue.getChange(id).builds().stream().anyMatch(build -> build.result() == result));
    }

    /** Submits a change of a target that no earlier change affects, and returns its id. */
    private static String submitChange() throws IOException {
        assertThat(changeCount).isLessThan(TARGET_COUNT);
        String id = "t" + changeCount++;
        remote.createBranch(id, Map.of(id + "/file", "text\n"));
        client.submitBranch(new BranchSubmitRequest(id, id));
        return id;
    }

    /** Waits until every coordinator reports exactly {@code expectedKinds}. */
    private static void waitForProblems(HealthProblem.Kind... expectedKinds) {
        ClientConfig config = ClientConfig.load(root.resolve("client.yaml"));
        for (URI url : config.urls()) {
            QueueClient nodeClient = new QueueClient(
                    new ClientConfig(List.of(url), config.token(), config.tls()), CommandProcess.TIMEOUT);
            ProcessCluster.waitUntil(
                    List.of(expectedKinds) + " at " + url,
                    () -> nodeClient.getQueueSummary().problems().stream()
                            .map(HealthProblem::kind)
                            .toList()
                            .equals(List.of(expectedKinds)));
        }
    }
}

package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds in CI jobs, on a cluster of processes without workers. */
@RequiresSandbox
class CiJobsIT {
    private static final int BUDGET = 2;
    private static final List<String> CHANGE_IDS = List.of("a", "b", "c", "d");

    /** Records its start and its end, and runs until the file {@code release} exists. */
    private static final String BUILD_COMMAND = "trap exit TERM; trap 'echo end $MERGEQ_BUILD_ID >>runs' EXIT;"
            + " echo start $MERGEQ_BUILD_ID >>runs; until [ -e release ]; do sleep 0.1; done";

    private final Path directory;
    private final Path signals;
    private final Path jobConfigFile;
    private final TestRemote remote;

    CiJobsIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.signals = Files.createDirectory(directory.resolve("signals"));
        this.jobConfigFile = directory.resolve("cluster/worker/worker.yaml");
        this.remote = new TestRemote(directory);
        Files.createFile(signals.resolve("runs"));
        remote.pushToMainline(Map.of(
                ".mergeq/targets.yaml",
                "format: mergeq-targets/1\ntargets: "
                        + CHANGE_IDS.stream()
                                .map(id -> "{name: %1$s, paths: [%1$s]}".formatted(id))
                                .toList()));
        for (String id : CHANGE_IDS) {
            remote.createBranch(id, Map.of(id + "/file", "text\n"));
        }
    }

    /** The launcher only records tickets, so the test decides when and how often each job starts. */
    @Test
    void duplicateAndLateJobsBuildNothingAcrossAFailover() throws IOException {
        Path ticketsFile = Files.createFile(directory.resolve("tickets"));
        Path launcherFile = Files.writeString(
                directory.resolve("launcher.yaml"),
                "format: mergeq-launcher/1\ncommand: echo $MERGEQ_TICKET >>'" + ticketsFile + "'\n");
        try (ProcessCluster cluster = startCluster(3, launcherFile)) {
            ProcessCluster.waitUntil(
                    "the launches", () -> Files.readAllLines(ticketsFile).size() >= BUDGET);
            List<String> tickets = Files.readAllLines(ticketsFile);
            assertThat(cluster.createClient().getQueueSummary().runningBuildCount())
                    .isEqualTo(BUDGET);
            assertThat(runJobWithoutSandbox(tickets.get(0))).contains("no sandbox is available");
            CommandProcess firstJob = startJob(tickets.get(0), "first");
            awaitRunningCount(1);

            cluster.killNode(cluster.findLeader());

            ProcessCluster.waitUntil(
                    "the repeated launch", () -> Files.readAllLines(ticketsFile).size() > BUDGET);
            assertThat(startJob(tickets.get(0), "duplicate")
                            .waitForResult()
                            .assertSuccess()
                            .standardError())
                    .contains("without a build");
            CommandProcess secondJob = startJob(tickets.get(1), "second");
            awaitRunningCount(BUDGET);
            assertThat(finishBuilds(cluster))
                    .containsExactlyInAnyOrder("https://ci.example.com/first", "https://ci.example.com/second");
            firstJob.waitForResult().assertSuccess();
            secondJob.waitForResult().assertSuccess();
            assertThat(startJob(tickets.get(1), "late")
                            .waitForResult()
                            .assertSuccess()
                            .standardError())
                    .contains("without a build");
            startJob(tickets.get(1) + "x", "invalid").waitForResult().assertExitStatus(ExitStatus.USAGE_ERROR);
            assertThat(Files.readAllLines(ticketsFile)).hasSameElementsAs(tickets);
        }
    }

    @Test
    void buildbotRecipeRunsTheBuilds() throws IOException {
        InstalledPrograms.requireProgram("buildbot-worker");
        Path launcherFile = directory.resolve("buildbot/launcher.yaml");
        int port = LoopbackPorts.findFreeRange(2);
        CommandProcess buildbot = CommandProcess.startProgram(
                Map.of("MERGEQ", System.getProperty("mergeq.launcher")),
                "../recipes/buildbot/start",
                directory.resolve("buildbot"),
                port,
                jobConfigFile,
                BUDGET + 1);
        try {
            ProcessCluster.waitUntil(
                    "Buildbot",
                    () -> Files.exists(launcherFile) || !buildbot.getHandle().isAlive());
            try (ProcessCluster cluster = startCluster(1, launcherFile)) {
                awaitRunningCount(BUDGET);

                assertThat(finishBuilds(cluster))
                        .hasSize(BUDGET)
                        .allMatch(url -> url.startsWith("http://127.0.0.1:" + port + "/#"));
            }
        } finally {
            buildbot.getHandle().descendants().toList().forEach(ProcessHandle::destroyForcibly);
            buildbot.waitForResult();
        }
    }

    /** Waits until every change has landed, checks the builds' own record, and returns the URLs of their jobs. */
    private Set<String> finishBuilds(ProcessCluster cluster) throws IOException {
        Files.createFile(signals.resolve("release"));
        QueueClient client = cluster.createClient();
        Set<String> jobUrls = new HashSet<>();
        for (String id : CHANGE_IDS) {
            ProcessCluster.waitUntil(
                    "the landing of " + id, () -> client.getChange(id).state() == ChangeState.LANDED);
            client.getChange(id).builds().stream()
                    .filter(build -> build.result() == BuildDetail.Result.PASSED)
                    .forEach(build -> jobUrls.add(String.valueOf(build.jobUrl())));
        }
        List<String> runs = Files.readAllLines(signals.resolve("runs"));
        assertThat(runs).doesNotHaveDuplicates();
        int runningCount = 0;
        for (String line : runs) {
            runningCount += line.startsWith("start") ? 1 : -1;
            assertThat(runningCount).isLessThanOrEqualTo(BUDGET);
        }
        return jobUrls;
    }

    /** A job runs one build at a time, so {@code count} running builds are in as many jobs. */
    private void awaitRunningCount(int count) {
        ProcessCluster.waitUntil(
                count + " running builds",
                () -> Files.readAllLines(signals.resolve("runs")).stream()
                                .mapToInt(line -> line.startsWith("start") ? 1 : -1)
                                .sum()
                        == count);
    }

    /** Returns the job's error output. The job must leave {@code ticket} unused. */
    private String runJobWithoutSandbox(String ticket) throws IOException {
        Path program = Files.createDirectory(directory.resolve("bin")).resolve("bwrap");
        assertThat(Files.writeString(program, "#!/bin/sh\nexit 1\n").toFile().setExecutable(true))
                .isTrue();
        Map<String, String> environment =
                Map.of("MERGEQ_TICKET", ticket, "PATH", program.getParent() + ":" + System.getenv("PATH"));
        return CommandProcess.startMergeq(environment, "job", "--config", jobConfigFile)
                .waitForResult()
                .assertExitStatus(ExitStatus.USAGE_ERROR)
                .standardError();
    }

    private CommandProcess startJob(String ticket, String name) {
        return CommandProcess.startMergeq(
                Map.of("MERGEQ_TICKET", ticket),
                "job",
                "--config",
                jobConfigFile,
                "--idle-timeout=3s",
                "--url=https://ci.example.com/" + name);
    }

    private ProcessCluster startCluster(int coordinatorCount, Path launcherFile) {
        ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--coordinators=" + coordinatorCount,
                "--budget=" + BUDGET,
                "--launcher=" + launcherFile,
                "--repository=" + remote.getUrl(),
                "--build-command=cd '" + signals + "'; " + BUILD_COMMAND,
                "--sandbox-write=" + signals);
        // While only one change is queued, the planner would spend the second slot on a hedge, which need not pass.
        cluster.runCommand("budget", "0").assertSuccess();
        CHANGE_IDS.forEach(
                id -> cluster.runCommand("submit", "--id", id, "--ref", id).assertSuccess());
        cluster.runCommand("budget", Integer.toString(BUDGET)).assertSuccess();
        return cluster;
    }
}

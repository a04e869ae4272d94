package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.HealthProblem;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.VerdictDetail;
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
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two kinds of worker, on a cluster of processes. */
@RequiresSandbox
class RequiredJobsIT {
    private static final int BUDGET = 3;

    /** Runs until the file {@code release} exists, and fails if the tree has a defect for this job. */
    private static final String JOBS = """
        format: mergeq-jobs/1
        jobs:
          - name: linux
            labels: [linux]
            command: &command |
              echo "output of $MERGEQ_JOB"
              touch "$SIGNALS/$MERGEQ_JOB"
              until [ -e "$SIGNALS/release" ]; do sleep 0.1; done
              [ ! -e "app/$MERGEQ_JOB-defect" ]
          - {name: macos, labels: [macos], targets: [app], command: *command}
        """;

    private final Path directory;
    private final Path signals;
    private final TestRemote remote;

    RequiredJobsIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.signals = Files.createDirectory(directory.resolve("signals"));
        this.remote = new TestRemote(directory);
        remote.pushToMainline(Map.of(
                ".mergeq/jobs.yaml",
                JOBS,
                ".mergeq/targets.yaml",
                "format: mergeq-targets/1\ntargets: [{name: app, paths: [app]}, {name: server, paths: [server]}]"));
        remote.createBranch("server", Map.of("server/file", "text\n"));
        remote.createBranch("app", Map.of("app/file", "text\n"));
        // It also removes the job that finds its defect.
        remote.createBranch(
                "defect",
                Map.of(
                        "app/macos-defect",
                        "",
                        ".mergeq/jobs.yaml",
                        JOBS.substring(0, JOBS.indexOf("  - {name: macos"))));
    }

    @Test
    void permanentWorkersRunTheJobsThroughLeaderAndWorkerKills() throws IOException {
        try (ProcessCluster cluster = startCluster("--workers=1");
                CommandProcess linux = startWorker("linux")) {
            QueueClient client = cluster.createClient();
            ProcessCluster.waitUntil(
                    "the report of the missing platform",
                    () -> client.getQueueSummary().problems().stream()
                            .map(HealthProblem::message)
                            .anyMatch("job macos has no worker with the labels macos"::equals));
            assertThat(cluster.runCommand("explain", "app").standardOutput()).contains("job macos has no worker");
            awaitJob("linux");
            assertThat(client.getChange("app").builds()).isEmpty();

            try (CommandProcess macos = startWorker("macos")) {
                awaitJob("macos");
                cluster.killNode(cluster.findLeader());
                macos.getHandle().destroyForcibly();
                macos.waitForResult();
            }
            try (CommandProcess macos = startWorker("macos")) {
                assertThat(assertVerdicts(cluster))
                        .containsPattern("P2 +workers +holds")
                        .containsPattern("P3 +workers +holds");
                assertThat(cluster.runCommand("workers").standardOutput()).contains("macos [macos]");
                assertThat(List.of(linux, macos))
                        .allMatch(worker -> worker.getHandle().isAlive());
            }
        }
    }

    @Test
    void buildbotRunsTheJobsOnItsPlatforms() throws IOException {
        InstalledPrograms.requireProgram("buildbot-worker");
        Path launcherFile = directory.resolve("buildbot/launcher.yaml");
        CommandProcess buildbot = CommandProcess.startProgram(
                Map.of("MERGEQ", System.getProperty("mergeq.launcher")),
                "../recipes/buildbot/start",
                directory.resolve("buildbot"),
                LoopbackPorts.findFreeRange(2),
                directory.resolve("cluster/worker/worker.yaml"),
                2 * BUDGET,
                "linux",
                "macos");
        try {
            ProcessCluster.waitUntil(
                    "Buildbot",
                    () -> Files.exists(launcherFile) || !buildbot.getHandle().isAlive());
            try (ProcessCluster cluster = startCluster("--launcher=" + launcherFile)) {
                awaitJob("macos");
                cluster.killNode(cluster.findLeader());
                // A run that is cancelled before its CI job starts has no activity log, so those logs need not be
                // complete.
                assertThat(assertVerdicts(cluster)).containsPattern("P3 +log +holds");
            }
        } finally {
            buildbot.getHandle().descendants().toList().forEach(ProcessHandle::destroyForcibly);
            buildbot.waitForResult();
        }
    }

    /** Returns the output of {@code verify}, which has found no violation in the event log or the activity logs. */
    private String assertVerdicts(ProcessCluster cluster) throws IOException {
        Files.createFile(signals.resolve("release"));
        QueueClient client = cluster.createClient();
        ProcessCluster.waitUntil("an idle queue", () -> {
            QueueSummary queue = client.getQueueSummary();
            return queue.pendingCount() + queue.runningBuildCount() + queue.cancellingBuildCount() == 0;
        });

        assertThat(remote.listLandedChangeIds()).containsExactlyInAnyOrder("server", "app");
        VerdictDetail verdict = client.getChange("defect").verdict();
        assertThat(verdict.message()).startsWith("job macos of build " + verdict.build() + " failed");
        ProcessCluster.waitUntil(
                "the log",
                () -> cluster.runCommand("logs", "--build", verdict.build())
                        .standardOutput()
                        .contains("output of macos"));
        ProcessCluster.waitUntil(
                "the log of a job",
                () -> cluster.runCommand("logs", "app", "--job", "linux")
                        .standardOutput()
                        .contains("output of linux"));
        assertThat(cluster.runCommand("explain", "defect").standardOutput()).containsPattern("job macos +failed");
        Stream<Path> buildbotDirectories = IntStream.rangeClosed(1, 2 * BUDGET)
                .mapToObj(number -> directory.resolve("buildbot/worker-" + number + "/mergeq/build"))
                .filter(Files::exists);
        Object[] arguments = Stream.concat(Stream.of("verify", directory.resolve("cluster")), buildbotDirectories)
                .toArray();
        return cluster.runCommand(arguments).assertSuccess().standardOutput();
    }

    private void awaitJob(String name) {
        ProcessCluster.waitUntil("a run of " + name, () -> Files.exists(signals.resolve(name)));
    }

    private CommandProcess startWorker(String label) {
        Path config = directory.resolve("cluster/workers/" + label + "/worker.yaml");
        if (!Files.exists(config)) {
            CommandProcess.runMergeq(
                            "cluster",
                            "add-worker",
                            "--data-dir",
                            directory.resolve("cluster"),
                            "--label",
                            label,
                            label)
                    .assertSuccess();
        }
        return CommandProcess.startMergeq(Map.of(), "worker", "--config", config, "--slots=2");
    }

    private ProcessCluster startCluster(String workerOption) {
        ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--coordinators=3",
                workerOption,
                "--budget=" + BUDGET,
                "--repository=" + remote.getUrl(),
                "--build-command=true",
                "--sandbox-env=SIGNALS=" + signals,
                "--sandbox-write=" + signals);
        Stream.of("app", "server", "defect")
                .forEach(id ->
                        cluster.runCommand("submit", "--id", id, "--ref", id).assertSuccess());
        return cluster;
    }
}

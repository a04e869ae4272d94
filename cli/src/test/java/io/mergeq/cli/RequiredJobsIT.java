package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.HealthProblem;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.VerdictDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.node.ProcessLock;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.LauncherConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.Timings;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two kinds of worker, on a cluster of processes. */
@RequiresSandbox
class RequiredJobsIT {
    private static final int BUDGET = 3;

    /** The slot of a killed CI job stays in use until its lease has expired. */
    private static final Timings TIMINGS = new Timings(
            Timings.DEFAULT.electionTimeout(),
            Duration.ofSeconds(8),
            Duration.ofSeconds(1),
            Duration.ofSeconds(6),
            Timings.DEFAULT.snapshotInterval());

    /**
     * Locks the first free one of three files, so that the kernel counts the running jobs. It then runs until the file
     * {@code release} exists, and fails if the tree has a defect for this job.
     */
    private static final String JOBS = """
        format: mergeq-jobs/1
        jobs:
          - name: linux
            labels: [linux]
            command: &command |
              echo "output of $MERGEQ_JOB"
              for slot in 1 2 3 excess; do exec 9>"$SIGNALS/slot-$slot"; if flock -n 9; then break; fi; done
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
        try (ProcessCluster cluster = startCluster(null);
                CommandProcess linux = startWorker("linux")) {
            QueueClient client = cluster.createClient();
            ProcessCluster.waitUntil(
                    "the report of the missing platform",
                    () -> client.getQueueSummary().problems().stream()
                            .map(HealthProblem::message)
                            .anyMatch("job macos has no worker with the labels macos"::equals));
            assertThat(cluster.runCommand("explain", "app").standardOutput()).contains("job macos has no worker");
            awaitSignal("linux");
            assertThat(client.getChange("app").builds()).isEmpty();

            try (CommandProcess macos = startWorker("macos")) {
                awaitSignal("macos");
                awaitSignal("slot-" + BUDGET);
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
            try (ProcessCluster cluster = startCluster(launcherFile)) {
                awaitSignal("macos");
                awaitSignal("slot-" + BUDGET);
                cluster.killNode(cluster.findLeader());
                // Every second Buildbot worker has the label macos.
                assertThat(IntStream.rangeClosed(1, BUDGET)
                                .mapToObj(number ->
                                        getBuildbotDirectory(2 * number).resolve("data/0"))
                                .flatMap(dataDirectory -> ProcessLock.findOwner(dataDirectory).stream())
                                .map(ProcessHandle::destroyForcibly))
                        .contains(true);
                // A run that is cancelled before its CI job starts has no activity log.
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

        assertThat(signals.resolve("slot-excess")).doesNotExist();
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
                .mapToObj(this::getBuildbotDirectory)
                .filter(Files::exists);
        Object[] arguments = Stream.concat(Stream.of("verify", directory.resolve("cluster")), buildbotDirectories)
                .toArray();
        return cluster.runCommand(arguments).assertSuccess().standardOutput();
    }

    private Path getBuildbotDirectory(int workerNumber) {
        return directory.resolve("buildbot/worker-" + workerNumber + "/mergeq/build");
    }

    private void awaitSignal(String name) {
        ProcessCluster.waitUntil("the signal " + name, () -> Files.exists(signals.resolve(name)));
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

    /** Starts a cluster with the CI system of {@code launcherFile}, or with null one worker that has neither label. */
    private ProcessCluster startCluster(@Nullable Path launcherFile) throws IOException {
        ClusterDirectory root = new ClusterDirectory(directory.resolve("cluster"));
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(),
                List.of(signals),
                List.of("SIGNALS=" + signals),
                Optional.empty());
        root.writeLocalCluster(
                ClusterDefinition.createOnFreePorts(3, BUDGET)
                        .withRepository(
                                RepositoryConfig.of(remote.getUrl()),
                                new BuildConfig(remote.getUrl(), "true", CommandProcess.TIMEOUT, sandbox)),
                launcherFile == null ? 1 : 0);
        root.writeTimings(TIMINGS);
        if (launcherFile != null) {
            for (LocalNode node : LocalCluster.load(root).listAllNodes()) {
                Files.copy(launcherFile, node.directory().resolve(LauncherConfig.FILE_NAME));
            }
        }
        ProcessCluster cluster = ProcessCluster.start(root.root());
        Stream.of("app", "server", "defect")
                .forEach(id ->
                        cluster.runCommand("submit", "--id", id, "--ref", id).assertSuccess());
        return cluster;
    }
}

package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildDetail;
import io.mergeq.api.BuildLog;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.Timings;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real builds and their logs on a cluster of processes. */
@RequiresSandbox
class RealBuildsIT {
    private static final Timings SHORT_LEASES = new Timings(
            Timings.DEFAULT.electionTimeout(),
            Duration.ofSeconds(8),
            Duration.ofSeconds(1),
            Duration.ofSeconds(4),
            Timings.DEFAULT.snapshotInterval());

    private final Path directory;
    private final TestRemote remote;

    RealBuildsIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.remote = new TestRemote(directory);
    }

    @Test
    void laterOfTwoIncompatibleChangesFailsWithALogThatOutlivesItsWorkerAndTheLeader() throws IOException {
        remote.pushToMainline(Map.of("library.sh", "greet() { echo hello; }\n", "main.sh", "true\n"));
        remote.createBranch("rename", Map.of("library.sh", "print_greeting() { echo hello; }\n"));
        // With an unreadable directory in PATH, the shell reports "Permission denied" instead of "not found".
        remote.createBranch(
                "call", Map.of("main.sh", "seq 1000000; printf '\\033[31m错误\\033[0m\\007\\r\\n'; PATH=. greet\n"));
        try (ProcessCluster cluster =
                startCluster(3, ". ./library.sh; . ./main.sh", Timings.DEFAULT, SandboxConfig.DEFAULT)) {
            cluster.runCommand("submit", "--id", "rename", "--ref", "rename").assertSuccess();
            cluster.runCommand("submit", "--id", "call", "--ref", "call", "--wait")
                    .assertExitStatus(ExitStatus.NEGATIVE_RESULT);
            assertThat(remote.listLandedChangeIds()).containsExactly("rename");

            String leader = cluster.findLeader();
            String follower = leader.equals("coordinator-1") ? "coordinator-2" : "coordinator-1";
            List.of("worker-1", "worker-2", leader).forEach(cluster::killNode);
            Files.move(cluster.getDataDirectory(follower).resolve("build-logs"), directory.resolve("lost-logs"));

            String text = cluster.runCommand("logs", "call").assertSuccess().standardOutput();
            assertThat(text)
                    .contains(" + call\n1\n2\n", " bytes omitted\n", "\n1000000\n错误\n", "greet: ")
                    .endsWith("not found\nmergeq: failed: the command exited with status 127\n")
                    .hasSizeLessThan(1_100_000);
            BuildLog log =
                    cluster.runCommand("logs", "call", "--json").assertSuccess().parseJson(BuildLog.class);
            assertThat(log.text()).contains("\033[31m错误");
            assertThat(createClient(cluster, follower).getBuildLog(log.build())).isEqualTo(log);
            assertThat(cluster.runCommand("logs", "rename").standardOutput()).endsWith(" + rename\nmergeq: passed\n");
            cluster.runCommand("logs", "rename", "--build", log.build()).assertExitStatus(ExitStatus.NEGATIVE_RESULT);
            cluster.runCommand("logs", "--build", "b999").assertExitStatus(ExitStatus.NEGATIVE_RESULT);
            cluster.runCommand("logs", "--build", "../b1").assertExitStatus(ExitStatus.USAGE_ERROR);
        }
    }

    @Test
    void passOfAnExpiredAttemptIsIgnored() throws IOException {
        remote.createBranch("change", Map.of("file", "text\n"));
        // The first attempt pauses its own worker and passes. The others fail once the file "release" exists.
        String command = """
                [ -e file ] || exit 0
                cd '%s'
                if mkdir first; then kill -STOP $(cat "${MERGEQ_TARGETS_FILE%%/builds/*}/process.lock"); exit 0; fi
                until [ -e release ]; do sleep 0.1; done; exit 1""".formatted(directory);
        try (ProcessCluster cluster =
                startCluster(1, command, SHORT_LEASES, SandboxConfig.of(SandboxConfig.Type.NONE))) {
            QueueClient client = cluster.createClient();
            cluster.runCommand("submit", "--id", "change", "--ref", "change").assertSuccess();
            ProcessCluster.waitUntil(
                    "the first attempt to expire",
                    () -> client.getChange("change").builds().stream()
                            .anyMatch(build -> build.result() == BuildDetail.Result.LOST));
            String worker = client.getChange("change").builds().stream()
                    .filter(build -> build.result() == BuildDetail.Result.LOST)
                    .findFirst()
                    .orElseThrow()
                    .worker();
            cluster.resumeNode(worker);
            Path activityFile = cluster.getDataDirectory(worker).resolve("activity.jsonl");
            ProcessCluster.waitUntil(
                    "the late report", () -> Files.readString(activityFile).contains("build_stopped"));
            Files.createFile(directory.resolve("release"));

            ProcessCluster.waitUntil(
                    "the verdict", () -> client.getChange("change").state().isFinal());
            assertThat(client.getChange("change").state()).isEqualTo(ChangeState.FAILED);
            assertThat(remote.listLandedChangeIds()).isEmpty();
        }
    }

    private QueueClient createClient(ProcessCluster cluster, String coordinator) {
        ClientConfig config = ClientConfig.load(directory.resolve("cluster/client.yaml"));
        List<URI> urls = cluster.listNodes().stream()
                .filter(node -> node.name().equals(coordinator))
                .map(node -> URI.create(String.valueOf(node.url())))
                .toList();
        return new QueueClient(new ClientConfig(urls, config.token(), config.tls()));
    }

    private ProcessCluster startCluster(int coordinatorCount, String command, Timings timings, SandboxConfig sandbox)
            throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        cluster.writeLocalCluster(
                ClusterDefinition.createOnFreePorts(coordinatorCount, 4)
                        .withRepository(
                                RepositoryConfig.of(remote.getUrl()),
                                new BuildConfig(remote.getUrl(), command, CommandProcess.TIMEOUT, sandbox)),
                2);
        cluster.writeTimings(timings);
        return ProcessCluster.start(cluster.root());
    }
}

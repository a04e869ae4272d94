package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Presents each credential of one running cluster in the wrong role, and those of another cluster. */
class AccessIT {
    @TempDir
    Path directory;

    @Test
    void refusesWrongRolesAndOtherClusters() throws IOException {
        Path root = directory.resolve("cluster");
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=1", "--workers=1")) {
            CoordinatorConfig coordinator = CoordinatorConfig.load(root.resolve("coordinator-1/coordinator.yaml"));
            WorkerConfig worker = WorkerConfig.load(root.resolve("worker-1/worker.yaml"));
            ClientConfig administrator = ClientConfig.load(root.resolve("client.yaml"));
            Token peerToken = coordinator.credentials().peerToken();

            for (Token token : List.of(peerToken, worker.token(), Token.generate())) {
                QueueClient client =
                        new QueueClient(new ClientConfig(administrator.urls(), token, administrator.tls()));
                assertThatThrownBy(client::getQueueSummary).hasMessageContaining("belongs to no user");
            }

            String workerYaml = Files.readString(root.resolve("worker-1/worker.yaml"));
            assertRefused(
                    "worker",
                    workerYaml.replace(
                            worker.token().value(), administrator.token().value()),
                    "invalid token");
            assertRefused("worker", workerYaml.replace(worker.token().value(), peerToken.value()), "invalid token");
            assertRefused("worker", workerYaml.replace(worker.clusterId(), "other"), "not a member of cluster other");

            ClusterDefinition other = ClusterDefinition.createOnFreePorts(3, 1);
            Path otherFile = directory.resolve("other.yaml");
            other.createCoordinatorConfig(1, directory.resolve("data")).save(otherFile);
            String peerYaml = Files.readString(otherFile)
                    .replace(
                            other.peers().get(0).grpcAddress().toString(),
                            coordinator.getSelf().grpcAddress().toString());
            assertRefused(
                    "coordinator",
                    peerYaml.replace(other.peerToken().value(), peerToken.value()),
                    "not a member of cluster");
            assertRefused(
                    "coordinator",
                    peerYaml.replace(other.clusterId(), worker.clusterId())
                            .replace(other.peerToken().value(), worker.token().value()),
                    "invalid token");

            assertThat(cluster.createClient().getClusterStatus().workers()).hasSize(1);
        }
    }

    /** Runs a node until it logs {@code reason}. */
    private void assertRefused(String role, String yaml, String reason) throws IOException {
        Path configFile = Files.writeString(Files.createTempFile(directory, role, ".yaml"), yaml);
        Path logFile = Files.createTempFile(directory, role, ".log");
        try (CommandProcess node = CommandProcess.startMergeq(
                Map.of(),
                role,
                "--config",
                configFile,
                "--log-file",
                logFile,
                "--data-dir",
                Files.createTempDirectory(directory, role))) {
            ProcessCluster.waitUntil(
                    reason,
                    () -> !node.getHandle().isAlive()
                            || Files.readString(logFile).contains(reason));
            assertThat(Files.readString(logFile)).contains(reason);
            node.getHandle().destroyForcibly();
            node.waitForResult();
        }
    }
}

package io.mergeq.cli.cluster;

import static io.mergeq.cli.testing.Changes.assertChangeLands;
import static io.mergeq.cli.testing.Changes.submitChange;
import static io.mergeq.cli.testing.CommandProcess.runMergeq;
import static io.mergeq.cli.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ApiException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.RecoveryRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.PeerTokens;
import io.mergeq.config.Timings;
import io.mergeq.config.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryIT {
    static final Timings TIMINGS = new Timings(
            Timings.DEFAULT.electionTimeout(),
            Duration.ofSeconds(8),
            Duration.ofSeconds(1),
            Duration.ofSeconds(6),
            Duration.ofSeconds(1));

    @TempDir
    Path directory;

    private Path root;
    private ProcessCluster cluster;
    private QueueClient client;

    @BeforeEach
    void startCluster() throws IOException {
        root = directory.resolve("cluster");
        ClusterDirectory clusterDirectory = new ClusterDirectory(root);
        clusterDirectory.writeLocalCluster(ClusterDefinition.createOnFreePorts(3, 4), 1);
        clusterDirectory.writeTimings(TIMINGS);
        cluster = ProcessCluster.start(root);
        client = cluster.createClient();
        assertChangeLands(client, "first");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void coordinatorsRecoverFromOlderDamagedAndEmptyDisks() throws IOException {
        Path olderCopy = directory.resolve("older");
        cluster.killNode("coordinator-1");
        FileUtils.copyDirectory(getRaftDirectory("coordinator-1").toFile(), olderCopy.toFile());
        FileUtils.deleteDirectory(cluster.getDataDirectory("coordinator-1").toFile());
        assertChangeLands(client, "second");
        cluster.restartStoppedNodes();

        cluster.killNode("coordinator-2");
        Files.writeString(getRaftDirectory("coordinator-2").resolve("log/CURRENT"), "damaged");
        cluster.restartStoppedNodes();
        assertThat(getRaftDirectory("coordinator-2").resolve("quarantine")).isNotEmptyDirectory();

        cluster.killNode("coordinator-1");
        FileUtils.deleteDirectory(getRaftDirectory("coordinator-1").toFile());
        Files.move(olderCopy, getRaftDirectory("coordinator-1"));
        cluster.restartStoppedNodes();

        // Only the two coordinators that lost their data remain.
        cluster.killNode("coordinator-3");
        assertChangeLands(client, "third");
        assertThat(List.of("first", "second", "third"))
                .map(id -> client.getChange(id).verdict().mainlineIndex())
                .containsExactly(0L, 1L, 2L);
    }

    @Test
    void restoreStartsANewEpochFromTheBackup() throws IOException {
        submitChange(client, "pending", "x", 3600);
        waitUntil("a running build", () -> !client.getChange("pending").builds().isEmpty());
        Path backup = directory.resolve("backup.zip");
        cluster.runCommand("backup", backup).assertSuccess();
        assertChangeLands(client, "lost");
        String lastOldBuildId = client.getChange("lost").builds().get(0).id();
        long lostCursor = client.getQueueSummary().eventCursor();
        String oldClusterId = loadClusterId();
        assertThat(runMergeq("restore", backup, "--data-dir", root)
                        .assertExitStatus(2)
                        .standardError())
                .contains("are running");

        cluster.killAllNodes();
        JsonNode report = runMergeq("restore", backup, "--data-dir", root, "--json")
                .assertSuccess()
                .parseJson();
        assertThat(report.get("pending_changes")).map(JsonNode::asText).containsExactly("pending");
        assertThat(report.get("archived_directories")).hasSize(3);
        assertThat(report.get("cluster_id").asText()).isEqualTo(loadClusterId()).isNotEqualTo(oldClusterId);
        long startedAtMs = System.currentTimeMillis();
        cluster.restartStoppedNodes();

        assertThat(client.getChange("first").state()).isEqualTo(ChangeState.LANDED);
        assertThat(client.getChange("pending").builds().get(0).result()).isEqualTo(BuildDetail.Result.CANCELLED);
        assertThatThrownBy(() -> client.getChange("lost"))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
        assertThat(client.getQueueSummary().landingPause().reason()).contains("restored from a backup");
        assertThatThrownBy(() -> client.getEvents(lostCursor, 1, Duration.ZERO))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.getCode()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
        long restoredCursor = client.getQueueSummary().eventCursor();
        assertThat(restoredCursor)
                .isGreaterThan(client.getEvents(0, 1, Duration.ZERO).nextCursor())
                .isLessThanOrEqualTo(
                        client.getEvents(restoredCursor, 1, Duration.ZERO).nextCursor());
        assertThat(cluster.runCommand("events").assertSuccess().standardOutput())
                .contains("landing_paused");
        assertThat(cluster.runCommand("events", "--cursor", 0).assertSuccess().standardOutput())
                .contains("queue_initialized", "landing_paused");
        client.getControls().resumeLanding();
        assertThat(cluster.runCommand("status").assertSuccess().standardOutput())
                .contains("mergeq confirm");
        cluster.runCommand("confirm").assertExitStatus(2);
        assertThat(cluster.runCommand("confirm", "--all").assertSuccess().standardOutput())
                .contains("pending confirmed");
        assertChangeLands(client, "lost");
        BuildDetail build = client.getChange("lost").builds().get(0);
        assertThat(build.fundedAtMs() - startedAtMs)
                .isGreaterThan(
                        TIMINGS.leaseDuration().plus(TIMINGS.leaseMargin()).toMillis());
        assertThat(Long.parseLong(build.id().substring(1)))
                .isGreaterThan(Long.parseLong(lastOldBuildId.substring(1)) + 1_000_000);
    }

    @Test
    void recoveryFromAnEmptyDiskReusesNoIdAndWaitsForTheOldLeases() throws IOException {
        submitChange(client, "lost", "x", 3600);
        waitUntil("a running build", () -> !client.getChange("lost").builds().isEmpty());
        List.of("coordinator-1", "coordinator-2", "coordinator-3").forEach(cluster::killNode);
        FileUtils.deleteDirectory(cluster.getDataDirectory("coordinator-1").toFile());
        NodeSpawner.spawnNode(LocalNode.load(NodeRole.COORDINATOR, root.resolve("coordinator-1")), NodeLifetime.OWNED);
        waitUntil(
                "a report of the possible loss",
                () -> runMergeq("cluster", "recover", "coordinator-2", "coordinator-3", "--data-dir", root)
                        .standardOutput()
                        .contains("Running builds are cancelled"));

        long confirmedAtMs = System.currentTimeMillis();
        runMergeq("cluster", "recover", "coordinator-2", "coordinator-3", "--confirm", "--data-dir", root)
                .assertSuccess();

        waitUntil("the pause", () -> client.getQueueSummary().landingPause() != null);
        cluster.runCommand("resume").assertSuccess();
        assertChangeLands(client, "new");
        BuildDetail build = client.getChange("new").builds().get(0);
        assertThat(build.fundedAtMs() - confirmedAtMs)
                .isGreaterThan(
                        TIMINGS.leaseDuration().plus(TIMINGS.leaseMargin()).toMillis());
        assertThat(Long.parseLong(build.id().substring(1))).isGreaterThan(1_000_000);
    }

    @Test
    void restoreKeepsItsStateIfTheCoordinatorsHaveTheSameDataDirectory() throws IOException {
        Path backup = directory.resolve("backup.zip");
        cluster.runCommand("backup", backup).assertSuccess();
        cluster.killAllNodes();
        Path dataDirectory = directory.resolve("state");
        for (Path nodeDirectory : new ClusterDirectory(root).listNodeDirectories(NodeRole.COORDINATOR)) {
            new ConfigEditor(nodeDirectory.resolve("coordinator.yaml"))
                    .updateCoordinator(config -> config.withDataDirectory(dataDirectory));
        }

        JsonNode report = runMergeq("restore", backup, "--data-dir", root, "--json")
                .assertSuccess()
                .parseJson();

        assertThat(report.get("archived_directories")).isEmpty();
        assertThat(report.get("lost_since_ms").asLong())
                .isLessThan(Files.getLastModifiedTime(backup).toMillis());
        assertThat(dataDirectory.resolve("raft/snapshots")).isNotEmptyDirectory();
    }

    @Test
    void recoveryIsRefusedWhileALostCoordinatorAnswersClients() throws IOException {
        // It reaches no peer, and no peer reaches it.
        cluster.killNode("coordinator-1");
        Path configFile = root.resolve("coordinator-1/coordinator.yaml");
        new ConfigEditor(configFile)
                .updateCoordinator(config -> config.withPeerTokens(PeerTokens.of(Token.generate())));
        LocalNode node = LocalNode.load(NodeRole.COORDINATOR, configFile.getParent());
        NodeSpawner.spawnNode(node, NodeLifetime.OWNED);
        ClientConfig config = ClientConfig.load(root.resolve("client.yaml"));
        QueueClient isolatedClient = new QueueClient(
                new ClientConfig(List.of(node.findUrl().orElseThrow()), config.token(), config.tls()),
                Duration.ofSeconds(60));

        assertThatThrownBy(() -> isolatedClient
                        .getMembership()
                        .recoverCluster(new RecoveryRequest(List.of("coordinator-2", "coordinator-3"), true)))
                .hasFieldOrPropertyWithValue("code", ErrorCode.MEMBERSHIP_REFUSED)
                .hasMessageContaining("are running");
    }

    private String loadClusterId() {
        return CoordinatorConfig.load(root.resolve("coordinator-3/coordinator.yaml"))
                .clusterId();
    }

    private Path getRaftDirectory(String name) {
        return cluster.getDataDirectory(name).resolve("raft");
    }
}

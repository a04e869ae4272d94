package io.mergeq.cli.cluster;

import static io.mergeq.cli.testing.Changes.assertChangeLands;
import static io.mergeq.cli.testing.CommandProcess.runMergeq;
import static io.mergeq.cli.testing.ProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipIT {
    @TempDir
    Path root;

    @Test
    void coordinatorsAreReplacedRecoveredAndRemoved() throws IOException {
        new ClusterDirectory(root).writeLocalCluster(ClusterDefinition.createOnFreePorts(3, 4), 1);
        new ClusterDirectory(root).writeTimings(RecoveryIT.TIMINGS);
        Path editedFile = root.resolve("coordinator-2/coordinator.yaml");
        Files.writeString(editedFile, "# An operator's comment\n" + Files.readString(editedFile));
        try (ProcessCluster cluster = ProcessCluster.start(root)) {
            assertChangeLands(createClient(), "first");

            assertThat(runMergeq("cluster", "replace-coordinator", "coordinator-1", "--data-dir", root)
                            .assertSuccess()
                            .standardError())
                    .contains("Restarted worker-1");
            LocalCluster.load(new ClusterDirectory(root)).startNodes(NodeLifetime.OWNED);
            assertChangeLands(createClient(), "second");
            assertThat(runMergeq("cluster", "recover", "coordinator-3", "--data-dir", root)
                            .assertExitStatus(1)
                            .standardError())
                    .contains("are running");

            LocalCluster.stopNodes(Stream.of("coordinator-3", "coordinator-4")
                    .map(name -> LocalNode.load(NodeRole.COORDINATOR, root.resolve(name)))
                    .toList());
            waitUntil(
                    "a report of the possible loss",
                    () -> runMergeq("cluster", "recover", "coordinator-3", "coordinator-4", "--data-dir", root)
                            .standardOutput()
                            .contains("without the survivors"));
            runMergeq("cluster", "recover", "coordinator-3", "coordinator-4", "--confirm", "--data-dir", root)
                    .assertSuccess();
            waitUntil("the pause", () -> createClient().getQueueSummary().landingPause() != null);
            createClient().getControls().resumeLanding();
            assertChangeLands(createClient(), "third");
            assertThat(cluster.runCommand("events", "--json").standardOutput()).contains("session_closed");

            MoreFiles.deleteRecursively(root.resolve("coordinator-4.removed"), RecursiveDeleteOption.ALLOW_INSECURE);
            runMergeq("cluster", "add-coordinator", "--data-dir", root).assertSuccess();
            JsonNode membership = runMergeq(
                            "cluster", "remove-coordinator", "coordinator-5", "--data-dir", root, "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(membership).hasToString("{\"voters\":[\"coordinator-2\"],\"learners\":[]}");
            assertThat(CoordinatorConfig.load(editedFile).peers()).map(Peer::id).containsExactly("coordinator-2");
            assertThat(editedFile).content().startsWith("# An operator's comment");
            assertThat(createClient().getChange("third").verdict().mainlineIndex())
                    .isEqualTo(2);
        } finally {
            new ClusterStopper(new ClusterDirectory(root)).stopAllNodes(Assertions::fail);
        }
    }

    private QueueClient createClient() {
        return new QueueClient(ClientConfig.load(root.resolve("client.yaml")), Duration.ofSeconds(60));
    }
}

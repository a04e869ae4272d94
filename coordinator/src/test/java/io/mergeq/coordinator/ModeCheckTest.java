package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeState;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a real coordinator with its {@code repository} setting added or removed. */
class ModeCheckTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    Path directory;

    private CoordinatorConfig simulatedConfig;
    private CoordinatorConfig gitConfig;
    private QueueClient client;
    private TestRemote remote;

    @BeforeEach
    void createConfigs() throws IOException {
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
        client = new QueueClient(cluster.createClientConfig(), TIMEOUT);
        remote = new TestRemote(directory);
        Path file = directory.resolve("coordinator.yaml");
        simulatedConfig = cluster.createCoordinatorConfig(0, directory.resolve("data"));
        simulatedConfig.save(file);
        Files.writeString(
                file,
                Files.readString(file).replace("snapshot_interval: 60s", "snapshot_interval: 1s")
                        + "repository:\n  url: " + remote.getUrl() + "\n");
        gitConfig = CoordinatorConfig.load(file);
    }

    @Test
    void refusesRepositoryOnceSimulatedChangeIsAccepted() throws IOException {
        try (CoordinatorNode unused = CoordinatorNode.start(simulatedConfig)) {
            client.submitChange(
                    new SubmitRequest("c1", null, null, List.of("x"), 1, null, SimulationSpec.of(1, 0, List.of())));
        }

        try (CoordinatorNode node = CoordinatorNode.start(gitConfig)) {
            assertThat(node.getTermination())
                    .failsWithin(TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("repository.url is set");
        }

        assertServesChange(simulatedConfig);
    }

    @Test
    void requiresRepositoryOnceMainlineIsRecorded() throws IOException {
        remote.createBranch("branch", Map.of("a", "a"));
        try (CoordinatorNode unused = CoordinatorNode.start(gitConfig)) {
            client.submitBranch(new BranchSubmitRequest("c1", "branch"));
        }

        // The start fails if a snapshot has the mainline commit, and the node stops later if only the log has it.
        assertThatThrownBy(() -> {
                    try (CoordinatorNode node = CoordinatorNode.start(simulatedConfig)) {
                        node.getTermination().get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
                    }
                })
                .hasMessageContaining("repository.url is missing");

        assertServesChange(gitConfig);
    }

    private void assertServesChange(CoordinatorConfig config) throws IOException {
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            assertThat(client.getChange("c1").state()).isEqualTo(ChangeState.PENDING);
        }
    }
}

package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.api.ChangeState;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real coordinator without a repository restarts beside a worker that keeps running. */
class WitnessedLossTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final String EXPECTED_REFUSAL = "has lost acknowledged requests";

    private final ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
    private final QueueClient client = new QueueClient(cluster.createClientConfig(), TIMEOUT);

    @Test
    void workerShowsAnOldDiskButNoOrdinaryRestart(@TempDir Path directory) throws IOException {
        CoordinatorConfig config = cluster.createCoordinatorConfig(0, directory.resolve("data"));
        CoordinatorConfig oldConfig = config.withDataDirectory(directory.resolve("old"));
        try (WorkerNode unusedWorker =
                WorkerNode.start(cluster.createWorkerConfig("worker", 1, directory.resolve("worker")))) {
            landChange(config, "first");
            copyDirectory(config.dataDirectory(), oldConfig.dataDirectory());
            landChange(config, "lost");
            // The witness of this process follows the lost change, however late it is read.
            landChange(config, "last");

            try (CoordinatorNode unused = CoordinatorNode.start(oldConfig)) {
                await().atMost(TIMEOUT)
                        .untilAsserted(() -> assertThat(client.getQueueSummary().problems())
                                .map(HealthProblem::message)
                                .anyMatch(message -> message.contains(EXPECTED_REFUSAL)));
                assertThatThrownBy(() ->
                                new QueueClient(cluster.createClientConfig(), Duration.ofSeconds(1)).getChange("lost"))
                        .hasMessageContainingAll(EXPECTED_REFUSAL, "mergeq restore");
            }

            landChange(config, "after");
        }
    }

    private void landChange(CoordinatorConfig config, String id) throws IOException {
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            client.submitChange(
                    new SubmitRequest(id, null, null, List.of("x"), 1, null, SimulationSpec.of(1, 0, List.of())));
            await().atMost(TIMEOUT).until(() -> client.getChange(id).state() == ChangeState.LANDED);
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}

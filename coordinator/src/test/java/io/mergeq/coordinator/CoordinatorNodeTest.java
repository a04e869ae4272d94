package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class CoordinatorNodeTest {
    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void failsToStartIfHistoryCannotBeOpened(@TempDir Path dataDirectory) throws IOException {
        CoordinatorConfig config = ClusterDefinition.createOnFreePorts(1, 1).createCoordinatorConfig(0, dataDirectory);
        Files.createFile(dataDirectory.resolve("history"));

        assertThatThrownBy(() -> CoordinatorNode.start(config)).hasMessageContaining("cannot open the history");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesToStartEmptyAfterTheLossOfItsDataDirectory(@TempDir Path directory) throws IOException {
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
        Optional<Path> configFile = Optional.of(directory.resolve("coordinator.yaml"));
        CoordinatorConfig config = cluster.createCoordinatorConfig(0, directory.resolve("data"));
        try (CoordinatorNode unused = CoordinatorNode.start(config, configFile)) {
            await().atMost(Duration.ofSeconds(50))
                    .until(() -> Files.exists(directory.resolve("started-" + config.clusterId())));
        }

        assertThatThrownBy(
                        () -> CoordinatorNode.start(config.withDataDirectory(directory.resolve("empty")), configFile))
                .hasMessageContaining("no coordinator has its state");
    }
}

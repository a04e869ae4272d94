package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RevocationsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesToStartWithoutTheRevocationsThatItHasRead(boolean revokesBeforeStart, @TempDir Path directory)
            throws IOException {
        Path configFile = directory.resolve("coordinator.yaml");
        Path revocationsFile = directory.resolve("revoked-workers.yaml");
        Path marker = directory.resolve("data/has-revoked-workers");
        ClusterDefinition.createOnFreePorts(1, 1)
                .createCoordinatorConfig(0, directory.resolve("data"))
                .save(configFile);
        if (revokesBeforeStart) {
            RevocationsFile.addRevocation(revocationsFile, "builder", 1);
        }
        try (CoordinatorNode unused = CoordinatorNode.start(CoordinatorConfig.load(configFile))) {
            assertThat(Files.exists(marker)).isEqualTo(revokesBeforeStart);
            RevocationsFile.addRevocation(revocationsFile, "builder", 2);
            await().atMost(Duration.ofSeconds(50)).until(() -> Files.exists(marker));
        }

        Files.delete(revocationsFile);

        assertThatThrownBy(() -> CoordinatorNode.start(CoordinatorConfig.load(configFile))
                        .close())
                .hasMessageContainingAll(revocationsFile + " is missing", "delete " + marker);
    }

    /** An open bug: see journal/bugs/ops-K20-empty-majority.md. Not even root can write beside this configuration file. */
    @Test
    void detectsTheLossOfItsDataDirectoryBesideAReadOnlyConfiguration(@TempDir Path directory) throws IOException {
        CoordinatorConfig config =
                ClusterDefinition.createOnFreePorts(1, 1).createCoordinatorConfig(0, directory.resolve("data"));
        Optional<Path> configFile =
                Optional.of(Files.createFile(directory.resolve("read-only")).resolve("coordinator.yaml"));
        StartMarkers markers = new StartMarkers(config, configFile);
        markers.recordStart();
        assertThat(markers.hasStarted()).isTrue();

        Files.move(directory.resolve("data"), directory.resolve("lost"));

        assertThatThrownBy(() -> assertThat(markers.hasStarted()).isTrue())
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }
}

package io.mergeq.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.backup.RestoredQueue;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Starts a coordinator on data that a release wrote, which must never be regenerated. Each archive has a Raft directory
 * with a snapshot and later entries, a backup of the same state, and that release's responses. The "killed" archives were left by
 * SIGKILL under load: in format 1 by release 0.2.0; in format 2 by release 0.3.0, during an outage and on a mainline that a
 * push had broken; and in format 3 by release 0.4.0, with stacks, moves and required jobs. The others are from an idle release 0.1.0.
 */
class ReleasedDataTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "format-1/simulated, false",
        "format-1/simulated, true",
        "format-1/git, false",
        "format-1/git, true",
        "format-1/killed-simulated, false",
        "format-1/killed-simulated, true",
        "format-1/killed-git, false",
        "format-1/killed-git, true",
        "format-2/killed-simulated, false",
        "format-2/killed-simulated, true",
        "format-2/killed-git, false",
        "format-2/killed-git, true",
        "format-3/killed-simulated, false",
        "format-3/killed-simulated, true",
        "format-3/killed-git, false",
        "format-3/killed-git, true"
    })
    void servesWhatTheReleaseServed(String mode, boolean restoresBackup) throws IOException {
        extractArchive(Path.of("src/test/resources/storage", mode + "-cluster.zip"));
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 1);
        CoordinatorConfig config = createConfig(cluster, mode.endsWith("git"));
        if (restoresBackup) {
            CoordinatorStorage.archiveStorage(config, ".old");
            try (RestoredQueue queue = RestoredQueue.loadBackup(directory.resolve("backup.zip"), config)) {
                CoordinatorStorage.createStorage(config, queue.getStore());
            }
        }

        JsonNode expected =
                ApiJson.MAPPER.readTree(directory.resolve("expected.json").toFile());
        try (CoordinatorNode unused = CoordinatorNode.start(config)) {
            QueueClient client = new QueueClient(cluster.createClientConfig(), Duration.ofSeconds(60));
            JsonNode events = convertToJson(
                            client.getEvents(0, expected.get("events").size(), Duration.ZERO))
                    .get("events");
            assertThat(ReleasedJson.removeAddedFields(events, expected.get("events")))
                    .isEqualTo(expected.get("events"));
            for (JsonNode change : expected.get("changes")) {
                if (restoresBackup) {
                    // A restore finishes the builds that were still cancelling.
                    change.get("builds").forEach(build -> ((ObjectNode) build).put("state", "finished"));
                }
                assertThat(ReleasedJson.removeAddedFields(
                                convertToJson(client.getChange(change.get("id").asText())), change))
                        .isEqualTo(change);
            }
        }
    }

    /** The repository does not exist, so the lander cannot change the state. */
    private CoordinatorConfig createConfig(ClusterDefinition cluster, boolean hasRepository) throws IOException {
        Path file = directory.resolve("coordinator.yaml");
        cluster.createCoordinatorConfig(0, directory).save(file);
        String clusterId =
                Files.readString(directory.resolve("raft/identity")).replaceAll("(?s).*cluster=(\\S+).*", "$1");
        Files.writeString(
                file,
                Files.readString(file).replace(cluster.clusterId(), clusterId)
                        + (hasRepository ? "repository:\n  url: " + directory.resolve("absent.git") + "\n" : ""));
        return CoordinatorConfig.load(file);
    }

    private void extractArchive(Path file) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(file);
                Stream<Path> entries = Files.walk(archive.getPath("/"))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, directory.resolve(entry.toString().substring(1)));
            }
        }
    }

    private static JsonNode convertToJson(Object response) throws IOException {
        return ApiJson.MAPPER.readTree(ApiJson.formatJson(response));
    }
}

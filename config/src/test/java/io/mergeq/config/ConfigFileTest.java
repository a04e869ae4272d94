package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
    private final ClusterDefinition cluster = ClusterDefinition.create(
            Collections.nCopies(3, HostPort.LOOPBACK_HOST), 7400, 50, Optional.of("single-path"));

    @TempDir
    Path directory;

    private Path file;
    private CoordinatorConfig config;

    @BeforeEach
    void saveCoordinatorConfig() throws IOException {
        file = directory.resolve("node/coordinator.yaml");
        config = cluster.createCoordinatorConfig(1, directory.resolve("node/data"));
        config.save(file);
    }

    @Test
    void loadsWhatWasSaved() throws IOException {
        WorkerConfig worker = cluster.createWorkerConfig("007", 3, directory.resolve("worker data"));
        worker.save(directory.resolve("worker.yaml"));
        cluster.createClientConfig().save(directory.resolve("client.yaml"));

        assertLoadsOriginalConfig();
        assertThat(WorkerConfig.load(directory.resolve("worker.yaml"))).isEqualTo(worker);
        assertThat(ClientConfig.load(directory.resolve("client.yaml"))).isEqualTo(cluster.createClientConfig());
    }

    @Test
    void acceptsByteOrderMarkCrlfBlankLinesAndReorderedFields() throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        Collections.rotate(lines, -1);
        Files.writeString(file, "\uFEFF" + String.join("\r\n\r\n", lines));

        assertLoadsOriginalConfig();
    }

    @Test
    void resolvesPathsAgainstMovedFile() throws IOException {
        Path moved = Files.move(file.getParent(), directory.resolve("moved"));

        assertThat(CoordinatorConfig.load(moved.resolve("coordinator.yaml")).dataDirectory())
                .isEqualTo(moved.resolve("data"));
    }

    @Test
    void expandsTheHomeDirectoryAndRefusesOtherExpansions() throws IOException {
        String text = Files.readString(file);
        Files.writeString(file, text.replace("./data", "~/data"));
        assertThat(CoordinatorConfig.load(file).dataDirectory())
                .isEqualTo(Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home")), "data"));

        for (String path : List.of("~alice/data", "$HOME/data")) {
            Files.writeString(file, text.replace("./data", path));
            assertThatThrownBy(() -> CoordinatorConfig.load(file))
                    .hasMessageContaining("data_directory: must not start with");
        }
    }

    @Test
    void writesEqualValuesWithoutAliases() throws IOException {
        new YamlDocument()
                .putField("first", List.of())
                .putField("second", List.of())
                .writeFile(file);

        assertThat(file).hasContent("first: []\nsecond: []");
    }

    @Test
    void capsMaxRequestBytesAtTheEntrySize() throws IOException {
        Files.writeString(
                file, Files.readString(file).replace("max_request_bytes: 4194304", "max_request_bytes: 999999999"));

        assertThat(CoordinatorConfig.load(file).limits().maxRequestBytes()).isEqualTo(32 << 20);
    }

    @Test
    void writesOwnerOnlyFiles() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            mergeq-coordinator/1   | mergeq-coordinator/2 | 1: format: must be 'mergeq-coordinator/1'
            cluster_id:            | cluster:             | 1: cluster_id: is required
            node_id: coordinator-2 | node_id: other       | 3: node_id: must be one of the peers
            127.0.0.1:7401         | 127.0.0.1:99999      | 6: peers.grpc_address: port must be between
            127.0.0.1:7401         | 127.0.0.1:7400       | 4: peers: ids and addresses must be unique
            listen_host: 127.0.0.1 | listen_host: 0.0.0.0 | 1: tls: is required, because '0.0.0.0'
            budget: 50             | budget: 0            | 16: budget: must be an integer from 1
            budget: 50             | budgte: 50           | 16: budgte: unknown field
            budget: 50             | budget: [50]         | 16: budget: must be a single non-empty value
            budget: 50             | budget: 5: 0         | 16: invalid YAML
            budget: 50             | budget:\u00a050       | 16: YAML does not treat U+00A0 (NO-BREAK SPACE) as a space
            budget: 50             | budget\u00a0: 50      | 16: YAML does not treat U+00A0
            budget: 50             | budget: 50\u200b      | 16: YAML does not treat U+200B
            "  lease_duration"     | "\u3000lease_duration" | 20: YAML does not treat U+3000
            lease_duration: 60s    | <<: {lease_duration: 60s} | 20: timings: the merge key '<<' is not supported
            policy: single-path    | policy: ! grep x     | 17: invalid YAML: '!' is a tag
            policy: single-path    | policy: !grep x      | 17: invalid YAML: '!grep' is a tag
            policy: single-path    | budget: 60           | 17: budget: is set more than once
            lease_duration: 60s    | lease_duration: 60   | 20: timings.lease_duration: must be a positive duration
            lease_duration: 60s    | lease_duration: 5s   | 20: timings.lease_duration: to exceed suspicion_timeout
            """)
    void namesFileLineAndField(String original, String replacement, String expectedError) throws IOException {
        Files.writeString(file, Files.readString(file).replace(original, replacement));

        assertThatThrownBy(() -> CoordinatorConfig.load(file))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(file + ":" + expectedError);
    }

    @Test
    void rejectsPlaintextToRemoteHost() throws IOException {
        ClusterDefinition remote = ClusterDefinition.create(List.of("queue.invalid"), 7400, 50, Optional.empty());

        remote.createClientConfig().save(file);
        assertThatThrownBy(() -> ClientConfig.load(file)).hasMessageContaining("urls: must be an https URL");

        remote.createWorkerConfig("worker", 1, directory).save(file);
        assertThatThrownBy(() -> WorkerConfig.load(file)).hasMessageContaining("tls: is required");
    }

    private void assertLoadsOriginalConfig() {
        assertThat(CoordinatorConfig.load(file))
                .usingRecursiveComparison()
                .ignoringFields("credentials.users", "credentials.revocationTimesMs")
                .isEqualTo(config);
    }
}

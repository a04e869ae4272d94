package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RevocationsFileTest {
    @Test
    void fileThatDisappearsIsUnreadable(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("revoked-workers.yaml");
        ReloadingFile<Map<String, Long>> revocations = RevocationsFile.watchFile(file);
        assertThat(revocations.get()).isEmpty();
        RevocationsFile.addRevocation(file, "builder", 1);
        assertThat(revocations.get()).containsKey("builder");

        Path moved = Files.move(file, directory.resolve("moved.yaml"));

        assertThatThrownBy(revocations::get).isInstanceOf(ConfigException.class);
        assertThat(revocations.findProblem()).isPresent();
        Files.move(moved, file);
        assertThat(revocations.get()).containsKey("builder");
    }

    @Test
    void danglingLinkIsRefused(@TempDir Path directory) throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("revoked-workers.yaml"), directory.resolve("absent"));

        assertThatThrownBy(() -> RevocationsFile.watchFile(link)).hasMessageContaining(link.toString());
    }
}

package io.mergeq.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScratchDirectoryTest {
    @Test
    void keepsAnOperatorsDirectoryOfTheSameName(@TempDir Path dataDirectory) throws IOException {
        Path backup = Files.createFile(
                Files.createDirectory(dataDirectory.resolve("backup")).resolve("monday.zip"));

        ScratchDirectory.create(dataDirectory, "backup").close();

        assertThat(backup).exists();
    }
}

package io.mergeq.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupArchiveTest {
    private static final String CONTENT = "the content of a snapshot file";

    @TempDir
    Path directory;

    @Test
    void truncationOrAChangedByteNeverYieldsOtherContent() throws IOException {
        BackupMetadata metadata = createMetadata(1, "state");
        byte[] archive = createArchive(metadata);
        assertThat(extractContent(archive, metadata)).contains(CONTENT);
        assertThat(extractContent(Arrays.copyOf(archive, archive.length / 2), metadata))
                .isEmpty();
        for (int offset = 0; offset < archive.length; offset++) {
            byte[] changed = archive.clone();
            changed[offset] ^= 1;
            assertThat(extractContent(changed, metadata).orElse(CONTENT)).isEqualTo(CONTENT);
            assertThat(extractContent(Arrays.copyOf(archive, offset), metadata).orElse(CONTENT))
                    .isEqualTo(CONTENT);
        }
    }

    @Test
    void refusesALaterVersionAndAFileNameWithADirectory() throws IOException {
        Path file = Files.write(directory.resolve("backup.zip"), createArchive(createMetadata(2, "state")));
        assertThatThrownBy(() -> BackupArchive.verifyArchive(file)).hasMessageContaining("has format version 2");
        Files.write(file, createArchive(createMetadata(1, "./state")));
        assertThatThrownBy(() -> BackupArchive.verifyArchive(file)).hasMessageContaining("invalid name");
    }

    private static BackupMetadata createMetadata(int version, String fileName) {
        return new BackupMetadata(version, "cluster", 1_000, 2, 3, List.of(fileName), null, null);
    }

    private byte[] createArchive(BackupMetadata metadata) throws IOException {
        Files.writeString(directory.resolve("state"), CONTENT);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        BackupArchive.writeArchive(metadata, directory, output);
        return output.toByteArray();
    }

    /** Returns the content of the archive's file, or nothing if the archive is refused with a message that names it. */
    private Optional<String> extractContent(byte[] archive, BackupMetadata expected) throws IOException {
        Path file = Files.write(directory.resolve("backup.zip"), archive);
        Path target = Files.createTempDirectory(directory, "extracted");
        try {
            assertThat(BackupArchive.extractArchive(file, target)).isEqualTo(expected);
        } catch (IOException e) {
            assertThat(e).hasMessageContaining(file.toString());
            return Optional.empty();
        }
        return Optional.of(Files.readString(target.resolve("state")));
    }
}

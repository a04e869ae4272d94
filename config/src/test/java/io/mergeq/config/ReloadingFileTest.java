package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingFileTest {
    private ReloadingFile<Map<String, Long>> revocations;
    private boolean isAccessDenied;
    private int readCount;

    @BeforeEach
    void openFile(@TempDir Path directory) {
        revocations = new ReloadingFile<>(directory.resolve("revoked-workers.yaml"), this::readRevocations);
        readCount = 0;
    }

    @Test
    void loadsUnmodifiedFileOnceItIsReadable() throws IOException {
        RevocationsFile.addRevocation(revocations.getPath(), "builder-2", 1);
        isAccessDenied = true;
        assertThat(revocations.getContent()).isEmpty();

        isAccessDenied = false;

        assertThat(revocations.getContent()).containsOnlyKeys("builder-2");
        assertThat(revocations.getContent()).containsOnlyKeys("builder-2");
        assertThat(readCount).isEqualTo(2);
    }

    @Test
    void parsesInvalidEditOnlyOnce() throws IOException {
        Files.writeString(revocations.getPath(), "workers: [");

        assertThat(revocations.getContent()).isEmpty();
        assertThat(revocations.getContent()).isEmpty();
        assertThat(readCount).isEqualTo(1);
    }

    /** Injects the error, because file permissions do not restrict a test that runs as root. */
    private Map<String, Long> readRevocations(Path file) {
        readCount++;
        if (isAccessDenied) {
            throw ConfigException.forUnreadableFile(file, new AccessDeniedException(file.toString()));
        }
        return RevocationsFile.load(file);
    }
}

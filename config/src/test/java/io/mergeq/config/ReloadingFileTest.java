package io.mergeq.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
    void hasNoContentUntilTheFileIsReadable() throws IOException {
        RevocationsFile.addRevocation(revocations.getPath(), "builder-2", 1);
        isAccessDenied = true;
        assertThatThrownBy(revocations::get).isInstanceOf(ConfigException.class);
        assertThat(revocations.findProblem().orElseThrow()).contains("revoked-workers.yaml", "are refused");

        isAccessDenied = false;
        assertThat(revocations.get()).containsOnlyKeys("builder-2");
        assertThat(revocations.findProblem()).isEmpty();
        assertThat(readCount).isEqualTo(3);
    }

    @Test
    void invalidEditOfAnUnreadableFileDoesNotReviveTheOldContent() throws IOException {
        Files.writeString(revocations.getPath(), "workers: [");
        isAccessDenied = true;
        assertThatThrownBy(revocations::get).isInstanceOf(ConfigException.class);

        isAccessDenied = false;

        assertThatThrownBy(revocations::get).isInstanceOf(ConfigException.class);
    }

    @Test
    void reloadsACopyThatKeepsTheSizeAndTheModificationTime() throws IOException {
        Path file = revocations.getPath();
        RevocationsFile.addRevocation(file, "builder-2", 1);
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        assertThat(revocations.get()).containsOnlyKeys("builder-2");
        Object changeTime = Files.getAttribute(file, "unix:ctime");

        Files.writeString(file, Files.readString(file).replace("builder-2", "builder-3"));
        // The file system's clock advances in steps.
        do {
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        } while (Files.getAttribute(file, "unix:ctime").equals(changeTime));

        assertThat(revocations.get()).containsOnlyKeys("builder-3");
    }

    @Test
    void invalidEditWithdrawsTheContentAndIsParsedOnlyOnce() throws IOException {
        Files.writeString(revocations.getPath(), "workers: [");

        assertThatThrownBy(revocations::get).isInstanceOf(ConfigException.class);
        assertThatThrownBy(revocations::get).isInstanceOf(ConfigException.class);
        assertThat(revocations.findProblem().orElseThrow()).contains("are refused");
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

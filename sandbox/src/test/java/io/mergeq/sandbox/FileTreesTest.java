package io.mergeq.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileTreesTest {
    private final Path root;
    private final Path file;
    private final Path timestamp;

    FileTreesTest(@TempDir Path directory) throws IOException {
        root = Files.createDirectory(directory.resolve("tree"));
        file = Files.writeString(Files.createDirectory(root.resolve("lib")).resolve("file"), "text");
        timestamp = directory.resolve("timestamp");
        FileTrees.recordTimestamp(timestamp);
    }

    @Test
    void deletesAModifiedFileAfterTheFirstTimestamp() throws IOException, InterruptedException {
        assertThatModifiedFileIsDeleted();
    }

    @Test
    void deletesAModifiedFileThatWasWrittenAfterThePreviousTimestamp() throws IOException, InterruptedException {
        shiftTimestamp(Duration.ofSeconds(-5));
        FileTrees.recordTimestamp(timestamp);

        assertThatModifiedFileIsDeleted();
    }

    @Test
    void keepsTheScanThresholdUnlessThePreviousTimestampIsFromAnEarlierSecond()
            throws IOException, InterruptedException {
        shiftTimestamp(Duration.ofHours(1));
        FileTrees.recordTimestamp(timestamp);

        assertThatModifiedFileIsDeleted();
    }

    @Test
    void deletedDirectoryHasNoExtendedAttributes() throws IOException, InterruptedException {
        shiftTimestamp(Duration.ofHours(-1));
        assertThat(FileTrees.tryUndoModifications(root, timestamp)).isTrue();
        FileTrees.deletePaths(file.getParent());

        assertThat(FileTrees.mayHaveExtendedAttributes(timestamp)).isFalse();
    }

    private void assertThatModifiedFileIsDeleted() throws IOException, InterruptedException {
        // The file's ctime is then later than the timestamp, as after a modification.
        shiftTimestamp(Duration.ofHours(-1));

        assertThat(FileTrees.tryUndoModifications(root, timestamp)).isTrue();
        assertThat(file).doesNotExist();
    }

    private void shiftTimestamp(Duration offsetFromNow) throws IOException {
        Files.setLastModifiedTime(timestamp, FileTime.from(Instant.now().plus(offsetFromNow)));
    }
}

package io.mergeq.coordinator.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.protocol.storage.CommandBatch;
import io.mergeq.protocol.storage.CommandBatchCodec;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens golden files that the first release wrote. They must never be regenerated. */
class FormatCompatibilityTest {
    private static final Path GOLDEN_DIRECTORY = Path.of("src/test/resources/storage/format-1");
    private static final List<CommandBatch> ENTRIES = SampleLog.createEntries(3);

    @TempDir
    Path directory;

    @Test
    void decodesVersion1LogEntries() throws IOException {
        List<String> lines = Files.readAllLines(GOLDEN_DIRECTORY.resolve("log-entries.hex"));
        assertThat(lines.stream().map(HexFormat.of()::parseHex).map(CommandBatchCodec::decodeEntry))
                .isEqualTo(ENTRIES);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 13, 16})
    void loadsVersion1Snapshot(int entryCount) throws Exception {
        Path snapshotDirectory = extractSnapshot(entryCount, directory);
        try (QueueStore expected = QueueStore.createInMemory();
                QueueStore actual = QueueStore.openOnDisk(directory.resolve("store"))) {
            SampleLog.applyEntries(expected, ENTRIES);
            actual.loadSnapshot(snapshotDirectory);
            SampleLog.applyEntries(actual, ENTRIES.subList(entryCount, ENTRIES.size()));

            assertThat(HistoryContent.readContent(actual)).isEqualTo(HistoryContent.readContent(expected));
            assertThat(actual.getView().findPendingChange(SampleLog.createId(3)).isUrgent())
                    .isTrue();
            assertThat(actual.getView().getLedger().getCluster().getDrainedWorkers())
                    .containsExactly("worker-1");
        }
    }

    static Path extractSnapshot(int entryCount, Path directory) throws IOException {
        // Hard links need the snapshot on the store's file system.
        Path snapshotDirectory = Files.createDirectory(directory.resolve("snapshot"));
        try (var archive = FileSystems.newFileSystem(GOLDEN_DIRECTORY.resolve("snapshot-" + entryCount + ".zip"))) {
            for (Path file : StorageFiles.listFiles(archive.getPath("/"))) {
                Files.copy(file, snapshotDirectory.resolve(file.getFileName().toString()));
            }
        }
        return snapshotDirectory;
    }
}

package io.mergeq.coordinator.storage;

import io.mergeq.config.FileSync;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.protocol.storage.SnapshotCodec;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * The state after one log entry, which any thread can write while later entries are applied. Writing fails if a later
 * snapshot has deleted events that this one retains.
 */
public final class PreparedSnapshot {
    static final String QUEUE_FILE_NAME = "queue.snapshot";

    private final ClusterSnapshot cluster;
    private final HistoryStore history;
    private final HistoryPosition position;

    PreparedSnapshot(ClusterSnapshot cluster, HistoryStore history) {
        this.cluster = cluster;
        this.history = history;
        this.position = history.getPosition();
    }

    /**
     * Writes and syncs the snapshot's files directly in {@code directory}, which must be on the store's file system and
     * hold no other snapshot.
     *
     * @throws StorageException if writing fails; the caller then discards {@code directory}
     */
    public void writeTo(Path directory) {
        try {
            Files.createDirectories(directory);
            List<Path> historyFiles = history.saveCheckpoint(directory, position);
            writeQueueFile(directory.resolve(QUEUE_FILE_NAME));
            new SnapshotManifest(position, historyFiles).writeTo(directory, cluster.rulesVersion());
            FileSync.syncPath(directory);
        } catch (IOException exception) {
            throw new StorageException("cannot write the snapshot " + directory, exception);
        }
    }

    /** Like {@link #writeTo}, but also verifies every block of the history, and returns the names of the files. */
    public List<String> writeVerifiedFiles(Path directory) throws IOException {
        writeTo(directory);
        List<Path> files = StorageFiles.listFiles(directory);
        CheckpointVerifier.verifyCheckpoint(directory, files);
        return files.stream().map(file -> String.valueOf(file.getFileName())).toList();
    }

    public long getTimeMs() {
        return cluster.timeMs();
    }

    public int getPendingChangeCount() {
        return cluster.queues().stream()
                .mapToInt(snapshot -> snapshot.changes().size())
                .sum();
    }

    public long getFinalChangeCount() {
        return position.finalChangeCount();
    }

    private void writeQueueFile(Path file) throws IOException {
        try (OutputStream output =
                new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
            SnapshotCodec.writeSnapshot(cluster, output);
        }
        FileSync.syncPath(file);
    }
}

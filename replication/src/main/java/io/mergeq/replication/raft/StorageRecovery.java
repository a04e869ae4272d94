package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a node's storage at start. A node with peers moves damaged storage into a quarantine directory, which is never
 * deleted, and continues with an empty disk. It is then <em>recovering</em>, across restarts, until it passes the gate.
 */
final class StorageRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(StorageRecovery.class);

    /** A larger snapshot is left to the {@link SnapshotScrubber}, unless the previous process failed. */
    private static final long MAX_VERIFIED_SNAPSHOT_BYTES = 256L << 20;

    /** With less, opening an intact log can fail, which would look like damage. */
    private static final long MIN_FREE_BYTES = 64L << 20;

    private static final LogPosition UNKNOWN_POSITION = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);
    private static final int MARKER_BYTES = 2 * Long.BYTES;

    private final Path directory;

    /** The end of the quarantined log; null unless the node is recovering. */
    private volatile @Nullable LogPosition lostPosition;

    StorageRecovery(Path directory) {
        this.directory = directory;
    }

    /** Leaves intact or empty storage, or throws. Calls {@code onLossAccepted} if an operator has deleted the marker file. */
    void prepareStorage(String groupId, NodeOptions options, Runnable onLossAccepted) throws IOException {
        long freeBytes = Files.getFileStore(directory).getUsableSpace();
        if (freeBytes < MIN_FREE_BYTES) {
            throw new IOException("the disk of " + directory + " is full: " + freeBytes
                    + " bytes are free, and a start needs " + MIN_FREE_BYTES);
        }
        LogPosition position = UNKNOWN_POSITION;
        try {
            RaftLogStorage.Extent log = RaftLogStorage.verifyLog(groupId, options);
            position = log.lastPosition().equals(LogPosition.EMPTY) ? UNKNOWN_POSITION : log.lastPosition();
            verifySnapshotAndVote(log);
        } catch (IOException damage) {
            if (options.getInitialConf().size() == 1) {
                throw new IOException(
                        damage.getMessage() + "; this coordinator has no peer to recover from, so restore a backup",
                        damage);
            }
            quarantineStorage(position, damage);
        }
        Files.deleteIfExists(getFailureFile());
        if (Files.exists(getMarkerFile())) {
            ByteBuffer marker = ByteBuffer.wrap(Files.readAllBytes(getMarkerFile()));
            lostPosition = marker.remaining() == MARKER_BYTES
                    ? new LogPosition(marker.getLong(), marker.getLong())
                    : UNKNOWN_POSITION;
            RaftFiles.replaceFile(getIncompleteFile(), new byte[0]);
        } else if (Files.exists(getIncompleteFile())) {
            onLossAccepted.run();
            Files.delete(getIncompleteFile());
        }
    }

    boolean isRecovering() {
        return lostPosition != null;
    }

    /** Returns whether a log that ends at {@code position} has every committed entry of the quarantined one. */
    boolean coversLostLog(LogPosition position) {
        return position.isAtLeast(Objects.requireNonNullElse(lostPosition, LogPosition.EMPTY));
    }

    Path getMarkerFile() {
        return directory.resolve("recovering");
    }

    void completeRecovery() throws IOException {
        if (isRecovering()) {
            Files.deleteIfExists(getIncompleteFile());
            Files.deleteIfExists(getMarkerFile());
            lostPosition = null;
            LOG.info("Recovered from the peers; {} is no longer needed", getQuarantineDirectory());
        }
    }

    /** Makes the next start verify the whole snapshot. */
    void recordFailure() {
        try {
            Files.write(getFailureFile(), new byte[0]);
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", getFailureFile(), e.getMessage());
        }
    }

    private void verifySnapshotAndVote(RaftLogStorage.Extent log) throws IOException {
        LogPosition snapshotPosition = LogPosition.EMPTY;
        Optional<Path> root = SnapshotDirectory.findLatestRoot(directory.resolve(RaftFiles.SNAPSHOTS_DIRECTORY));
        if (root.isPresent()) {
            SnapshotDirectory snapshot = SnapshotDirectory.open(root.get());
            snapshot.verifyManifest(Files.exists(getFailureFile()) ? Long.MAX_VALUE : MAX_VERIFIED_SNAPSHOT_BYTES);
            snapshotPosition = snapshot.getPosition();
        }
        if (log.firstIndex() > snapshotPosition.index() + 1) {
            throw new IOException(directory + " is damaged: the snapshot ends at index " + snapshotPosition.index()
                    + ", but the log starts at index " + log.firstIndex());
        }
        Path voteFile = directory.resolve(RaftFiles.VOTE_FILE);
        long term = Files.exists(voteFile)
                ? RaftFiles.readMessage(voteFile, StablePBMeta.parser()).getTerm()
                : 0;
        long entryTerm = Math.max(snapshotPosition.term(), log.lastPosition().term());
        if (term < entryTerm) {
            throw new IOException(
                    voteFile + " is damaged: it has term " + term + ", but an entry has term " + entryTerm);
        }
    }

    private void quarantineStorage(LogPosition position, IOException damage) throws IOException {
        if (Files.notExists(getMarkerFile())) {
            RaftFiles.replaceFile(
                    getMarkerFile(),
                    ByteBuffer.allocate(MARKER_BYTES)
                            .putLong(position.term())
                            .putLong(position.index())
                            .array());
        }
        Path target = Files.createDirectories(
                getQuarantineDirectory().resolve(Instant.now().toString().replace(':', '-')));
        for (String name : List.of(RaftFiles.VOTE_DIRECTORY, RaftFiles.LOG_DIRECTORY, RaftFiles.SNAPSHOTS_DIRECTORY)) {
            if (Files.exists(directory.resolve(name))) {
                Files.move(directory.resolve(name), target.resolve(name));
            }
        }
        LOG.warn("{}; moved the storage to {}, and recovering from the peers", damage.getMessage(), target);
    }

    private Path getQuarantineDirectory() {
        return directory.resolve("quarantine");
    }

    /** Exists as long as the marker file does, unless an operator deletes that one. */
    private Path getIncompleteFile() {
        return directory.resolve("incomplete");
    }

    private Path getFailureFile() {
        return directory.resolve("failed");
    }
}

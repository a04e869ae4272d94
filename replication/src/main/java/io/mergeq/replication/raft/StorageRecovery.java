package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.google.common.collect.Comparators;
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
 * deleted, and continues with an empty disk. It is then <em>recovering</em>, across restarts, until it passes the gate. So is
 * a node with a new disk whose peers know an earlier process of it.
 */
final class StorageRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(StorageRecovery.class);

    /** A larger snapshot is left to the {@link SnapshotScrubber}, unless the previous process failed. */
    private static final long MAX_VERIFIED_SNAPSHOT_BYTES = 256L << 20;

    /** With less, opening an intact log can fail, which would look like damage. */
    private static final long MIN_FREE_BYTES = 64L << 20;

    private static final int MIN_FREE_FILE_COUNT = 32;

    private static final LogPosition UNKNOWN_POSITION = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);
    private static final int MARKER_BYTES = 2 * Long.BYTES;

    private final Path directory;
    private final String clusterId;
    private final LogEndFile logEnd;
    private final SnapshotDirectory.ContentVerifier verifier;

    /** The end of the quarantined log; null unless the node is recovering. */
    private volatile @Nullable LogPosition lostPosition;

    private volatile boolean startedEmpty;
    private volatile boolean startedFromRestore;

    StorageRecovery(Path directory, String clusterId, LogEndFile logEnd, SnapshotDirectory.ContentVerifier verifier) {
        this.directory = directory;
        this.clusterId = clusterId;
        this.logEnd = logEnd;
        this.verifier = verifier;
    }

    /** Leaves intact or empty storage, or throws. Calls {@code onLossAccepted} if an operator has deleted the marker file. */
    void prepareStorage(String groupId, NodeOptions options, Runnable onLossAccepted) throws IOException {
        RaftFiles.requireFreeSpace(directory, MIN_FREE_BYTES);
        RaftFiles.requireFreeFiles(directory, MIN_FREE_FILE_COUNT);
        LogPosition syncedPosition = logEnd.readPosition();
        LogPosition position = UNKNOWN_POSITION;
        LogPosition intactPosition = LogPosition.EMPTY;
        startedEmpty = true;
        try {
            RaftLogStorage.Extent log = RaftLogStorage.verifyLog(groupId, options, logEnd);
            LogPosition knownPosition = Comparators.max(log.lastPosition(), syncedPosition);
            position = knownPosition.equals(LogPosition.EMPTY) ? UNKNOWN_POSITION : knownPosition;
            LogPosition snapshotPosition = verifySnapshotAndVote(log);
            if (!log.lastPosition().isAtLeast(syncedPosition) && snapshotPosition.index() < syncedPosition.index()) {
                throw new IOException("log " + options.getLogUri() + " is damaged: it ends at index "
                        + log.lastPosition().index() + ", but index " + syncedPosition.index() + " was synced");
            }
            intactPosition = log.lastPosition();
            startedEmpty = intactPosition.equals(LogPosition.EMPTY) && snapshotPosition.equals(LogPosition.EMPTY);
            startedFromRestore =
                    InitialSnapshot.isUnchanged(directory, Comparators.max(intactPosition, snapshotPosition));
        } catch (IOException damage) {
            if (options.getInitialConf().size() == 1) {
                throw new IOException(
                        damage.getMessage() + "; this coordinator has no peer to recover from, so restore a backup",
                        damage);
            }
            quarantineStorage(position, damage);
        }
        logEnd.openFile(intactPosition);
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

    /** Returns whether the node had neither a log entry nor a snapshot when it started. */
    boolean hasStartedEmpty() {
        return startedEmpty;
    }

    /** Returns whether the node had only an {@link InitialSnapshot} when it started. */
    boolean hasStartedFromRestore() {
        return startedFromRestore;
    }

    /**
     * Must precede the claim of an incarnation. A disk that has made none, for an id that {@code hasRun}, replaces a lost one if it
     * is empty, or if it {@code hasOutdatedRestore}.
     */
    void recordClaim(boolean hasRun, boolean hasOutdatedRestore) throws IOException {
        Path claimFile = directory.resolve("claimed");
        if (Files.notExists(claimFile)) {
            if (hasRun && (startedEmpty || hasOutdatedRestore) && !isRecovering()) {
                writeMarker(UNKNOWN_POSITION);
                RaftFiles.replaceFile(getIncompleteFile(), new byte[0]);
                lostPosition = UNKNOWN_POSITION;
            }
            RaftFiles.replaceFile(claimFile, new byte[0]);
        }
    }

    /** Keeps the damaged {@code stateDirectory} of an incomplete snapshot for the operator. */
    void quarantineSnapshot(Path stateDirectory) {
        try {
            Files.move(stateDirectory, createQuarantineTarget().resolve(stateDirectory.getFileName()));
        } catch (IOException e) {
            LOG.warn("Cannot quarantine {}: {}", stateDirectory, e.getMessage());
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
        InitialSnapshot.recordJoining(directory, clusterId);
        if (isRecovering()) {
            Files.deleteIfExists(getIncompleteFile());
            Files.deleteIfExists(getMarkerFile());
            lostPosition = null;
            LOG.info("Recovered from the peers; anything in {} is no longer needed", getQuarantineDirectory());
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

    /** Returns the position of the snapshot. */
    private LogPosition verifySnapshotAndVote(RaftLogStorage.Extent log) throws IOException {
        LogPosition snapshotPosition = LogPosition.EMPTY;
        Optional<Path> root = SnapshotDirectory.findLatestRoot(directory.resolve(RaftFiles.SNAPSHOTS_DIRECTORY));
        if (root.isPresent()) {
            SnapshotDirectory snapshot = SnapshotDirectory.open(root.get());
            snapshot.verifyManifest(
                    verifier, Files.exists(getFailureFile()) ? Long.MAX_VALUE : MAX_VERIFIED_SNAPSHOT_BYTES);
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
        return snapshotPosition;
    }

    private void quarantineStorage(LogPosition position, IOException damage) throws IOException {
        if (Files.notExists(getMarkerFile())) {
            writeMarker(position);
        }
        Path target = createQuarantineTarget();
        for (String name : List.of(RaftFiles.VOTE_DIRECTORY, RaftFiles.LOG_DIRECTORY, RaftFiles.SNAPSHOTS_DIRECTORY)) {
            if (Files.exists(directory.resolve(name))) {
                Files.move(directory.resolve(name), target.resolve(name));
            }
        }
        LOG.warn("{}; moved the storage to {}, and recovering from the peers", damage.getMessage(), target);
    }

    private void writeMarker(LogPosition position) throws IOException {
        RaftFiles.replaceFile(
                getMarkerFile(),
                ByteBuffer.allocate(MARKER_BYTES)
                        .putLong(position.term())
                        .putLong(position.index())
                        .array());
    }

    private Path createQuarantineTarget() throws IOException {
        return Files.createDirectories(
                getQuarantineDirectory().resolve(Instant.now().toString().replace(':', '-')));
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

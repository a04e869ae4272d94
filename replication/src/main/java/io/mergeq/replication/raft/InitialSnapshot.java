package io.mergeq.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.primitives.Longs;
import io.mergeq.protocol.raft.Incarnations;
import io.mergeq.replication.CapturedSnapshot;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;

/**
 * Gives a new cluster its first state. Exactly one member gets the snapshot. The restart gate then lets only that member
 * win the first election, and the others copy the state from it.
 *
 * <p>The first start writes every file that changes later, so that another copy of the initial directory overwrites none.
 */
public final class InitialSnapshot {
    static final LogPosition POSITION = new LogPosition(1, 1);

    private static final String MARKER_FILE = "restored";
    private static final String APPLIED_MARKER_FILE = MARKER_FILE + ".applied";
    private static final String JOINED_FILE = "joined";

    private InitialSnapshot() {}

    /** Creates the Raft {@code directory}, which must not exist, with {@code state} as its snapshot, in {@code epoch}. The first start verifies its content. */
    public static void createStorage(Path directory, TransportOptions cluster, CapturedSnapshot state, long epoch)
            throws IOException {
        RaftSettings.setSystemProperties();
        StorageIdentity.claimDirectory(Files.createDirectory(directory), cluster);
        RaftOptions options = new RaftOptions();
        options.setSyncMeta(true);
        SnapshotStorage storage = new VerifyingSnapshotStorage(
                directory.resolve(RaftFiles.SNAPSHOTS_DIRECTORY).toString(), options, (stateDirectory, files) -> {});
        SnapshotWriter writer = storage.init(null) ? storage.create() : null;
        if (writer == null) {
            throw new IOException("cannot create a snapshot in " + directory);
        }
        SnapshotMeta metadata = SnapshotMeta.newBuilder()
                .setLastIncludedTerm(POSITION.term())
                .setLastIncludedIndex(POSITION.index())
                .addAllPeers(cluster.members().keySet().stream()
                        .sorted()
                        .map(memberId -> RaftSettings.createPeerId(memberId).toString())
                        .toList())
                .build();
        SnapshotDirectory snapshot = new SnapshotDirectory(Path.of(writer.getPath()), metadata);
        state.writeTo(Files.createDirectory(snapshot.getStateDirectory()));
        snapshot.writeManifest((stateDirectory, files) -> {}).forEach(writer::addFile);
        writer.saveMeta(metadata);
        writer.close();
        RaftFiles.replaceFile(directory.resolve(MARKER_FILE), (epoch + " " + cluster.clusterId()).getBytes(UTF_8));
    }

    /** Writes the epoch and the vote of a directory from {@link #createStorage}, unless it already has the state of {@code clusterId}. */
    static void completeStorage(Path directory, String clusterId, IncarnationTable incarnations) throws IOException {
        Path marker = directory.resolve(MARKER_FILE);
        Path appliedMarker = directory.resolve(APPLIED_MARKER_FILE);
        if (Files.notExists(marker)) {
            return;
        }
        boolean isApplied = Files.exists(appliedMarker) && Files.mismatch(marker, appliedMarker) < 0;
        if (!isApplied && !hasJoined(directory, clusterId)) {
            if (Files.exists(directory.resolve(RaftFiles.LOG_DIRECTORY))) {
                throw new IOException("a restored state was copied over the earlier state in " + directory
                        + "; move the data directory aside, and copy the restored one again");
            }
            Long epoch = Longs.tryParse(new String(Files.readAllBytes(marker), UTF_8).replaceFirst("(?s) .*", ""));
            if (epoch == null) {
                throw new IOException(marker + " is damaged; restore the backup again");
            }
            incarnations.mergeEntries(Incarnations.newBuilder().setEpoch(epoch).build());
            writeVote(directory);
        }
        Files.move(marker, appliedMarker, StandardCopyOption.ATOMIC_MOVE);
        Utils.fsync(directory.toFile());
    }

    /** Records that {@code directory} has the state of {@code clusterId}, which may have come from a peer. */
    static void recordJoining(Path directory, String clusterId) throws IOException {
        if (!hasJoined(directory, clusterId)) {
            RaftFiles.replaceFile(directory.resolve(JOINED_FILE), clusterId.getBytes(UTF_8));
        }
    }

    private static boolean hasJoined(Path directory, String clusterId) throws IOException {
        Path file = directory.resolve(JOINED_FILE);
        return Files.exists(file) && Arrays.equals(Files.readAllBytes(file), clusterId.getBytes(UTF_8));
    }

    /** Returns whether {@code directory} was restored, and its state still ends at the restored snapshot. */
    static boolean isUnchanged(Path directory, LogPosition position) {
        return position.equals(POSITION) && Files.exists(directory.resolve(APPLIED_MARKER_FILE));
    }

    private static void writeVote(Path directory) throws IOException {
        Files.createDirectories(directory.resolve(RaftFiles.VOTE_DIRECTORY));
        StablePBMeta vote = StablePBMeta.newBuilder()
                .setTerm(POSITION.term())
                .setVotedfor(PeerId.emptyPeer().toString())
                .build();
        if (!new ProtoBufFile(directory.resolve(RaftFiles.VOTE_FILE).toString()).save(vote, true)) {
            throw new IOException("cannot write the vote file in " + directory);
        }
        Utils.fsync(directory.toFile());
    }
}

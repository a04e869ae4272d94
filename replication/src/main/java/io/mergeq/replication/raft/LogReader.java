package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.ByteString;
import io.mergeq.protocol.raft.ReadLogResponse;
import io.mergeq.replication.ReplicationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/** Reads this node's log and snapshot for a peer's {@link LogCopier} and for the {@link ClusterRecovery}. Thread-safe. */
final class LogReader {
    private static final int MAX_BATCH_ENTRIES = 1024;
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private final RaftNode node;
    private final SnapshotScheduler scheduler;
    private final LogEndFile logEnd;

    /** An open reader keeps its snapshot on disk. */
    private final List<SnapshotReader> snapshotReaders = new ArrayList<>();

    LogReader(RaftNode node, SnapshotScheduler scheduler, LogEndFile logEnd) {
        this.logEnd = logEnd;
        this.node = node;
        this.scheduler = scheduler;
    }

    /** Returns the entries after {@code previousIndex}, or the snapshot that has replaced them. */
    ReadLogResponse readLog(long previousIndex) {
        return node.readLog(log -> {
            LogPosition last = node.getPeerState().logPosition();
            ReadLogResponse.Builder response = ReadLogResponse.newBuilder()
                    .setLastLogTerm(last.term())
                    .setLastLogIndex(last.index())
                    .setPreviousTerm(log.getTerm(previousIndex));
            if (response.getPreviousTerm() == 0
                    && previousIndex < log.getFirstLogIndex()
                    && log.getFirstLogIndex() > 1) {
                addSnapshot(response);
            } else {
                addEntries(log, previousIndex, response);
            }
            return response.build();
        });
    }

    /** Returns the content of the last proposed entry that is known to be committed. A deposed leader can have later ones. */
    Optional<ByteString> findLastCommittedEntry() {
        return findProposedEntry(0, -1);
    }

    /** Returns the content of the first proposed entry that is not known to be committed. */
    Optional<ByteString> findFirstUncommittedEntry() {
        return findProposedEntry(1, 1);
    }

    /** Searches from {@code offset} entries after the committed index, in the direction of {@code step}. */
    private Optional<ByteString> findProposedEntry(int offset, int step) {
        long committedIndex = Math.max(logEnd.getCommittedIndex(), node.getKnownCommittedIndex());
        return node.readLog(log -> LongStream.iterate(
                        Math.min(committedIndex, log.getLastLogIndex()) + offset,
                        index -> index > 0,
                        index -> index + step)
                .mapToObj(log::getEntry)
                .takeWhile(Objects::nonNull)
                .filter(entry -> entry.getType() == EnumOutter.EntryType.ENTRY_TYPE_DATA)
                .findFirst()
                .map(entry -> ByteString.copyFrom(entry.sliceData())));
    }

    synchronized void closeIdleSnapshots() {
        if (!scheduler.isDownloadActive()) {
            snapshotReaders.forEach(Utils::closeQuietly);
            snapshotReaders.clear();
        }
    }

    private synchronized void addSnapshot(ReadLogResponse.Builder response) {
        scheduler.recordDownloadRequest();
        SnapshotReader reader = node.getSnapshotExecutor().getSnapshotStorage().open();
        if (reader == null) {
            throw new ReplicationException(ReplicationException.Reason.UNAVAILABLE, "cannot open the snapshot");
        }
        snapshotReaders.add(reader);
        response.setSnapshotUri(reader.generateURIForCopy())
                .setSnapshotMetadata(reader.load().toByteString());
    }

    private static void addEntries(LogManager log, long previousIndex, ReadLogResponse.Builder response) {
        long byteCount = 0;
        while (response.getEntriesCount() < MAX_BATCH_ENTRIES && byteCount < MAX_BATCH_BYTES) {
            LogEntry entry = log.getEntry(previousIndex + response.getEntriesCount() + 1);
            if (entry == null) {
                return;
            }
            byte[] encoded = V2Encoder.INSTANCE.encode(entry);
            response.addEntries(ByteString.copyFrom(encoded));
            byteCount += encoded.length;
        }
    }
}

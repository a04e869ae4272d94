package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import io.mergeq.replication.Membership;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.rocksdb.WALRecoveryMode;

/** Every SOFAJRaft and RocksDB setting that differs from the default. */
final class RaftSettings {
    private static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;
    static final Duration SNAPSHOT_INSTALL_TIMEOUT = Duration.ofMinutes(30);
    private static final long LOG_WRITE_BUFFER_BYTES = 16 << 20;
    private static final Map<String, String> SYSTEM_PROPERTIES = Map.of(
            // SOFAJRaft sizes its pools for hundreds of Raft groups per process.
            "jraft.available_processors",
            "2",
            "jraft.timer.global_election_timer_workers",
            "1",
            "jraft.timer.global_vote_timer_workers",
            "1",
            "jraft.timer.global_step_down_timer_workers",
            "1",
            "jraft.timer.global_snapshot_timer_workers",
            "1",
            // SOFAJRaft grows the buffer of a snapshot chunk in steps of this size, and copies it at each step.
            "jraft.byte_buf.size",
            Integer.toString(SNAPSHOT_CHUNK_BYTES),
            RocksDBLogStorage.PART_ROCKSDB_OPTIONS_KEY,
            "true",
            // Silences the warning on SOFAJRaft's generated classes, which parse only authenticated peers' messages.
            "com.google.protobuf.use_unsafe_pre22_gencode",
            "true");
    private static final Set<String> CONFIGURED_GROUP_IDS = new HashSet<>();

    private RaftSettings() {}

    /** Returns a Raft peer id that holds no address, because Raft stores peer ids in its log and snapshots. */
    static PeerId createPeerId(String memberId) {
        return new PeerId(memberId, 1);
    }

    /** Must precede the initialization of any SOFAJRaft class. */
    static void setSystemProperties() {
        SYSTEM_PROPERTIES.forEach(System.getProperties()::putIfAbsent);
    }

    /** Applies the process-wide settings, and returns the Raft group id. */
    static synchronized String configureGroup(TransportOptions cluster) {
        setSystemProperties();
        int memberCount = cluster.members().size();
        String groupId = "mergeq-" + memberCount + "-" + cluster.clusterId().replaceAll("\\W", "-");
        if (CONFIGURED_GROUP_IDS.add(groupId)) {
            // Point-in-time recovery drops everything after a damaged record, which the LogEndFile detects.
            // Only peers can resend it.
            WALRecoveryMode recoveryMode = memberCount == 1
                    ? WALRecoveryMode.TolerateCorruptedTailRecords
                    : WALRecoveryMode.PointInTimeRecovery;
            StorageOptionsFactory.registerRocksDBOptions(
                    groupId,
                    RocksDBLogStorage.class,
                    StorageOptionsFactory.getDefaultRocksDBOptions()
                            .setWalRecoveryMode(recoveryMode)
                            .setMaxTotalWalSize(4 * LOG_WRITE_BUFFER_BYTES)
                            .setMaxLogFileSize(1 << 20)
                            .setKeepLogFileNum(2));
            StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
                    groupId,
                    RocksDBLogStorage.class,
                    StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
                            .setWriteBufferSize(LOG_WRITE_BUFFER_BYTES));
        }
        return groupId;
    }

    static void configureNode(
            NodeOptions node,
            RaftLogOptions options,
            Membership membership,
            LogEndFile logEnd,
            SnapshotDirectory.ContentVerifier verifier,
            LongPredicate allowsCandidacy) {
        int electionTimeoutMs = Math.toIntExact(options.electionTimeout().toMillis());
        node.setInitialConf(MembershipCodec.encodeConfiguration(membership));
        node.setLogUri(options.directory().resolve(RaftFiles.LOG_DIRECTORY).toString());
        node.setRaftMetaUri(
                options.directory().resolve(RaftFiles.VOTE_DIRECTORY).toString());
        node.setSnapshotUri(
                options.directory().resolve(RaftFiles.SNAPSHOTS_DIRECTORY).toString());
        node.setServiceFactory(new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
                return new RaftLogStorage(uri, raftOptions, logEnd);
            }

            @Override
            public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions raftOptions) {
                return new GatedVoteStorage(uri, raftOptions, allowsCandidacy);
            }

            @Override
            public SnapshotStorage createSnapshotStorage(NodeOptions nodeOptions) {
                return new VerifyingSnapshotStorage(
                        nodeOptions.getSnapshotUri(), nodeOptions.getRaftOptions(), verifier);
            }
        });
        node.setElectionTimeoutMs(electionTimeoutMs);
        // See SnapshotScheduler.
        node.setSnapshotIntervalSecs(0);
        node.setRpcInstallSnapshotTimeout(Math.toIntExact(SNAPSHOT_INSTALL_TIMEOUT.toMillis()));
        node.setTimerPoolSize(2);
        node.setRpcProcessorThreadPoolSize(6);
        // An unshared timer is a timer wheel that wakes every millisecond.
        node.setSharedElectionTimer(true);
        node.setSharedVoteTimer(true);
        node.setSharedStepDownTimer(true);
        node.setSharedSnapshotTimer(true);

        RaftOptions raft = node.getRaftOptions();
        raft.setSync(true);
        // The leader lease of RaftNodeOptions is too long for lease-based reads.
        raft.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
        raft.setSyncMeta(true);
        raft.setEnableLogEntryChecksum(true);
        raft.setOpenStatistics(false);
        raft.setMaxElectionDelayMs(electionTimeoutMs / 2);
        raft.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
        // See RaftNode.abandonStalledElection.
        raft.setStepDownWhenVoteTimedout(false);
    }
}

package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import java.io.IOException;
import org.rocksdb.RocksDBException;

/** SOFAJRaft's RocksDB log, with a full check at start and a reset that survives a restart. */
final class RaftLogStorage extends RocksDBLogStorage {
    /** The index of a log's first entry, and the position of its last, which is {@link LogPosition#EMPTY} if it has none. */
    record Extent(long firstIndex, LogPosition lastPosition) {}

    RaftLogStorage(String directory, RaftOptions options) {
        super(directory, options);
    }

    /** Reads every entry of the closed log. SOFAJRaft would mistake an unreadable entry for one of term 0. */
    static Extent verifyLog(String groupId, NodeOptions options) throws IOException {
        LogStorageOptions storageOptions = new LogStorageOptions();
        storageOptions.setGroupId(groupId);
        storageOptions.setConfigurationManager(new ConfigurationManager());
        storageOptions.setLogEntryCodecFactory(options.getServiceFactory().createLogEntryCodecFactory());
        RaftLogStorage storage = new RaftLogStorage(options.getLogUri(), options.getRaftOptions());
        if (!storage.init(storageOptions)) {
            throw new IOException("cannot open log " + options.getLogUri()
                    + ": it is damaged, not writable or in use by another process");
        }
        try {
            long lastIndex = storage.getLastLogIndex();
            LogPosition lastPosition = LogPosition.EMPTY;
            // getLastLogIndex returns 0 if the end of the log is unreadable, so the scan does not rely on it to stop.
            for (long index = storage.getFirstLogIndex(); index <= lastIndex || storage.hasEntry(index); index++) {
                LogEntry entry = storage.getEntry(index);
                if (entry == null || entry.isCorrupted() || index > lastIndex) {
                    throw new IOException("log " + options.getLogUri() + " is damaged at or after index " + index);
                }
                lastPosition = new LogPosition(entry.getId().getTerm(), index);
            }
            return new Extent(storage.getFirstLogIndex(), lastPosition);
        } catch (RocksDBException | RuntimeException e) {
            throw new IOException("log " + options.getLogUri() + " is damaged: " + e.getMessage(), e);
        } finally {
            storage.shutdown();
        }
    }

    /**
     * Empties the log after a snapshot has replaced conflicting entries. The inherited method leaves a placeholder entry
     * of term 0, which a restart would take for the last entry.
     */
    @Override
    public boolean reset(long nextLogIndex) {
        return truncateSuffix(nextLogIndex - 1) && truncatePrefix(nextLogIndex);
    }

    private boolean hasEntry(long index) throws RocksDBException {
        return getValueFromRocksDB(getKeyBytes(index)) != null;
    }
}

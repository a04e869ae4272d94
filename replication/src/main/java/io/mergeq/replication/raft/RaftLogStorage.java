package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** SOFAJRaft's RocksDB log, with a full check at start, a {@link LogEndFile} and a reset that survives a restart. */
final class RaftLogStorage extends RocksDBLogStorage {
    /** The index of a log's first entry, and the position of its last, which is {@link LogPosition#EMPTY} if it has none. */
    record Extent(long firstIndex, LogPosition lastPosition) {}

    private static final Logger LOG = LoggerFactory.getLogger(RaftLogStorage.class);

    private final LogEndFile logEnd;
    private final LargeEntryCache largeEntries = new LargeEntryCache();

    RaftLogStorage(String directory, RaftOptions options, LogEndFile logEnd) {
        super(directory, options);
        this.logEnd = logEnd;
    }

    /** Reads every entry of the closed log. SOFAJRaft would mistake an unreadable entry for one of term 0. */
    static Extent verifyLog(String groupId, NodeOptions options, LogEndFile logEnd) throws IOException {
        LogStorageOptions storageOptions = new LogStorageOptions();
        storageOptions.setGroupId(groupId);
        storageOptions.setConfigurationManager(new ConfigurationManager());
        storageOptions.setLogEntryCodecFactory(options.getServiceFactory().createLogEntryCodecFactory());
        RaftLogStorage storage = new RaftLogStorage(options.getLogUri(), options.getRaftOptions(), logEnd);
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

    /** SOFAJRaft stops the node if the result is less than the number of {@code entries}. */
    @Override
    public int appendEntries(List<LogEntry> entries) {
        int appendedCount = super.appendEntries(entries);
        try {
            if (appendedCount > 0) {
                logEnd.writePosition(getPosition(entries.get(appendedCount - 1)));
            }
            return appendedCount;
        } catch (IOException e) {
            LOG.error("Cannot record the end of the log", e);
            return 0;
        }
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        try {
            LogEntry last = getEntry(Math.min(lastIndexKept, getLastLogIndex()));
            logEnd.writePosition(last == null ? LogPosition.EMPTY : getPosition(last));
        } catch (IOException e) {
            LOG.error("Cannot record the end of the log", e);
            return false;
        }
        boolean truncated = super.truncateSuffix(lastIndexKept);
        largeEntries.discardEntries();
        return truncated;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        boolean truncated = super.truncatePrefix(firstIndexKept);
        largeEntries.discardEntries();
        return truncated;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        return largeEntries.getEntry(index, super::getEntry);
    }

    private static LogPosition getPosition(LogEntry entry) {
        return new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
    }

    private boolean hasEntry(long index) throws RocksDBException {
        return getValueFromRocksDB(getKeyBytes(index)) != null;
    }
}

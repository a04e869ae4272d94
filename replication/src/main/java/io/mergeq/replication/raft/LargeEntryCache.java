package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps large entries that were read and verified. To find the term of an applied entry, SOFAJRaft reads and verifies all of it,
 * under its locks, for every heartbeat and vote. Thread-safe.
 */
final class LargeEntryCache {
    private static final int MIN_DATA_BYTES = 256 << 10;
    private static final int MAX_ENTRY_COUNT = 4;

    private final Cache<Long, LogEntry> entriesByIndex = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_ENTRY_COUNT)
            .softValues()
            .build();
    private volatile long generation;

    @Nullable
    LogEntry getEntry(long index, LongFunction<@Nullable LogEntry> reader) {
        LogEntry cached = entriesByIndex.getIfPresent(index);
        if (cached != null) {
            return cached;
        }
        long readGeneration = generation;
        LogEntry entry = reader.apply(index);
        if (entry == null
                || entry.getData() == null
                || entry.getData().remaining() < MIN_DATA_BYTES
                || entry.isCorrupted()) {
            return entry;
        }
        LogEntry verified = new VerifiedEntry(entry);
        synchronized (this) {
            if (generation == readGeneration) {
                entriesByIndex.put(index, verified);
            }
        }
        return verified;
    }

    /** Must follow each removal of entries from the storage. It also discards the results of concurrent reads. */
    synchronized void discardEntries() {
        generation++;
        entriesByIndex.invalidateAll();
    }

    /** Only entries with data are large, and they name no peers. */
    private static final class VerifiedEntry extends LogEntry {
        VerifiedEntry(LogEntry entry) {
            super(entry.getType());
            setId(entry.getId());
            setData(entry.getData());
            if (entry.hasChecksum()) {
                setChecksum(entry.getChecksum());
            }
        }

        @Override
        public boolean isCorrupted() {
            return false;
        }
    }
}

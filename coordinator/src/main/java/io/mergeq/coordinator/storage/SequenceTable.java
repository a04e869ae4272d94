package io.mergeq.coordinator.storage;

import com.google.common.cache.CacheBuilder;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.SequenceIndex;
import io.mergeq.protocol.storage.StoredFormatException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * The id of the change that was assigned each sequence. It is thread-safe. A restored checkpoint may hold rows of later
 * sequences, which nothing reads before the state machine has written them again.
 */
final class SequenceTable implements SequenceIndex {
    private static final int CACHE_CAPACITY = 32_768;

    private final KeyValueStore store;
    private final Map<Long, ChangeId> cache = CacheBuilder.newBuilder()
            .maximumSize(CACHE_CAPACITY)
            .<Long, ChangeId>build()
            .asMap();

    SequenceTable(KeyValueStore store) {
        this.store = store;
    }

    void addSequence(long sequence, ChangeId id) {
        store.putRows(List.of(Map.entry(
                HistoryKeys.CHANGE_IDS_BY_SEQUENCE.createKey(sequence),
                id.value().getBytes(StandardCharsets.UTF_8))));
        cache.put(sequence, id);
    }

    @Override
    public ChangeId getChangeId(long sequence) {
        ChangeId id = cache.get(sequence);
        return id != null ? id : cache.computeIfAbsent(sequence, this::readChangeId);
    }

    void clearCache() {
        cache.clear();
    }

    private ChangeId readChangeId(long sequence) {
        byte[] value = store.findValue(HistoryKeys.CHANGE_IDS_BY_SEQUENCE.createKey(sequence));
        if (value == null) {
            throw new StoredFormatException("history is corrupt: the change with sequence " + sequence + " is missing");
        }
        return new ChangeId(new String(value, StandardCharsets.UTF_8));
    }
}

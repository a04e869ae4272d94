package io.mergeq.coordinator.storage;

import io.mergeq.core.ChangeId;
import io.mergeq.core.ChangeOutcome;
import io.mergeq.core.FinalChange;
import io.mergeq.core.FinalState;
import io.mergeq.protocol.storage.FinalChangeCodec;
import io.mergeq.protocol.storage.StoredFormatException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The final changes in resolution order, indexed by id, state and author. One thread writes; any thread reads. */
final class FinalChangeTable {
    private static final byte[] EMPTY_VALUE = {};

    private final KeyValueStore store;
    private volatile long changeCount;

    FinalChangeTable(KeyValueStore store) {
        this.store = store;
    }

    long getChangeCount() {
        return changeCount;
    }

    void addChange(FinalChange change) {
        long index = changeCount;
        byte[] changeKey = HistoryKeys.CHANGES.createKey(index);
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        rows.add(Map.entry(changeKey, FinalChangeCodec.encodeChange(change)));
        rows.add(Map.entry(HistoryKeys.createIdKey(change.outcome().spec().id()), changeKey));
        createFilterKeys(change.outcome(), index).forEach(key -> rows.add(Map.entry(key, EMPTY_VALUE)));
        store.putRows(rows);
        changeCount = index + 1;
    }

    @Nullable
    FinalChange findChange(ChangeId id) {
        byte[] changeKey = store.findValue(HistoryKeys.createIdKey(id));
        return changeKey == null ? null : readChange(HistoryKeys.parseNumber(changeKey));
    }

    Page<FinalChange> listChanges(ChangeFilter filter, long cursor, int limit) {
        long endIndex = Math.min(cursor, changeCount);
        List<Long> indexes = new ArrayList<>();
        for (FinalState state : FinalState.values()) {
            if (filter.state() == null || filter.state() == state) {
                indexes.addAll(HistoryKeys.getFilterIndex(state, filter.author())
                        .scanNumbersDescending(store, endIndex, limit + 1L));
            }
        }
        indexes.sort(Comparator.reverseOrder());
        return Page.loadPage(indexes, limit, this::readChange);
    }

    List<ChangeOutcome> getRecentOutcomes(int count) {
        byte[] startKey = HistoryKeys.CHANGES.createKey(Math.max(0, changeCount - count));
        return store.scanValues(startKey, HistoryKeys.CHANGES.createKey(Long.MAX_VALUE), count).stream()
                .map(value -> FinalChangeCodec.decodeChange(value).outcome())
                .toList();
    }

    /** Deletes every change after the first {@code retainedCount} from a restored checkpoint. */
    void truncateTable(long retainedCount) {
        List<Long> lastIndex = HistoryKeys.CHANGES.scanNumbersDescending(store, Long.MAX_VALUE, 1);
        long storedCount = lastIndex.isEmpty() ? 0 : lastIndex.get(0) + 1;
        if (storedCount < retainedCount) {
            throw new StoredFormatException(
                    "history is corrupt: expected " + retainedCount + " final changes, found " + storedCount);
        }
        for (long index = retainedCount; index < storedCount; index++) {
            ChangeOutcome outcome = readChange(index).outcome();
            createFilterKeys(outcome, index).forEach(store::deleteKey);
            store.deleteKey(HistoryKeys.createIdKey(outcome.spec().id()));
            store.deleteKey(HistoryKeys.CHANGES.createKey(index));
        }
        changeCount = retainedCount;
    }

    private FinalChange readChange(long index) {
        byte[] value = store.findValue(HistoryKeys.CHANGES.createKey(index));
        if (value == null) {
            throw new StoredFormatException("history is corrupt: the final change at index " + index + " is missing");
        }
        return FinalChangeCodec.decodeChange(value);
    }

    private static List<byte[]> createFilterKeys(ChangeOutcome outcome, long index) {
        FinalState state = outcome.verdict().state();
        return List.of(
                HistoryKeys.getFilterIndex(state, null).createKey(index),
                HistoryKeys.getFilterIndex(state, outcome.spec().author()).createKey(index));
    }
}

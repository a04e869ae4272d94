package io.mergeq.coordinator.storage;

import com.google.common.collect.Lists;
import io.mergeq.core.HeapSizes;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ChangeOutcome;
import io.mergeq.core.queue.FinalChange;
import io.mergeq.core.queue.FinalState;
import io.mergeq.protocol.storage.FinalChangeCodec;
import io.mergeq.protocol.storage.StoredFormatException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The final changes in resolution order, indexed by id, state and author. One thread writes; any thread reads. */
final class FinalChangeTable {

    private final KeyValueStore store;
    private volatile long changeCount;

    FinalChangeTable(KeyValueStore store) {
        this.store = store;
    }

    void addChange(FinalChange change) {
        long index = changeCount;
        byte[] changeKey = HistoryKeys.CHANGES.createKey(index);
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        rows.add(Map.entry(changeKey, FinalChangeCodec.encodeChange(change)));
        rows.add(Map.entry(HistoryKeys.createIdKey(change.outcome().spec().id()), changeKey));
        byte[] summary = FinalChangeSummary.fromOutcome(change.outcome(), index).encodeSummary();
        createFilterKeys(change.outcome(), index).forEach(key -> rows.add(Map.entry(key, summary)));
        store.putRows(rows);
        changeCount = index + 1;
    }

    @Nullable
    FinalChange findChange(ChangeId id) {
        byte[] changeKey = store.findValue(HistoryKeys.createIdKey(id));
        return changeKey == null ? null : readChange(HistoryKeys.parseNumber(changeKey));
    }

    Page<FinalChangeSummary> listChanges(ChangeFilter filter, long cursor, int limit) {
        long endIndex = Math.max(0, Math.min(cursor, changeCount));
        List<FinalChangeSummary> summaries = new ArrayList<>();
        for (FinalState state : FinalState.values()) {
            if (filter.state() == null || filter.state() == state) {
                HistoryKeys keys = HistoryKeys.getFilterIndex(state, filter.author());
                for (byte[] value :
                        store.scanValuesDescending(keys.createKey(0), keys.createKey(endIndex), limit + 1L)) {
                    summaries.add(FinalChangeSummary.decodeSummary(value, state));
                }
            }
        }
        summaries.sort(Comparator.comparingLong(FinalChangeSummary::index).reversed());
        return summaries.size() > limit
                ? new Page<>(
                        summaries.subList(0, limit), summaries.get(limit - 1).index())
                : new Page<>(summaries, null);
    }

    List<ChangeOutcome> getRecentOutcomes(int count) {
        List<ChangeOutcome> outcomes = new ArrayList<>();
        long byteCount = 0;
        // A row can be much larger than its decoded outcome, so only one is held at a time.
        for (long index = changeCount - 1;
                index >= 0 && outcomes.size() < count && byteCount < HistoryReader.MAX_RECENT_OUTCOME_BYTES;
                index--) {
            ChangeOutcome outcome = readChange(index).outcome();
            outcomes.add(outcome);
            byteCount += HeapSizes.estimateBytes(outcome);
        }
        return Lists.reverse(outcomes);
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

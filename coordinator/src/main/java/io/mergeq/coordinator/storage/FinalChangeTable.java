package io.mergeq.coordinator.storage;

import com.google.common.collect.Lists;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.HeapSizes;
import io.mergeq.protocol.storage.FinalChangeCodec;
import io.mergeq.protocol.storage.StoredFormatException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The final changes in resolution order, indexed by id, and by queue, state and author. One thread writes; any thread reads. */
final class FinalChangeTable {

    private final KeyValueStore store;
    private final Map<QueueName, Long> nextQueueIndexes = new HashMap<>();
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
        long queueIndex = nextQueueIndexes.computeIfAbsent(change.queue(), queue -> countChanges(queue, index));
        nextQueueIndexes.put(change.queue(), queueIndex + 1);
        if (queueIndex != index) {
            rows.add(Map.entry(HistoryKeys.getQueueIndex(change.queue()).createKey(queueIndex), changeKey));
        }
        byte[] summary =
                FinalChangeSummary.fromChange(change, index, queueIndex).encodeSummary();
        createFilterKeys(change, index).forEach(key -> rows.add(Map.entry(key, summary)));
        store.putRows(rows);
        changeCount = index + 1;
    }

    @Nullable
    FinalChange findChange(ChangeId id) {
        byte[] changeKey = store.findValue(HistoryKeys.createIdKey(id));
        return changeKey == null ? null : readChange(HistoryKeys.parseNumber(changeKey));
    }

    Page<FinalChangeSummary> listChanges(ChangeFilter filter, long cursor, int limit) {
        QueueLifetime removed = filter.removedQueue();
        return removed == null
                ? scanChanges(filter, getQueueStart(filter.queue()).queueIndex(), cursor, limit)
                : scanChanges(
                        filter,
                        removed.start().queueIndex(),
                        Math.min(cursor, removed.getEnd().index()),
                        limit);
    }

    /** Returns the {@link FinalChangeSummary#queueIndex} of {@code change}. */
    long getQueueIndex(FinalChange change) {
        byte[] changeKey =
                store.findValue(HistoryKeys.createIdKey(change.outcome().spec().id()));
        return countChanges(change.queue(), HistoryKeys.parseNumber(Objects.requireNonNull(changeKey)));
    }

    boolean hasRemovedQueues() {
        return HistoryKeys.hasQueueRemovals(store);
    }

    QueueStart getStartAfterRemoval(QueueName queue, long eventSequence) {
        return QueueStart.decodeRow(Objects.requireNonNull(
                store.findValue(HistoryKeys.getQueueRemovals(queue).createKey(eventSequence))));
    }

    QueueStart getQueueStart(QueueName queue) {
        HistoryKeys keys = HistoryKeys.getQueueRemovals(queue);
        List<byte[]> rows = queue.equals(QueueName.DEFAULT)
                ? List.of()
                : store.scanValuesDescending(keys.createKey(0), keys.createKey(Long.MAX_VALUE), 1);
        return rows.isEmpty() ? QueueStart.FIRST : QueueStart.decodeRow(rows.get(0));
    }

    /** Returns the row that records the removal of {@code queue} by the event {@code eventSequence}. */
    Map.Entry<byte[], byte[]> createRemovalRow(QueueName queue, long eventSequence) {
        return Map.entry(
                HistoryKeys.getQueueRemovals(queue).createKey(eventSequence),
                new QueueStart(eventSequence + 1, countChanges(queue, changeCount)).encodeRow());
    }

    private Page<FinalChangeSummary> scanChanges(ChangeFilter filter, long firstQueueIndex, long cursor, int limit) {
        long endIndex = Math.max(0, Math.min(cursor, changeCount));
        List<FinalChangeSummary> summaries = new ArrayList<>();
        for (FinalState state : FinalState.values()) {
            if (filter.state() == null || filter.state() == state) {
                HistoryKeys keys = HistoryKeys.getFilterIndex(filter.queue(), state, filter.author());
                for (byte[] value :
                        store.scanValuesDescending(keys.createKey(0), keys.createKey(endIndex), limit + 1L)) {
                    summaries.add(FinalChangeSummary.decodeSummary(value, state));
                }
            }
        }
        summaries.removeIf(summary -> summary.queueIndex() < firstQueueIndex);
        summaries.sort(Comparator.comparingLong(FinalChangeSummary::index).reversed());
        return summaries.size() > limit
                ? new Page<>(
                        summaries.subList(0, limit), summaries.get(limit - 1).index())
                : new Page<>(summaries, null);
    }

    FinalChangeSummary getSummary(QueueName queue, long queueIndex) {
        byte[] changeKey = store.findValue(HistoryKeys.getQueueIndex(queue).createKey(queueIndex));
        long index = changeKey == null ? queueIndex : HistoryKeys.parseNumber(changeKey);
        return scanChanges(ChangeFilter.ALL.withQueue(queue), 0, index + 1, 1)
                .items()
                .get(0);
    }

    List<ChangeOutcome> getRecentOutcomes(int count) {
        return readOutcomes(LongStream.iterate(changeCount - 1, index -> index >= 0, index -> index - 1)
                .limit(count));
    }

    List<ChangeOutcome> getRecentOutcomes(ChangeFilter filter, int count) {
        return readOutcomes(
                listChanges(filter, Long.MAX_VALUE, count).items().stream().mapToLong(FinalChangeSummary::index));
    }

    private List<ChangeOutcome> readOutcomes(LongStream descendingIndexes) {
        List<ChangeOutcome> outcomes = new ArrayList<>();
        long byteCount = 0;
        // A row can be much larger than its decoded outcome, so only one is held at a time.
        for (var indexes = descendingIndexes.iterator();
                indexes.hasNext() && byteCount < HistoryReader.MAX_RECENT_OUTCOME_BYTES; ) {
            ChangeOutcome outcome = readChange(indexes.nextLong()).outcome();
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
        changeCount = retainedCount;
        nextQueueIndexes.clear();
        Map<QueueName, Long> deletedQueueIndexes = new HashMap<>();
        for (long index = retainedCount; index < storedCount; index++) {
            FinalChange change = readChange(index);
            long queueIndex = deletedQueueIndexes.compute(
                    change.queue(),
                    (queue, previous) -> previous == null ? countChanges(queue, retainedCount) : previous + 1);
            store.deleteKey(HistoryKeys.getQueueIndex(change.queue()).createKey(queueIndex));
            createFilterKeys(change, index).forEach(store::deleteKey);
            store.deleteKey(HistoryKeys.createIdKey(change.outcome().spec().id()));
            store.deleteKey(HistoryKeys.CHANGES.createKey(index));
        }
    }

    /** Counts the changes of every queue named {@code queue} among the first {@code endIndex}. */
    private long countChanges(QueueName queue, long endIndex) {
        List<FinalChangeSummary> last =
                scanChanges(ChangeFilter.ALL.withQueue(queue), 0, endIndex, 1).items();
        return last.isEmpty() ? 0 : last.get(0).queueIndex() + 1;
    }

    private FinalChange readChange(long index) {
        byte[] value = store.findValue(HistoryKeys.CHANGES.createKey(index));
        if (value == null) {
            throw new StoredFormatException("history is corrupt: the final change at index " + index + " is missing");
        }
        return FinalChangeCodec.decodeChange(value);
    }

    private static List<byte[]> createFilterKeys(FinalChange change, long index) {
        ChangeOutcome outcome = change.outcome();
        FinalState state = outcome.verdict().state();
        return List.of(
                HistoryKeys.getFilterIndex(change.queue(), state, null).createKey(index),
                HistoryKeys.getFilterIndex(change.queue(), state, outcome.spec().author())
                        .createKey(index));
    }
}

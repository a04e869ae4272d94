package io.mergeq.coordinator.storage;

import com.google.common.collect.Lists;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.HeapSizes;
import io.mergeq.protocol.storage.EventCodec;
import io.mergeq.protocol.storage.StoredFormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The event log, a permanent copy of its control events, an index by change, and each build's queue. One thread appends; any thread reads. Expiry depends only
 * on the event count, so replicas agree on it no matter when each deletes its expired rows.
 */
final class EventTable {
    private static final int ROWS_PER_SCAN = 32;
    private static final long MAX_PAGE_BYTES = 32 << 20;

    private final KeyValueStore store;
    private final FinalChangeTable changes;
    private final long retainedEventCount;
    private volatile long lastSequence;

    EventTable(KeyValueStore store, FinalChangeTable changes, long retainedEventCount) {
        this.store = store;
        this.changes = changes;
        this.retainedEventCount = retainedEventCount;
    }

    private long getFirstSequence() {
        return computeFirstSequence(lastSequence);
    }

    void appendEvents(Transition transition) {

        long sequence = lastSequence;
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        for (int index = 0; index < transition.events().size(); index++) {
            QueueEvent event = transition.events().get(index);
            sequence++;
            byte[] value = EventCodec.encodeEvent(
                    transition.timeMs(), transition.queues().get(index), event);
            rows.add(Map.entry(HistoryKeys.EVENTS.createKey(sequence), value));
            if (event instanceof QueueEvent.ControlApplied) {
                rows.add(Map.entry(HistoryKeys.CONTROL_EVENTS.createKey(sequence), value));
            }
            for (ChangeId id : ChangeEventIndex.listChanges(event)) {
                rows.add(Map.entry(HistoryKeys.getChangeEvents(id).createKey(sequence), new byte[0]));
            }
            QueueName removed = findRemovedQueue(event);
            if (removed != null) {
                rows.add(changes.createRemovalRow(removed, sequence));
            }
            BuildId funded = findFundedId(event);
            QueueName queue = transition.queues().get(index);
            if (funded != null && !queue.equals(QueueName.DEFAULT)) {
                rows.add(Map.entry(
                        HistoryKeys.BUILD_ORIGINS.createKey(funded.value()),
                        new BuildOrigin(queue, sequence).encodeRow()));
            }
        }
        store.putRows(rows);
        lastSequence = sequence;
    }

    /** A restored checkpoint may hold rows of later builds. Their entries are committed, and no id is reused. */
    BuildOrigin getBuildOrigin(BuildId id) {
        byte[] row = store.findValue(HistoryKeys.BUILD_ORIGINS.createKey(id.value()));
        return row == null ? BuildOrigin.DEFAULT : BuildOrigin.decodeRow(row);
    }

    private static @Nullable QueueName findRemovedQueue(QueueEvent event) {
        return event instanceof QueueEvent.ControlApplied applied
                        && applied.control() instanceof Control.RemoveQueue removal
                ? removal.queue()
                : null;
    }

    private static @Nullable BuildId findFundedId(QueueEvent event) {
        if (event instanceof QueueEvent.JobUpdated updated && updated.run().state() == BuildState.RUNNING) {
            return updated.run().spec().id();
        }
        return event instanceof QueueEvent.BuildFunded funded ? funded.build().id() : null;
    }

    List<LoggedEvent> readEvents(long afterSequence, int limit) throws CursorExpiredException {
        long maxCount = Math.min(limit, lastSequence - afterSequence);
        List<LoggedEvent> events = new ArrayList<>();
        long byteCount = 0;
        while (events.size() < maxCount) {
            for (byte[] row :
                    scanRows(afterSequence + events.size(), Math.min(ROWS_PER_SCAN, maxCount - events.size()))) {
                LoggedEvent logged = decodeEvent(afterSequence + events.size() + 1, row);
                events.add(logged);
                byteCount += Math.max(row.length, HeapSizes.estimateBytes(logged.event()));
                if (byteCount >= MAX_PAGE_BYTES) {
                    return events;
                }
            }
        }
        return events;
    }

    private List<byte[]> scanRows(long afterSequence, long expectedCount) throws CursorExpiredException {
        long startSequence = afterSequence + 1;
        List<byte[]> values = store.scanValues(
                HistoryKeys.EVENTS.createKey(startSequence),
                HistoryKeys.EVENTS.createKey(startSequence + expectedCount),
                expectedCount);
        // Checked after the scan, because a concurrent snapshot may delete rows that expire meanwhile.
        if (startSequence < getFirstSequence()) {
            throw new CursorExpiredException(afterSequence, getFirstSequence());
        }
        if (values.size() != expectedCount) {
            throw new StoredFormatException("history is corrupt: expected " + expectedCount + " events after sequence "
                    + afterSequence + ", found " + values.size());
        }
        return values;
    }

    Page<LoggedEvent> listControlEvents(long cursor, int limit) {
        HistoryKeys keys = HistoryKeys.CONTROL_EVENTS;
        List<Long> sequences = keys.scanNumbersDescending(store, Math.min(cursor, lastSequence + 1), limit + 1L);
        return Page.loadPage(
                sequences,
                limit,
                sequence -> decodeEvent(sequence, Objects.requireNonNull(store.findValue(keys.createKey(sequence)))));
    }

    /** Reads the control events that follow {@code afterSequence} on demand, oldest first. */
    List<LoggedEvent> readControlEvents(long afterSequence) {
        HistoryKeys keys = HistoryKeys.CONTROL_EVENTS;
        return Lists.transform(
                Lists.reverse(store.scanKeysDescending(
                        keys.createKey(afterSequence + 1), keys.createKey(Long.MAX_VALUE), Long.MAX_VALUE)),
                key -> decodeEvent(HistoryKeys.parseNumber(key), Objects.requireNonNull(store.findValue(key))));
    }

    /** The index keeps the rows of expired and of truncated events, and a later event may have the sequence of a truncated one. */
    List<LoggedEvent> listChangeEvents(ChangeId id, int limit) {
        List<LoggedEvent> events = new ArrayList<>();
        for (long sequence : HistoryKeys.getChangeEvents(id).scanNumbersDescending(store, lastSequence + 1, limit)) {
            byte[] row = sequence < getFirstSequence() ? null : store.findValue(HistoryKeys.EVENTS.createKey(sequence));
            if (row != null) {
                events.add(decodeEvent(sequence, row));
            }
        }
        events.removeIf(logged -> !ChangeEventIndex.listChanges(logged.event()).contains(id));
        return events;
    }

    /** Deletes the rows that had expired when the log held {@code eventCount} events. */
    void deleteExpiredEvents(long eventCount) {
        long firstSequence = computeFirstSequence(eventCount);
        if (firstSequence > 1) {
            store.deleteRange(HistoryKeys.EVENTS.createKey(0), HistoryKeys.EVENTS.createKey(firstSequence));
        }
    }

    /** Throws unless the store has the events that were retained when the log held {@code eventCount}. */
    void requireRetainedEvents(long eventCount) {
        if (eventCount > 0) {
            for (long sequence : List.of(computeFirstSequence(eventCount), eventCount)) {
                if (store.findValue(HistoryKeys.EVENTS.createKey(sequence)) == null) {
                    throw new StoredFormatException("history is incomplete: event " + sequence + " is missing");
                }
            }
        }
    }

    /** Deletes every event after the first {@code eventCount} from a restored checkpoint. */
    void truncateTable(long eventCount) {
        requireRetainedEvents(eventCount);
        HistoryKeys controls = HistoryKeys.CONTROL_EVENTS;
        for (byte[] key : store.scanKeysDescending(
                controls.createKey(eventCount + 1), controls.createKey(Long.MAX_VALUE), Long.MAX_VALUE)) {
            long sequence = HistoryKeys.parseNumber(key);
            QueueName removed = findRemovedQueue(decodeEvent(sequence, Objects.requireNonNull(store.findValue(key)))
                    .event());
            if (removed != null) {
                store.deleteKey(HistoryKeys.getQueueRemovals(removed).createKey(sequence));
            }
        }
        for (HistoryKeys keys : List.of(HistoryKeys.EVENTS, HistoryKeys.CONTROL_EVENTS)) {
            store.scanKeysDescending(keys.createKey(eventCount + 1), keys.createKey(Long.MAX_VALUE), Long.MAX_VALUE)
                    .forEach(store::deleteKey);
        }
        lastSequence = eventCount;
    }

    long computeFirstSequence(long eventCount) {
        return Math.max(1, eventCount - retainedEventCount + 1);
    }

    private LoggedEvent decodeEvent(long sequence, byte[] value) {
        EventCodec.TimedEvent decoded = EventCodec.decodeEvent(value, this::readOutcome);
        return new LoggedEvent(sequence, decoded.timeMs(), decoded.queue(), decoded.event());
    }

    private ChangeOutcome readOutcome(ChangeId id) {
        FinalChange change = changes.findChange(id);
        if (change == null) {
            throw new StoredFormatException("history is corrupt: final change " + id + " is missing");
        }
        return change.outcome();
    }
}

package io.mergeq.coordinator.storage;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.state.HeapSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest final changes and events on the heap, and writes their rows on the thread {@code mergeq-history}. A
 * transition that lands hundreds of changes then neither encodes them nor makes its readers decode them. The delay
 * risks no data, because only checkpoints of the tables are durable, and the caller flushes before each.
 *
 * <p>One thread adds; any thread reads and flushes. An item leaves the heap only after its rows are written. After a write
 * has failed, adding and flushing throw its exception.
 */
final class HistoryBuffer implements AutoCloseable {
    /** Bounds each of the unwritten items, the written changes and the written events. */
    private static final long MAX_BYTES = 64 << 20;

    private static final int FLUSHES_PER_CAPACITY = 32;
    private static final int SEQUENCE_ENTRY_BYTES = 256;

    private final FinalChangeTable changeTable;
    private final EventTable eventTable;
    private final SequenceTable sequenceTable;
    private final int capacity;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(new ThreadFactoryBuilder()
            .setNameFormat("mergeq-history")
            .setDaemon(true)
            .build());
    private final RetainedItems<ChangeId, FinalChange> changesById;
    private final RetainedItems<Long, LoggedEvent> eventsBySequence;
    private final RetainedItems<Long, ChangeId> idsBySequence;
    private final Queue<Write> pendingWrites = new LinkedBlockingQueue<>();
    private final AtomicLong pendingBytes = new AtomicLong();

    private volatile HistoryPosition position = new HistoryPosition(0, 0);
    private volatile @Nullable Throwable failure;
    private int writesSinceFlushRequest;
    private long bytesSinceFlushRequest;

    private record Write(long byteCount, Runnable action) {}

    /**
     * Creates a buffer that delays at most {@code capacity} writes, and retains as many written changes and events. With
     * a {@code capacity} of 0, the adding thread writes at once and no thread is started.
     */
    HistoryBuffer(FinalChangeTable changeTable, EventTable eventTable, SequenceTable sequenceTable, int capacity) {
        this.changeTable = changeTable;
        this.eventTable = eventTable;
        this.sequenceTable = sequenceTable;
        this.capacity = capacity;
        this.idsBySequence = new RetainedItems<>(capacity, MAX_BYTES);
        this.changesById = new RetainedItems<>(capacity, MAX_BYTES);
        this.eventsBySequence = new RetainedItems<>(capacity, MAX_BYTES);
    }

    /** Returns the length of the history, including the unwritten items. */
    HistoryPosition getPosition() {
        return position;
    }

    void addChange(FinalChange change) {
        ChangeId id = change.outcome().spec().id();
        long byteCount = HeapSizes.estimateBytes(change);
        changesById.addItem(id, change);
        addWrite(byteCount, () -> {
            changeTable.addChange(change);
            changesById.recordWrite(id, byteCount);
        });
        HistoryPosition previous = position;
        position = new HistoryPosition(previous.finalChangeCount() + 1, previous.eventCount());
    }

    void appendEvents(Transition transition) {
        HistoryPosition previous = position;
        long sequence = previous.eventCount();
        long[] byteCounts =
                transition.events().stream().mapToLong(HeapSizes::estimateBytes).toArray();
        for (int index = 0; index < transition.events().size(); index++) {
            sequence++;
            eventsBySequence.addItem(
                    sequence,
                    new LoggedEvent(
                            sequence,
                            transition.timeMs(),
                            transition.queues().get(index),
                            transition.events().get(index)));
        }
        addWrite(Arrays.stream(byteCounts).sum(), () -> {
            eventTable.appendEvents(transition);
            long writtenSequence = previous.eventCount();
            for (long byteCount : byteCounts) {
                eventsBySequence.recordWrite(++writtenSequence, byteCount);
            }
        });
        position = new HistoryPosition(previous.finalChangeCount(), sequence);
    }

    void addSequence(long sequence, ChangeId id) {
        idsBySequence.addItem(sequence, id);
        addWrite(SEQUENCE_ENTRY_BYTES, () -> {
            sequenceTable.addSequence(sequence, id);
            idsBySequence.recordWrite(sequence, SEQUENCE_ENTRY_BYTES);
        });
    }

    ChangeId getChangeId(long sequence) {
        ChangeId id = idsBySequence.findItem(sequence);
        return id != null ? id : sequenceTable.getChangeId(sequence);
    }

    /** Returns the change, or null if it is in the table or not final. */
    @Nullable
    FinalChange findChange(ChangeId id) {
        return changesById.findItem(id);
    }

    /** Returns the {@code count} events that follow {@code afterSequence}, or null unless all are on the heap. */
    @Nullable
    List<LoggedEvent> findEvents(long afterSequence, int count) {
        List<LoggedEvent> events = new ArrayList<>();
        for (int offset = 1; offset <= count; offset++) {
            LoggedEvent event = eventsBySequence.findItem(afterSequence + offset);
            if (event == null) {
                return null;
            }
            events.add(event);
        }
        return events;
    }

    /** Returns once the tables hold every item that was added before the call. */
    void flushWrites() {
        runPendingWrites();
        throwIfFailed();
    }

    /** Drops every item, and waits for a write in progress. No item may be added during the call. */
    synchronized void discardItems() {
        pendingWrites.clear();
        pendingBytes.set(0);
        changesById.discardItems();
        eventsBySequence.discardItems();
    }

    /** Continues after the tables were restored to {@code restoredPosition}. */
    void resetPosition(HistoryPosition restoredPosition) {
        position = restoredPosition;
    }

    @Override
    public void close() {
        discardItems();
        executor.shutdown();
    }

    private void addWrite(long byteCount, Runnable action) {
        pendingWrites.add(new Write(byteCount, action));
        bytesSinceFlushRequest += byteCount;
        if (pendingBytes.addAndGet(byteCount) > MAX_BYTES || pendingWrites.size() > capacity) {
            runPendingWrites();
        } else if (++writesSinceFlushRequest > capacity / FLUSHES_PER_CAPACITY
                || bytesSinceFlushRequest > MAX_BYTES / FLUSHES_PER_CAPACITY) {
            writesSinceFlushRequest = 0;
            bytesSinceFlushRequest = 0;
            executor.execute(this::runPendingWrites);
        }
        throwIfFailed();
    }

    private synchronized void runPendingWrites() {
        try {
            for (int count = pendingWrites.size(); count > 0 && failure == null; count--) {
                Write write = pendingWrites.remove();
                write.action().run();
                pendingBytes.addAndGet(-write.byteCount());
            }
        } catch (RuntimeException | Error exception) {
            failure = exception;
        }
    }

    private void throwIfFailed() {
        Throwable cause = failure;
        if (cause != null) {
            Throwables.throwIfUnchecked(cause);
        }
    }
}

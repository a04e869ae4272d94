package io.mergeq.coordinator.storage;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.ChangeHistory;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FinalChange;
import io.mergeq.core.model.QueueName;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The final changes and the event log over one {@link KeyValueStore}. Reads, appends and checkpoints share a lock;
 * only restoring and closing take it exclusively.
 */
final class HistoryStore implements ChangeHistory, HistoryReader, AutoCloseable {
    private static final byte[] EVENT_CURSORS_KEY = {'r'};
    private static final byte[] COMMITTED_SEQUENCES_KEY = {'u'};

    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final KeyValueStore store;
    private final FinalChangeTable changes;
    private final EventTable events;
    private final QueueLifetimes lifetimes;
    private final SequenceTable sequences;
    private final HistoryBuffer buffer;
    private volatile EventCursors eventCursors = EventCursors.INITIAL;
    private boolean open = true;

    HistoryStore(KeyValueStore store, long retainedEventCount, int bufferCapacity) {
        this.store = store;
        this.changes = new FinalChangeTable(store);
        this.events = new EventTable(store, changes, retainedEventCount);
        this.lifetimes = new QueueLifetimes(events, changes);
        this.sequences = new SequenceTable(store);
        this.buffer = new HistoryBuffer(changes, events, sequences, bufferCapacity);
    }

    @Override
    public @Nullable FinalChange findChange(ChangeId id) {
        try (Access unused = acquireSharedAccess()) {
            FinalChange change = buffer.findChange(id);
            return change != null ? change : changes.findChange(id);
        }
    }

    @Override
    public void addChange(FinalChange change) {
        try (Access unused = acquireSharedAccess()) {
            buffer.addChange(change);
        }
    }

    @Override
    public @Nullable ChangeId findAlias(ChangeId id) {
        try (Access unused = acquireSharedAccess()) {
            byte[] value = store.findValue(HistoryKeys.createAliasKey(id));
            return value == null ? null : new ChangeId(new String(value, StandardCharsets.UTF_8));
        }
    }

    @Override
    public void addAlias(ChangeId id, ChangeId change) {
        try (Access unused = acquireSharedAccess()) {
            store.putRows(List.of(
                    Map.entry(HistoryKeys.createAliasKey(id), change.value().getBytes(StandardCharsets.UTF_8))));
        }
    }

    @Override
    public ChangeId getChangeId(long sequence) {
        try (Access unused = acquireSharedAccess()) {
            return buffer.getChangeId(sequence);
        }
    }

    @Override
    public void addSequence(long sequence, ChangeId id) {
        try (Access unused = acquireSharedAccess()) {
            buffer.addSequence(sequence, id);
        }
    }

    @Override
    public Page<FinalChangeSummary> listChanges(ChangeFilter filter, @Nullable Long cursor, int limit) {
        requireAtLeast("limit", limit, 1);
        return readTables(() -> changes.listChanges(filter, cursor == null ? Long.MAX_VALUE : cursor, limit));
    }

    @Override
    public FinalChangeSummary getSummary(QueueName queue, long queueIndex) {
        return readTables(() -> changes.getSummary(queue, queueIndex));
    }

    @Override
    public QueueStart getQueueStart(QueueName queue) {
        return readTables(() -> changes.getQueueStart(queue));
    }

    @Override
    public List<QueueLifetime> listLifetimes(QueueName name) {
        return readTables(() -> lifetimes.listLifetimes(name));
    }

    @Override
    public List<QueueLifetime> listRemovedQueues() {
        return readTables(lifetimes::listRemovedQueues);
    }

    @Override
    public @Nullable QueueLifetime findRemovedQueue(FinalChange change) {
        if (change.queue().equals(QueueName.DEFAULT)
                || getQueueStart(change.queue()).queueIndex() == 0) {
            return null;
        }
        long queueIndex = readTables(() -> changes.getQueueIndex(change));
        return listLifetimes(change.queue()).stream()
                .filter(lifetime ->
                        lifetime.end() != null && queueIndex < lifetime.getEnd().queueIndex())
                .findFirst()
                .orElse(null);
    }

    @Override
    public BuildOrigin getBuildOrigin(BuildId id) {
        return readTables(() -> events.getBuildOrigin(id));
    }

    @Override
    public List<String> listAuthors() {
        return readTables(() -> HistoryKeys.scanAuthors(store));
    }

    @Override
    public List<ChangeOutcome> getRecentOutcomes(int count) {
        requireAtLeast("count", count, 0);
        return readTables(() -> changes.getRecentOutcomes(count));
    }

    @Override
    public List<ChangeOutcome> getRecentOutcomes(ChangeFilter filter, int count) {
        requireAtLeast("count", count, 0);
        return count == 0 ? List.of() : readTables(() -> changes.getRecentOutcomes(filter, count));
    }

    @Override
    public List<LoggedEvent> readEvents(long afterSequence, int limit) throws CursorExpiredException {
        requireAtLeast("afterSequence", afterSequence, 0);
        requireAtLeast("limit", limit, 1);
        try (Access unused = acquireSharedAccess()) {
            int count = (int) Math.max(0, Math.min(limit, getLastEventSequence() - afterSequence));
            List<LoggedEvent> bufferedEvents = buffer.findEvents(afterSequence, count);
            if (bufferedEvents != null && afterSequence >= getFirstEventSequence() - 1) {
                return bufferedEvents;
            }
            buffer.flushWrites();
            return events.readEvents(afterSequence, count);
        }
    }

    @Override
    public long getFirstEventSequence() {
        return events.computeFirstSequence(getLastEventSequence());
    }

    @Override
    public long getLastEventSequence() {
        return getPosition().eventCount();
    }

    @Override
    public Page<LoggedEvent> listControlEvents(@Nullable Long cursor, int limit) {
        requireAtLeast("limit", limit, 1);
        return readTables(() -> events.listControlEvents(cursor == null ? Long.MAX_VALUE : cursor, limit));
    }

    @Override
    public List<LoggedEvent> listChangeEvents(ChangeId id, int limit) {
        requireAtLeast("limit", limit, 1);
        return readTables(() -> events.listChangeEvents(id, limit));
    }

    @Override
    public EventCursors getEventCursors() {
        return eventCursors;
    }

    @Override
    public boolean isUserSessionRevoked(String sessionId) {
        try (Access unused = acquireSharedAccess()) {
            return store.findValue(HistoryKeys.createRevocationKey(sessionId)) != null;
        }
    }

    /** A checkpoint may hold the row of a later entry than its snapshot. That entry is committed, so the row is kept. */
    void revokeUserSession(String sessionId) {
        try (Access unused = acquireSharedAccess()) {
            store.putRows(List.of(Map.entry(HistoryKeys.createRevocationKey(sessionId), new byte[0])));
        }
    }

    /** See {@link Command.StartEpoch}. */
    void startEpoch(long timeMs, @Nullable Long committedUntilMs) {
        try (Access unused = acquireSharedAccess()) {
            long committedSequence =
                    committedUntilMs == null ? getLastEventSequence() : findLastSequence(committedUntilMs);
            eventCursors = eventCursors.withNewEpoch(timeMs, getLastEventSequence(), committedSequence);
            store.putRows(List.of(
                    Map.entry(EVENT_CURSORS_KEY, eventCursors.encodeRow()),
                    Map.entry(COMMITTED_SEQUENCES_KEY, eventCursors.encodeCommittedRow())));
        } catch (CursorExpiredException e) {
            throw new IllegalStateException("only the appending thread expires events", e);
        }
    }

    void appendEvents(Transition transition) {
        if (transition.events().isEmpty()) {
            return;
        }
        try (Access unused = acquireSharedAccess()) {
            buffer.appendEvents(transition);
        }
    }

    HistoryPosition getPosition() {
        return buffer.getPosition();
    }

    /** Saves a checkpoint that holds the history at {@code position}, and possibly later rows. */
    List<Path> saveCheckpoint(Path directory, HistoryPosition position) throws IOException {
        try (Access unused = acquireSharedAccess()) {
            buffer.flushWrites();
            events.deleteExpiredEvents(position.eventCount());
            List<Path> files = store.saveCheckpoint(directory);
            // A concurrent checkpoint of a later position deletes more events.
            events.requireRetainedEvents(position.eventCount());
            return files;
        }
    }

    /** Restores the history exactly as it was at {@code position}. After a failure, every access fails. */
    void restoreCheckpoint(List<Path> files, HistoryPosition position) throws IOException {
        try (Access unused = acquireAccess(lock.writeLock())) {
            open = false;
            buffer.discardItems();
            sequences.clearCache();
            lifetimes.clearLifetimes();
            store.restoreCheckpoint(files);
            changes.truncateTable(position.finalChangeCount());
            events.truncateTable(position.eventCount());
            byte[] cursorsRow = store.findValue(EVENT_CURSORS_KEY);
            eventCursors = cursorsRow == null
                    ? EventCursors.INITIAL
                    : EventCursors.decodeRows(
                                    cursorsRow,
                                    Objects.requireNonNullElse(store.findValue(COMMITTED_SEQUENCES_KEY), new byte[0]))
                            .truncateEpochs(position.eventCount());
            buffer.resetPosition(position);
            open = true;
        }
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            open = false;
            buffer.close();
            store.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Runs {@code reader} once the tables hold every buffered item. */
    private <T> T readTables(Supplier<T> reader) {
        try (Access unused = acquireSharedAccess()) {
            buffer.flushWrites();
            return reader.get();
        }
    }

    private Access acquireSharedAccess() {
        return acquireAccess(lock.readLock());
    }

    private Access acquireAccess(Lock accessLock) {
        accessLock.lock();
        Access access = accessLock::unlock;
        if (!open) {
            access.close();
            throw new StorageException("the history store is closed");
        }
        return access;
    }

    private static void requireAtLeast(String name, long value, long minimum) {
        if (value < minimum) {
            throw new IllegalArgumentException(name + " must be at least " + minimum + ", got " + value);
        }
    }

    /** A held lock. */
    private interface Access extends AutoCloseable {
        @Override
        void close();
    }
}

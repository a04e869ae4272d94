package io.mergeq.coordinator.storage;

import io.mergeq.core.ChangeHistory;
import io.mergeq.core.ChangeId;
import io.mergeq.core.ChangeOutcome;
import io.mergeq.core.FinalChange;
import io.mergeq.core.Transition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The final changes and the event log over one {@link KeyValueStore}. Reads, appends and checkpoints share a lock and
 * never wait for each other; only restoring and closing take it exclusively.
 */
final class HistoryStore implements ChangeHistory, HistoryReader, AutoCloseable {
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private final KeyValueStore store;
    private final FinalChangeTable changes;
    private final EventTable events;
    private boolean open = true;

    HistoryStore(KeyValueStore store, long retainedEventCount) {
        this.store = store;
        this.changes = new FinalChangeTable(store);
        this.events = new EventTable(store, changes, retainedEventCount);
    }

    @Override
    public @Nullable FinalChange findChange(ChangeId id) {
        try (Access unused = acquireSharedAccess()) {
            return changes.findChange(id);
        }
    }

    @Override
    public void addChange(FinalChange change) {
        try (Access unused = acquireSharedAccess()) {
            changes.addChange(change);
        }
    }

    @Override
    public Page<FinalChangeSummary> listChanges(ChangeFilter filter, @Nullable Long cursor, int limit) {
        requireAtLeast("limit", limit, 1);
        try (Access unused = acquireSharedAccess()) {
            return changes.listChanges(filter, cursor == null ? Long.MAX_VALUE : cursor, limit);
        }
    }

    @Override
    public List<ChangeOutcome> getRecentOutcomes(int count) {
        requireAtLeast("count", count, 0);
        try (Access unused = acquireSharedAccess()) {
            return changes.getRecentOutcomes(count);
        }
    }

    @Override
    public List<LoggedEvent> readEvents(long afterSequence, int limit) throws CursorExpiredException {
        requireAtLeast("afterSequence", afterSequence, 0);
        requireAtLeast("limit", limit, 1);
        try (Access unused = acquireSharedAccess()) {
            return events.readEvents(afterSequence, limit);
        }
    }

    @Override
    public long getFirstEventSequence() {
        return events.getFirstSequence();
    }

    @Override
    public long getLastEventSequence() {
        return events.getLastSequence();
    }

    @Override
    public Page<LoggedEvent> listControlEvents(@Nullable Long cursor, int limit) {
        requireAtLeast("limit", limit, 1);
        try (Access unused = acquireSharedAccess()) {
            return events.listControlEvents(cursor == null ? Long.MAX_VALUE : cursor, limit);
        }
    }

    void appendEvents(Transition transition) {
        try (Access unused = acquireSharedAccess()) {
            events.appendEvents(transition);
        }
    }

    HistoryPosition getPosition() {
        return new HistoryPosition(changes.getChangeCount(), events.getLastSequence());
    }

    /** Saves a checkpoint that holds the history at {@code position}, and possibly later rows. */
    List<Path> saveCheckpoint(Path directory, HistoryPosition position) throws IOException {
        try (Access unused = acquireSharedAccess()) {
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
            store.restoreCheckpoint(files);
            changes.truncateTable(position.finalChangeCount());
            events.truncateTable(position.eventCount());
            open = true;
        }
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            open = false;
            store.close();
        } finally {
            lock.writeLock().unlock();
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

package io.mergeq.coordinator.storage;

import io.mergeq.core.event.Transition;
import io.mergeq.core.snapshot.ClusterSnapshot;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Applies the store's entries to a {@link QueueCopy} on another event loop, so that work on the copy never delays the state
 * thread. That loop runs tasks in submission order, so a task sees every entry that was passed here before its submission.
 */
public final class StoreFollower {
    /** Beyond this many bytes of unapplied entries, the copy skips them and restarts from the current state. */
    public static final int MAX_BACKLOG_BYTES = 16 << 20;

    private final EventLoop loop;
    private final QueueStore store;
    private final QueueCopy copy;
    private final Consumer<Transition> transitionObserver;
    private final Runnable restoreObserver;
    private final Queue<Update> backlog = new ArrayDeque<>();
    private long backlogBytes;

    private record Update(int byteCount, long addedAtMs, Runnable action) {}

    /** {@code store} and {@code copy} must be empty. The observers run on {@code loop}. */
    public StoreFollower(
            EventLoop loop,
            QueueStore store,
            QueueCopy copy,
            Consumer<Transition> transitionObserver,
            Runnable restoreObserver) {
        this.loop = loop;
        this.store = store;
        this.copy = copy;
        this.transitionObserver = transitionObserver;
        this.restoreObserver = restoreObserver;
    }

    /** Follows the store, which has just applied {@code entry}. Call it on the state thread. */
    public synchronized void applyEntry(CommandBatch entry, int byteCount) {
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            copyStore();
        } else {
            addUpdate(byteCount, () -> copy.applyEntry(entry, transitionObserver));
        }
    }

    /** Replaces the copy with the store's current state. Call it on the state thread. */
    public synchronized void copyStore() {
        ClusterSnapshot snapshot = store.createQueueSnapshot();
        backlog.clear();
        backlogBytes = 0;
        addUpdate(0, () -> {
            copy.restoreSnapshot(snapshot);
            restoreObserver.run();
        });
    }

    /** Returns the age of the oldest entry that the copy has not started to apply. */
    public synchronized long getLagMs() {
        return backlog.isEmpty() ? 0 : loop.getNowMs() - backlog.element().addedAtMs();
    }

    private void addUpdate(int byteCount, Runnable action) {
        backlog.add(new Update(byteCount, loop.getNowMs(), action));
        backlogBytes += byteCount;
        loop.execute(() -> pollUpdate().run());
    }

    private synchronized Runnable pollUpdate() {
        Update update = backlog.poll();
        if (update == null) {
            return () -> {};
        }
        backlogBytes -= update.byteCount();
        return update.action();
    }
}

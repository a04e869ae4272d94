package io.mergeq.coordinator.control;

import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.loop.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The callers that wait for an event beyond a sequence number. The limits on long polls and streams bound their number. */
final class EventWaiters {
    private record Waiter(long sequence, CompletableFuture<Void> future) {}

    private final EventLoop loop;
    private final HistoryReader history;
    private final Map<Waiter, EventLoop.Timer> waiters = new LinkedHashMap<>();

    EventWaiters(EventLoop loop, HistoryReader history) {
        this.loop = loop;
        this.history = history;
    }

    void addWaiter(long sequence, long timeoutMs, CompletableFuture<Void> future) {
        if (history.getLastEventSequence() > sequence) {
            future.complete(null);
        } else {
            Waiter waiter = new Waiter(sequence, future);
            waiters.put(waiter, loop.scheduleTask(timeoutMs, () -> releaseWaiter(waiter)));
        }
    }

    void releaseSatisfiedWaiters() {
        long lastSequence = history.getLastEventSequence();
        waiters.keySet().stream()
                .filter(waiter -> waiter.sequence() < lastSequence)
                .toList()
                .forEach(this::releaseWaiter);
    }

    private void releaseWaiter(Waiter waiter) {
        Objects.requireNonNull(waiters.remove(waiter)).cancel();
        waiter.future().complete(null);
    }
}

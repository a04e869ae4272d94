package io.mergeq.coordinator.control;

import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.protocol.loop.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The callers that wait for an event beyond a sequence number. */
final class EventWaiters {
    private static final int MAX_WAITER_COUNT = 10_000;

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
        } else if (waiters.size() >= MAX_WAITER_COUNT) {
            future.completeExceptionally(new ServiceUnavailableException(
                    ServiceUnavailableException.Reason.OVERLOADED,
                    MAX_WAITER_COUNT + " requests are already waiting for events"));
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

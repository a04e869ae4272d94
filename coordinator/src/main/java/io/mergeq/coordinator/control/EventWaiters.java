package io.mergeq.coordinator.control;

import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.core.model.QueueName;
import io.mergeq.loop.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The callers that wait for an event beyond a sequence number. The limits on long polls and streams bound their number. */
final class EventWaiters {
    private record Waiter(@Nullable QueueName queue, long sequence, CompletableFuture<Void> future) {}

    private final EventLoop loop;
    private final HistoryReader history;
    private final EventSequences sequences;
    private final Map<Waiter, EventLoop.Timer> waiters = new LinkedHashMap<>();

    EventWaiters(EventLoop loop, HistoryReader history, EventSequences sequences) {
        this.sequences = sequences;
        this.loop = loop;
        this.history = history;
    }

    /** A null {@code queue} waits for an event of any queue. */
    void addWaiter(@Nullable QueueName queue, long sequence, long timeoutMs, CompletableFuture<Void> future) {
        Waiter waiter = new Waiter(queue, sequence, future);
        if (isSatisfied(waiter)) {
            future.complete(null);
        } else {

            waiters.put(waiter, loop.scheduleTask(timeoutMs, () -> releaseWaiter(waiter)));
        }
    }

    void releaseSatisfiedWaiters() {

        waiters.keySet().stream().filter(this::isSatisfied).toList().forEach(this::releaseWaiter);
    }

    private boolean isSatisfied(Waiter waiter) {
        QueueName queue = waiter.queue();
        return waiter.sequence() < (queue == null ? history.getLastEventSequence() : sequences.getLastSequence(queue));
    }

    private void releaseWaiter(Waiter waiter) {
        Objects.requireNonNull(waiters.remove(waiter)).cancel();
        waiter.future().complete(null);
    }
}

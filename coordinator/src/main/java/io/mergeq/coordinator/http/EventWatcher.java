package io.mergeq.coordinator.http;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.ChangeId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the event log on one thread for all long polls and streams, so that their number is no load on the state thread. */
final class EventWatcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventWatcher.class);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_DELAY_MS = 1_000;
    private static final int BATCH_SIZE = 1_000;

    private final QueueService service;
    private final SetMultimap<ChangeId, CompletableFuture<Void>> waiters =
            Multimaps.synchronizedSetMultimap(HashMultimap.create());
    private final Set<EventWaiter> eventWaiters = ConcurrentHashMap.newKeySet();
    private final Thread thread = new Thread(this::followEvents, "event-watcher");

    private record EventWaiter(long cursor, CompletableFuture<Void> future) {}

    private EventWatcher(QueueService service) {
        this.service = service;
    }

    static EventWatcher start(QueueService service) {
        EventWatcher watcher = new EventWatcher(service);
        watcher.thread.setDaemon(true);
        watcher.thread.start();
        return watcher;
    }

    /** Completes normally when change {@code id} is final on this node, or after {@code timeout}. */
    CompletableFuture<Void> awaitVerdict(ChangeId id, Duration timeout) {
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        waiters.put(id, waiter);
        CompletableFuture<Void> result = waiter.completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((unused, failure) -> waiters.remove(id, waiter));
        if (service.getHistory().findChange(id) != null) {
            waiter.complete(null);
        }
        return result;
    }

    /** Completes normally when this node has an event after {@code cursor}, or after {@code timeout}. */
    CompletableFuture<Void> awaitEventAfter(long cursor, Duration timeout) {
        EventWaiter waiter = new EventWaiter(cursor, new CompletableFuture<>());
        eventWaiters.add(waiter);
        if (service.getHistory().getLastEventSequence() > cursor) {
            waiter.future().complete(null);
        }
        return waiter.future()
                .completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((unused, failure) -> eventWaiters.remove(waiter));
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }

    private void followEvents() {
        long cursor = 0;
        try {
            while (!thread.isInterrupted()) {
                try {
                    service.awaitEventAfter(cursor, IDLE_TIMEOUT).get();
                    cursor = notifyWaiters(cursor);
                } catch (CursorExpiredException e) {
                    cursor = e.getOldestSequence();
                } catch (ExecutionException | RuntimeException e) {
                    LOG.warn("Cannot read the events after {}; retrying in {} ms", cursor, RETRY_DELAY_MS, e);
                    Thread.sleep(RETRY_DELAY_MS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Completes the waiters that the events after {@code cursor} satisfy, and returns the next cursor. */
    private long notifyWaiters(long cursor) throws CursorExpiredException {
        long lastSequence = service.getHistory().getLastEventSequence();
        eventWaiters.stream()
                .filter(waiter -> waiter.cursor() < lastSequence)
                .forEach(waiter -> waiter.future().complete(null));
        if (waiters.isEmpty()) {
            return lastSequence;
        }
        List<LoggedEvent> events = service.getHistory().readEvents(cursor, BATCH_SIZE);
        for (LoggedEvent logged : events) {
            if (logged.event() instanceof QueueEvent.ChangeResolved resolved) {
                waiters.removeAll(resolved.outcome().spec().id()).forEach(waiter -> waiter.complete(null));
            }
        }
        return cursor + events.size();
    }
}

package io.mergeq.coordinator.http;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.events.LogEntry;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Serves the event log from a cursor, which identifies the last event that the client has seen. */
record EventRoutes(QueueService service, QueueAccess access, EventWatcher watcher) {
    private static final int DEFAULT_PAGE_SIZE = 1_000;
    private static final int EVENTS_PER_READ = 100;

    /** An event can list thousands of targets or dependencies, so the event count alone does not bound a page's size. */
    private static final int MAX_PAGE_ELEMENT_COUNT = 200_000;

    private static final int CHARACTERS_PER_ELEMENT = 100;

    /** Bounds the time of a request whose queues have few of the events. */
    private static final int MAX_SCANNED_EVENT_COUNT = 20_000;

    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/events", this::getEvents, "queue", "cursor", "limit", "wait_ms");
    }

    private Object getEvents(ApiCall call) {
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_EVENT_PAGE_SIZE);
        long deadlineNanos = System.nanoTime() + call.getWait().toNanos();
        HistoryReader history = service.getHistory();
        LongSupplier cursorParser = () -> toSequence(call.getLongParameter(
                "cursor", toCursor(history.getFirstEventSequence() - 1), 0, toCursor(getLastSequence())));
        String queues = access.openEventSelection(call, cursorParser);
        long sequence = cursorParser.getAsLong();
        return pollEvents(() -> access.selectEvents(call, queues), sequence, limit, deadlineNanos);
    }

    /** Keeps waiting while the new events belong to other queues. */
    private Object pollEvents(
            Supplier<Predicate<LoggedEvent>> filters, long afterSequence, int limit, long deadlineNanos) {
        long lastSequence = getLastSequence();
        EventPage page = readPage(filters.get(), afterSequence, limit, MAX_PAGE_ELEMENT_COUNT);
        long sequence = toSequence(page.nextCursor());
        Duration wait = Duration.ofNanos(deadlineNanos - System.nanoTime());
        return !page.events().isEmpty() || sequence < lastSequence || wait.toMillis() <= 0
                ? page
                : new LongPoll(
                        () -> watcher.awaitEventAfter(sequence, wait),
                        () -> pollEvents(filters, sequence, limit, deadlineNanos));
    }

    long toCursor(long sequence) {
        return service.getHistory().getEventCursors().toCursor(sequence);
    }

    long toSequence(long cursor) {
        try {
            return service.getHistory().getEventCursors().toSequence(cursor);
        } catch (CursorExpiredException e) {
            throw createExpiryError(e);
        }
    }

    private static ApiException createExpiryError(CursorExpiredException cause) {
        return new ApiException(
                new ApiError(ErrorCode.CURSOR_EXPIRED, String.valueOf(cause.getMessage()), "cursor", null));
    }

    long getLastSequence() {
        return service.getHistory().getLastEventSequence();
    }

    /** Ends the page with the event that reaches {@code maxElementCount}. */
    EventPage readPage(Predicate<LoggedEvent> filter, long afterSequence, int limit, int maxElementCount) {
        try {
            HistoryReader history = service.getHistory();
            long endSequence =
                    Math.min(history.getLastEventSequence(), afterSequence + Math.max(limit, MAX_SCANNED_EVENT_COUNT));
            List<LogEntry> entries = new ArrayList<>();
            List<Long> sequences = new ArrayList<>();
            int elementCount = 0;
            long sequence = afterSequence;
            while (sequence < endSequence && entries.size() < limit && elementCount < maxElementCount) {
                long skippedCount = sequence - afterSequence - entries.size();
                int readCount = (int) Math.min(EVENTS_PER_READ, limit - entries.size() + skippedCount);
                for (LoggedEvent logged : history.readEvents(sequence, readCount)) {
                    if (entries.size() == limit || elementCount >= maxElementCount) {
                        break;
                    }
                    sequence = logged.sequence();
                    if (filter.test(logged)) {
                        entries.add(logged.toLogEntry(history));
                        sequences.add(sequence);
                        elementCount += countListElements(logged.event());
                    }
                }
            }
            boolean isConsecutive = sequence - afterSequence == entries.size();
            return new EventPage(
                    entries,
                    isConsecutive
                            ? null
                            : sequences.stream().map(this::toCursor).toList(),
                    toCursor(sequence));
        } catch (CursorExpiredException e) {
            throw createExpiryError(e);
        }
    }

    /** Measures the response, which repeats the ids that the heap shares and omits the builds of a final change. */
    private static int countListElements(QueueEvent event) {
        if (event instanceof QueueEvent.BuildFunded funded) {
            return funded.build().assumesLanded().size()
                    + funded.build().assumesNotLanded().size();
        }
        return event instanceof QueueEvent.ChangeAccepted accepted
                ? accepted.spec().targets().stream()
                        .mapToInt(target -> 1 + target.length() / CHARACTERS_PER_ELEMENT)
                        .sum()
                : 0;
    }
}

package io.mergeq.coordinator.http;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.mapping.LogEventMapper;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.event.QueueEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Serves the event log from a cursor, which identifies the last event that the client has seen. */
record EventRoutes(QueueService service, EventWatcher watcher) {
    private static final int DEFAULT_PAGE_SIZE = 1_000;
    private static final int EVENTS_PER_READ = 100;

    /** An event can list thousands of targets or dependencies, so the event count alone does not bound a page's size. */
    private static final int MAX_PAGE_ELEMENT_COUNT = 200_000;

    private static final int CHARACTERS_PER_ELEMENT = 100;

    void registerRoutes(ApiRouter router) {
        router.addRead("/v1/events", this::getEvents, "cursor", "limit", "wait_ms");
    }

    private Object getEvents(ApiCall call) {
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_EVENT_PAGE_SIZE);
        Duration wait = call.getWait();
        HistoryReader history = service.getHistory();
        long lastSequence = getLastSequence();
        long sequence = toSequence(call.getLongParameter(
                "cursor", toCursor(history.getFirstEventSequence() - 1), 0, toCursor(lastSequence)));
        return sequence < lastSequence || wait.isZero()
                ? readPage(sequence, limit)
                : new LongPoll(() -> watcher.awaitEventAfter(sequence, wait), () -> readPage(sequence, limit));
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

    EventPage readPage(long afterSequence, int limit) {
        return readPage(afterSequence, limit, MAX_PAGE_ELEMENT_COUNT);
    }

    /** Ends the page with the event that reaches {@code maxElementCount}. */
    EventPage readPage(long afterSequence, int limit, int maxElementCount) {
        try {
            HistoryReader history = service.getHistory();
            long eventCount = Math.min(limit, history.getLastEventSequence() - afterSequence);
            List<LogEntry> entries = new ArrayList<>();
            int elementCount = 0;
            while (entries.size() < eventCount && elementCount < maxElementCount) {
                int readCount = Math.min(EVENTS_PER_READ, limit - entries.size());
                for (LoggedEvent logged : history.readEvents(afterSequence + entries.size(), readCount)) {
                    if (elementCount < maxElementCount) {
                        entries.add(LogEventMapper.toLogEntry(logged.timeMs(), logged.event(), history));
                        elementCount += countListElements(logged.event());
                    }
                }
            }
            return new EventPage(entries, toCursor(afterSequence + entries.size()));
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

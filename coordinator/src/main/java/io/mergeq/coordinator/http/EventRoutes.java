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
import java.time.Duration;
import java.util.List;

/** Serves the event log from a cursor, which is the sequence of the last event that the client has seen. */
record EventRoutes(QueueService service) {
    private static final int DEFAULT_PAGE_SIZE = 1_000;

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/events", this::getEvents);
    }

    private Object getEvents(ApiCall call) {
        call.checkParameters("cursor", "limit", "wait_ms");
        int limit = call.getPageSize(DEFAULT_PAGE_SIZE, ApiLimits.MAX_EVENT_PAGE_SIZE);
        Duration wait = call.getWait();
        HistoryReader history = service.getHistory();
        long lastSequence = readLastSequence();
        long cursor = call.getLongParameter("cursor", history.getFirstEventSequence() - 1, 0, lastSequence);
        return cursor < lastSequence || wait.isZero()
                ? readPage(cursor, limit)
                : new LongPoll(() -> service.awaitEventAfter(cursor, wait), () -> readPage(cursor, limit));
    }

    /** Returns the sequence of the latest event, after confirming it with a quorum. */
    long readLastSequence() {
        return service.readState(queue -> service.getHistory().getLastEventSequence())
                .join();
    }

    EventPage readPage(long cursor, int limit) {
        try {
            List<LogEntry> entries = service.getHistory().readEvents(cursor, limit).stream()
                    .map(logged -> LogEntry.fromQueueEvent(logged.timeMs(), logged.event()))
                    .toList();
            return new EventPage(entries, cursor + entries.size());
        } catch (CursorExpiredException e) {
            throw new ApiException(
                    new ApiError(ErrorCode.CURSOR_EXPIRED, String.valueOf(e.getMessage()), "cursor", null));
        }
    }
}

package io.mergeq.coordinator.http;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.coordinator.storage.LoggedEvent;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the event log as Server-Sent Events. Each stream writes on its own thread, so a slow client delays
 * no other and buffers one page at most.
 */
final class EventStreamRoutes implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EventStreamRoutes.class);
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);
    private static final int PAGE_SIZE = 200;
    private static final int MAX_PAGE_ELEMENT_COUNT = 2_000;

    /** Bounds how often a stream that has caught up reads the history. */
    private static final long BATCH_DELAY_MS = 50;

    private final ReadExecutor reads;
    private final EventRoutes events;
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            ApiLimits.MAX_EVENT_STREAMS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            task -> new Thread(task, "http-event-stream"));

    @SuppressWarnings("ArrayRecordComponent")
    private record EncodedPage(byte[] bytes, long lastSequence) {}

    EventStreamRoutes(EventRoutes events, ReadExecutor reads) {
        this.events = events;
        this.reads = reads;
    }

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/events/stream", this::openStream, "queue", "cursor");
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private StreamingResponse openStream(ApiCall call) {
        long lastCursor = events.toCursor(readLastSequence().join());
        LongSupplier cursorParser = () -> events.toSequence(call.getLongHeader(
                "Last-Event-ID", call.getLongParameter("cursor", lastCursor, 0, lastCursor), 0, lastCursor));
        String queues = events.access().openEventSelection(call, cursorParser);
        long sequence = cursorParser.getAsLong();
        // An expired cursor is refused before the response starts.
        events.readPage(event -> true, sequence, 1, 1);
        return response -> {
            try {
                return CompletableFuture.runAsync(() -> writeStream(call, queues, sequence, response), executor);
            } catch (RejectedExecutionException e) {
                throw new ApiException(
                        ErrorCode.OVERLOADED,
                        "the coordinator is at its limit of " + ApiLimits.MAX_EVENT_STREAMS + " event streams");
            }
        };
    }

    private void writeStream(ApiCall call, String queues, long firstSequence, HttpServletResponse response) {
        response.setContentType("text/event-stream");
        response.setHeader("Cache-Control", "no-store");
        response.setHeader("X-Content-Type-Options", "nosniff");
        long sequence = firstSequence;
        try {
            OutputStream output = response.getOutputStream();
            while (true) {
                // The id lets a client that has received no event resume without a gap.
                writeMessage(output, ": heartbeat\nid: " + events.toCursor(sequence));
                output.flush();
                sequence =
                        writeEventsUntilHeartbeat(() -> events.access().selectEvents(call, queues), output, sequence);
                // The stream ends for a removed user, and on a coordinator without a quorum, which gets no events.
                call.authenticateUser();
                readLastSequence().get();
            }
        } catch (IOException | ApiException | CompletionException | ExecutionException e) {
            LOG.debug("An event stream ended at sequence {}", sequence, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private long writeEventsUntilHeartbeat(
            Supplier<Predicate<LoggedEvent>> filters, OutputStream output, long firstSequence)
            throws IOException, InterruptedException, ExecutionException {
        long deadlineNanos = System.nanoTime() + HEARTBEAT_INTERVAL.toNanos();
        long sequence = firstSequence;
        for (Duration remaining = HEARTBEAT_INTERVAL;
                !remaining.isNegative();
                remaining = Duration.ofNanos(deadlineNanos - System.nanoTime())) {
            events.watcher().awaitEventAfter(sequence, remaining).get();
            EncodedPage page = readPage(filters.get(), sequence);
            if (!events.service().isStateVerified()) {
                throw new IOException("the local events may differ from a majority's");
            }
            // Without memory the stream ends, and its client resumes.
            try (ResponseMemory.Reservation unused = reads.getResponseMemory().reserveBytes(page.bytes().length)) {
                output.write(page.bytes());
                output.flush();
            }
            sequence = page.lastSequence();
            if (sequence >= events.getLastSequence()) {
                Thread.sleep(BATCH_DELAY_MS);
            }
        }
        return sequence;
    }

    private CompletableFuture<Long> readLastSequence() {
        return reads.runLinearizableRead(events::getLastSequence);
    }

    private EncodedPage readPage(Predicate<LoggedEvent> filter, long afterSequence)
            throws InterruptedException, ExecutionException {
        return reads.runLocalRead(() -> {
                    StringBuilder text = new StringBuilder();
                    EventPage page = events.readPage(filter, afterSequence, PAGE_SIZE, MAX_PAGE_ELEMENT_COUNT);
                    for (int index = 0; index < page.events().size(); index++) {
                        text.append("id: " + page.getCursor(index) + "\ndata: ")
                                .append(ApiJson.formatJson(page.events().get(index)))
                                .append("\n\n");
                    }
                    return new EncodedPage(
                            text.toString().getBytes(StandardCharsets.UTF_8), events.toSequence(page.nextCursor()));
                })
                .get();
    }

    private static void writeMessage(OutputStream output, String fields) throws IOException {
        output.write((fields + "\n\n").getBytes(StandardCharsets.UTF_8));
    }
}

package io.mergeq.verification.cluster;

import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.api.EventPage;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.simulator.workload.JsonLinesReader;
import io.mergeq.simulator.workload.JsonLinesWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/** Supplies a cluster's event log from its first event. */
public interface EventSource {
    /** Passes each entry to {@code consumer}. Returns false if the cluster is still busy, so that the log will continue. */
    boolean readEntries(Consumer<LogEntry> consumer);

    /** Returns the log of a run that has ended. */
    static EventSource fromFile(Path file) {
        return consumer -> {
            JsonLinesReader.readLines(file, text -> consumer.accept(ApiJson.MAPPER.readValue(text, LogEntry.class)));
            return true;
        };
    }

    /** Returns the log of a running cluster, which counts as busy if any event follows this call. */
    static EventSource fromCluster(QueueClient defaultClient) {
        QueueClient client = defaultClient.getQueueSummary().queueCount() == null
                ? defaultClient
                : defaultClient.forQueue(QueueNames.ALL);
        long initialCursor = client.getQueueSummary().eventCursor();
        return consumer -> {
            QueueSummary queue = client.getQueueSummary();
            for (long cursor = 0; cursor < queue.eventCursor(); ) {
                int limit = (int) Math.min(ApiLimits.MAX_EVENT_PAGE_SIZE, queue.eventCursor() - cursor);
                EventPage page = client.getEvents(cursor, limit, Duration.ZERO);
                if (page.cursors() != null) {
                    throw new ApiException(
                            ErrorCode.PERMISSION_DENIED,
                            "the event log has queues that this user may not read; use an administrator's configuration");
                }
                page.events().forEach(consumer);
                cursor = page.nextCursor();
            }
            return isIdle(queue) && queue.eventCursor() == initialCursor;
        };
    }

    static boolean isIdle(QueueSummary queue) {
        return queue.pendingCount() + queue.runningBuildCount() + queue.cancellingBuildCount() == 0;
    }

    default void saveEntries(Path file) throws IOException {
        try (JsonLinesWriter writer = JsonLinesWriter.createFile(file)) {
            readEntries(entry -> writer.writeLine(entry.toJson()));
        }
    }
}

package io.mergeq.benchmarks.cluster;

import io.mergeq.api.ApiLimits;
import io.mergeq.api.EventPage;
import io.mergeq.api.QueueNames;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.verification.log.HistoryChecker;
import io.mergeq.verification.log.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Follows a new cluster's event log with long polls, and records when each event reached this client. */
final class EventFollower {
    private static final Duration POLL_WAIT = Duration.ofMillis(200);
    private static final double CHECK_TOLERANCE_S = 30;

    record ReceivedEntry(LogEntry entry, long receivedAtMs) {}

    private final CompletableFuture<List<ReceivedEntry>> result;
    private volatile boolean stopRequested;

    EventFollower(QueueClient client) {
        result = CompletableFuture.supplyAsync(
                () -> followEvents(client.forQueue(QueueNames.ALL)),
                task -> new Thread(task, "event-follower").start());
    }

    /** Reads to the current end of the log and returns it. Throws if the log so far violates a promise. */
    List<ReceivedEntry> finishLog() {
        stopRequested = true;
        List<ReceivedEntry> entries = result.join();
        HistoryChecker checker = HistoryChecker.forCluster(CHECK_TOLERANCE_S);
        entries.forEach(received -> checker.checkEntry(received.entry()));
        Violation violation = checker.getReport().violation();
        if (violation != null) {
            throw new IllegalStateException(violation.toString());
        }
        return entries;
    }

    private List<ReceivedEntry> followEvents(QueueClient client) {
        List<ReceivedEntry> entries = new ArrayList<>();
        while (!stopRequested) {
            readPage(client, entries);
        }
        long endCursor = client.getQueueSummary().eventCursor();
        while (entries.size() < endCursor) {
            readPage(client, entries);
        }
        return entries;
    }

    private static void readPage(QueueClient client, List<ReceivedEntry> entries) {
        EventPage page = client.getEvents(entries.size(), ApiLimits.MAX_EVENT_PAGE_SIZE, POLL_WAIT);
        long nowMs = System.currentTimeMillis();
        page.events().forEach(entry -> entries.add(new ReceivedEntry(entry, nowMs)));
    }
}

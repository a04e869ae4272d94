package io.mergeq.faults;

import io.mergeq.api.ApiException;
import io.mergeq.api.SubmitRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.cli.replay.HistoryRecorder;
import io.mergeq.config.ClientConfig;
import io.mergeq.verification.cluster.ClientHistoryEntry;
import io.mergeq.verification.cluster.ClientHistoryEntry.Operation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Reads, submits and cancels through one coordinator without failing over, so that the history shows what a deposed,
 * restarted or partitioned coordinator answers. It reads and cancels the change that any such client submitted last.
 */
final class PinnedClient {
    private static final long REQUEST_INTERVAL_MS = 50;
    private static final int SUBMIT_PERCENT = 3;
    private static final int CANCEL_PERCENT = 1;

    private final QueueClient client;
    private final String idPrefix = UUID.randomUUID() + "-";
    private final AtomicReference<String> latestChange;
    private final Mode mode;
    private final Random random;

    /** A cluster with a repository refuses this client's simulated changes. */
    enum Mode {
        READ_WRITE,
        READ_ONLY
    }

    PinnedClient(ClientConfig config, URI url, AtomicReference<String> latestChange, Mode mode, Random random) {
        this.client = QueueClient.forCoordinator(config, url, Duration.ZERO);
        this.latestChange = latestChange;
        this.mode = mode;
        this.random = random;
    }

    /** Returns a change with a short build and a target of its own. */
    static SubmitRequest createIndependentChange(String id) {
        return new SubmitRequest(
                id, null, null, List.of("//fault-test:" + id), 0, null, SimulationSpec.of(0.5, 0, List.of()));
    }

    void sendRequests(Path historyFile, CountDownLatch stopSignal) throws IOException, InterruptedException {
        ClientHistoryEntry.Header header =
                new ClientHistoryEntry.Header(ClientHistoryEntry.FORMAT, "pinned", idPrefix, 1, 0, 0);
        try (HistoryRecorder history = new HistoryRecorder(historyFile, header, Clock.systemUTC())) {
            for (long index = 0; !stopSignal.await(REQUEST_INTERVAL_MS, TimeUnit.MILLISECONDS); index++) {
                try {
                    sendRequest(history, idPrefix + index);
                } catch (ApiException expected) {
                    // The history has the error.
                }
            }
        }
    }

    private void sendRequest(HistoryRecorder history, String newId) {
        String id = Objects.requireNonNull(latestChange.get());
        int percentile = random.nextInt(100);
        if (mode == Mode.READ_WRITE && percentile < SUBMIT_PERCENT) {
            latestChange.set(newId);
            history.recordRequest(Operation.SUBMIT, newId, () -> client.submitChange(createIndependentChange(newId)));
        } else if (mode == Mode.READ_WRITE && percentile < SUBMIT_PERCENT + CANCEL_PERCENT) {
            history.recordRequest(Operation.CANCEL, id, () -> client.cancelChange(id));
        } else if (random.nextBoolean()) {
            history.recordRequest(Operation.READ_CHANGE, id, () -> client.getChange(id));
        } else {
            history.recordRequest(Operation.READ_QUEUE, null, client::getQueueSummary);
        }
    }
}

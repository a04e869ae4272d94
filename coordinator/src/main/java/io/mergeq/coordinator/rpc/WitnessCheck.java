package io.mergeq.coordinator.rpc;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.CursorExpiredException;
import io.mergeq.coordinator.storage.HistoryReader;
import io.mergeq.protocol.session.SessionProto.EventWitness;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses the workers to detect a majority of empty or old disks, also without a repository. Each remembers the latest event that a coordinator
 * has named, and names it when it connects. A cluster that lacks this event in the same epoch has lost committed entries. Thread-safe.
 */
public final class WitnessCheck implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessCheck.class);
    private static final long REFRESH_INTERVAL_MS = 250;
    private static final long CLOSE_TIMEOUT_S = 5;

    private final QueueService service;
    private final Consumer<String> lossListener;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-witness")
                    .setDaemon(true)
                    .build());
    private volatile @Nullable EventWitness latestWitness;
    private volatile @Nullable String loss;

    /** {@code lossListener} gets the cause and the remedy once. */
    public WitnessCheck(QueueService service, Consumer<String> lossListener) {
        this.service = service;
        this.lossListener = lossListener;
    }

    public void start() {
        var unused =
                executor.scheduleWithFixedDelay(this::refreshWitness, 0, REFRESH_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns the cause and the remedy if a worker has shown a loss since this coordinator's start. */
    public Optional<String> findLoss() {
        return Optional.ofNullable(loss);
    }

    @Nullable
    EventWitness getLatestWitness() {
        return latestWitness;
    }

    /** Compares {@code witness} with the committed state. The result fails without a quorum. */
    CompletableFuture<Void> compareWitness(String workerName, EventWitness witness) {
        return service.readState(queue -> queue.getCluster().getEpoch())
                .thenAcceptAsync(
                        stateEpoch -> {
                            // A recovery starts a later epoch, and its operator has accepted the loss.
                            long epoch = Math.max(stateEpoch, service.getLogEpoch());
                            if (loss == null
                                    && (witness.getEpoch() > epoch
                                            || (witness.getEpoch() == epoch && lacksEvent(witness)))) {
                                recordLoss(workerName, witness);
                            }
                        },
                        executor);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        // The history is closed next.
        boolean unused = Uninterruptibles.awaitTerminationUninterruptibly(executor, CLOSE_TIMEOUT_S, TimeUnit.SECONDS);
    }

    /** An old cluster reaches the same sequence just by running, but at a later time. */
    private boolean lacksEvent(EventWitness witness) {
        return witness.getSequence() > service.getHistory().getLastEventSequence()
                || findEventTimeMs(witness.getSequence())
                        .filter(timeMs -> timeMs != witness.getTimeMs())
                        .isPresent();
    }

    private void recordLoss(String workerName, EventWitness witness) {
        String message = "this cluster has lost acknowledged requests: it lacks the event of "
                + Instant.ofEpochMilli(witness.getTimeMs()) + " that worker " + workerName
                + " has seen, so a majority of its coordinators has started from empty or old disks;"
                + " run 'mergeq restore' with the latest backup, or with one from 'mergeq backup' to accept the loss";
        LOGGER.error("Requests about changes are refused: {}", message);
        lossListener.accept(message);
        loss = message;
    }

    private void refreshWitness() {
        HistoryReader history = service.getHistory();
        EventWitness previous = latestWitness;
        try {
            if (service.getNodeStatus().ready()
                    && history.getLastEventSequence() != (previous == null ? 0 : previous.getSequence())) {
                EventWitness.Builder witness = service.readState(queue -> EventWitness.newBuilder()
                                .setEpoch(queue.getCluster().getEpoch())
                                .setSequence(history.getLastEventSequence()))
                        .get();
                findEventTimeMs(witness.getSequence())
                        .ifPresent(timeMs ->
                                latestWitness = witness.setTimeMs(timeMs).build());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | RuntimeException e) {
            LOGGER.debug("Cannot read the latest event", e);
        }
    }

    /** Returns nothing if the event is no longer retained. */
    private Optional<Long> findEventTimeMs(long sequence) {
        try {
            return service.getHistory().readEvents(sequence - 1, 1).stream()
                    .filter(event -> event.sequence() == sequence)
                    .map(event -> event.timeMs())
                    .findFirst();
        } catch (CursorExpiredException e) {
            return Optional.empty();
        }
    }
}

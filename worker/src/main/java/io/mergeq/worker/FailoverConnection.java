package io.mergeq.worker;

import io.mergeq.loop.Backoff;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.WorkerMessage;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Keeps one stream open, and moves to the next coordinator when the stream breaks or acknowledges nothing. */
final class FailoverConnection {
    static final long ACKNOWLEDGEMENT_TIMEOUT_MS = 2_000;
    private static final long MIN_BACKOFF_MS = 50;
    private static final long MAX_BACKOFF_MS = 1_000;

    private final EventLoop loop;
    private final CoordinatorTransport transport;
    private final RandomGenerator random;
    private final Runnable onOpened;
    private final Consumer<CoordinatorMessage> onMessage;
    private CoordinatorTransport.@Nullable Connection connection;
    private int coordinatorIndex;
    /** Counts closed streams, so that their late callbacks are recognized. */
    private long generation;

    private long acknowledgementDeadlineMs;
    private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    private boolean closed;

    FailoverConnection(
            EventLoop loop,
            CoordinatorTransport transport,
            RandomGenerator random,
            Runnable onOpened,
            Consumer<CoordinatorMessage> onMessage) {
        this.loop = loop;
        this.transport = transport;
        this.random = random;
        this.onOpened = onOpened;
        this.onMessage = onMessage;
        this.coordinatorIndex = random.nextInt(transport.getCoordinatorCount());
    }

    void openNextStream() {
        if (closed) {
            return;
        }
        long streamGeneration = generation;
        coordinatorIndex = (coordinatorIndex + 1) % transport.getCoordinatorCount();
        acknowledgementDeadlineMs = loop.getNowMs() + ACKNOWLEDGEMENT_TIMEOUT_MS;
        connection = transport.openConnection(coordinatorIndex, this::receiveMessage, () -> {
            if (streamGeneration == generation) {
                failOver();
            }
        });
        onOpened.run();
    }

    /** Sends {@code message}, or drops it between streams. */
    void sendMessage(WorkerMessage message) {
        if (connection != null) {
            connection.sendMessage(message);
        }
    }

    void checkAcknowledgementTimeout() {
        if (connection != null && loop.getNowMs() >= acknowledgementDeadlineMs) {
            failOver();
        }
    }

    void close() {
        closed = true;
        closeStream();
    }

    private void receiveMessage(CoordinatorMessage message) {
        if (message instanceof CoordinatorMessage.GrantLease) {
            acknowledgementDeadlineMs = loop.getNowMs() + ACKNOWLEDGEMENT_TIMEOUT_MS;
            backoff.resetDelay();
        }
        onMessage.accept(message);
    }

    private void failOver() {
        closeStream();
        loop.scheduleTask(backoff.takeJitteredDelayMs(random), this::openNextStream);
    }

    private void closeStream() {
        generation++;
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }
}

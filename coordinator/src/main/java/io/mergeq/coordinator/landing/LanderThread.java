package io.mergeq.coordinator.landing;

import com.google.common.util.concurrent.Uninterruptibles;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.git.GitException;
import io.mergeq.loop.Backoff;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Lander} while this coordinator leads. */
public final class LanderThread implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LanderThread.class);

    /** Bounds the reads of the queue to 50 a second, however many events it has. */
    private static final long MIN_IDLE_DELAY_MS = 20;

    private static final long MIN_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 15_000;

    private static final long PAUSE_POLL_INTERVAL_MS = 250;

    private final QueueService service;
    private final Lander lander;
    private final Thread thread = new Thread(this::runSteps, "mergeq-lander");
    private final Thread pauseThread = new Thread(this::abandonPausedPushes, "mergeq-lander-pause");
    private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);

    private LanderThread(QueueService service, Lander lander) {
        this.service = service;
        this.lander = lander;
    }

    public static LanderThread start(QueueService service, Lander lander) {
        LanderThread landerThread = new LanderThread(service, lander);
        landerThread.thread.setDaemon(true);
        landerThread.thread.start();
        landerThread.pauseThread.setDaemon(true);
        landerThread.pauseThread.start();
        return landerThread;
    }

    @Override
    public void close() {
        thread.interrupt();
        pauseThread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
        Uninterruptibles.joinUninterruptibly(pauseThread);
    }

    private void abandonPausedPushes() {
        Backoff pauseBackoff = new Backoff(PAUSE_POLL_INTERVAL_MS, MAX_BACKOFF_MS);
        try {
            while (!pauseThread.isInterrupted()) {
                try {
                    lander.abandonPausedPush();
                    pauseBackoff.resetDelay();
                } catch (GitException | RuntimeException e) {
                    // The push itself may have moved the fence, and its step reports any error of the remote.
                    LOGGER.debug("Cannot abandon the running push", e);
                }
                Thread.sleep(pauseBackoff.takeDelayMs());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runSteps() {
        try {
            while (!thread.isInterrupted()) {
                try {
                    runStep();
                } catch (ExecutionException | RuntimeException e) {
                    if (!thread.isInterrupted() && !(e.getCause() instanceof ServiceUnavailableException)) {
                        LOGGER.error("A landing step failed", e);
                        backOff();
                    }
                    Thread.sleep(MIN_BACKOFF_MS);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runStep() throws InterruptedException, ExecutionException {
        if (!service.getNodeStatus().isLeader()) {
            Thread.sleep(MIN_BACKOFF_MS);
            return;
        }
        long eventSequence = service.getHistory().getLastEventSequence();
        switch (lander.runStep()) {
            case CONTINUE -> {}
            case RESOLVED -> backoff.resetDelay();
            case WAIT_FOR_EVENT -> {
                backoff.resetDelay();
                Thread.sleep(MIN_IDLE_DELAY_MS);
                service.awaitEventAfter(eventSequence, Lander.POLL_INTERVAL).get();
            }
            case BACK_OFF -> backOff();
        }
    }

    private void backOff() throws InterruptedException {
        Thread.sleep(backoff.takeDelayMs());
    }
}

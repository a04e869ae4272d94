package io.mergeq.coordinator.landing;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.tasks.TaskGroup;
import io.mergeq.git.GitException;
import io.mergeq.loop.Backoff;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Lander} while this coordinator leads. */
public final class LanderTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(LanderTask.class);

    /** Bounds the reads of the queue to 50 a second, however many events it has. */
    private static final long MIN_IDLE_DELAY_MS = 20;

    private static final long MIN_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 15_000;
    private static final long PAUSE_POLL_INTERVAL_MS = 250;

    private final QueueService service;
    private final Lander lander;
    private final TaskGroup.Task task;
    private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    private final Backoff pauseBackoff = new Backoff(PAUSE_POLL_INTERVAL_MS, MAX_BACKOFF_MS);
    private volatile CompletableFuture<Void> nextEvent = CompletableFuture.allOf();

    private LanderTask(QueueService service, Lander lander, TaskGroup tasks) {
        this.service = service;
        this.lander = lander;
        this.task = tasks.createTask(TaskGroup.Scope.LEADER, this::runStep);
    }

    public static LanderTask start(QueueService service, Lander lander, TaskGroup tasks) {
        LanderTask landerTask = new LanderTask(service, lander, tasks);
        landerTask.task.requestStep(0);
        tasks.createTask(TaskGroup.Scope.LEADER, landerTask::abandonPausedPush).requestStep(0);
        return landerTask;
    }

    /** See {@link Lander#requestFetch}. It does not shorten a backoff. */
    public void requestFetch() {
        lander.requestFetch();
        nextEvent.complete(null);
    }

    /** See {@link Lander#observeFence}. */
    public boolean observeFence(String fence) {
        boolean isOutdated = lander.observeFence(fence);
        if (isOutdated) {
            nextEvent.complete(null);
        }
        return isOutdated;
    }

    private long abandonPausedPush() {
        try {
            lander.abandonPausedPush();
            pauseBackoff.resetDelay();
        } catch (GitException | RuntimeException e) {
            // The push itself may have moved the fence, and its step reports any error of the remote.
            LOGGER.debug("Cannot abandon the running push", e);
        }
        return pauseBackoff.takeDelayMs();
    }

    private long runStep() {
        if (!service.getNodeStatus().isLeader()) {
            return MIN_BACKOFF_MS;
        }
        try {
            long eventSequence = service.getHistory().getLastEventSequence();
            return switch (lander.runStep()) {
                case CONTINUE -> 0;
                case RESOLVED -> {
                    backoff.resetDelay();
                    yield 0;
                }
                case WAIT_FOR_EVENT -> awaitEventAfter(eventSequence);
                case BACK_OFF -> backoff.takeDelayMs();
            };
        } catch (RuntimeException e) {
            if (Thread.currentThread().isInterrupted() || e.getCause() instanceof ServiceUnavailableException) {
                return MIN_BACKOFF_MS;
            }
            LOGGER.error("A landing step of queue {} failed", service.getQueueName(), e);
            return MIN_BACKOFF_MS + backoff.takeDelayMs();
        }
    }

    private long awaitEventAfter(long eventSequence) {
        backoff.resetDelay();
        long startNs = System.nanoTime();
        nextEvent = service.awaitEventAfter(eventSequence, Lander.POLL_INTERVAL);
        var unused = nextEvent.thenRun(() -> task.requestStep(
                Math.max(0, MIN_IDLE_DELAY_MS - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs))));
        return TaskGroup.NO_DELAY_SET;
    }
}

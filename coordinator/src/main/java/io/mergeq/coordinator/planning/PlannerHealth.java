package io.mergeq.coordinator.planning;

import io.mergeq.core.model.QueueName;
import io.mergeq.planner.progress.PlannerFailures;
import io.mergeq.planner.progress.PlannerListener;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and counts the defects of this coordinator's planners, and knows the queues that they stall. It is thread-safe. */
final class PlannerHealth implements PlannerListener {
    /** A planner that is further behind has stopped, or cannot keep up. */
    static final long MAX_DELAY_MS = 120_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(PlannerHealth.class);

    private final LongSupplier clockMs;
    private final Map<QueueName, String> problemsByQueue = new HashMap<>();
    private final PlannerFailures clusterFailures = new PlannerFailures();
    private long failureCount;
    private long activationCount;

    PlannerHealth(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    @Override
    public synchronized void observeFailure(QueueName queue, Throwable cause) {
        failureCount++;
        LOGGER.error("The planner of queue {} failed, and will be rebuilt from replicated state", queue, cause);
    }

    /** Observes a failure of the planner that divides the slots among the queues. */
    synchronized void observeClusterFailure(Throwable cause) {
        failureCount++;
        clusterFailures.recordFailure(cause, clockMs.getAsLong());
        LOGGER.error("The planner failed, and will be rebuilt from replicated state", cause);
    }

    @Override
    public synchronized void observeActivation(QueueName queue, String message) {
        activationCount++;
        LOGGER.warn("The progress guard overrules the planner of queue {}: {}", queue, message);
    }

    @Override
    public synchronized void setProblem(QueueName queue, @Nullable String message) {
        if (message == null) {
            problemsByQueue.remove(queue);
        } else {
            problemsByQueue.put(queue, message);
        }
    }

    /** Only a leader's rounds end the problems of queues. */
    synchronized void clearProblems() {
        problemsByQueue.clear();
    }

    /** {@code delayMs} is how far the planner is behind the log. */
    synchronized Optional<String> findProblem(QueueName queue, long delayMs) {
        return delayMs > MAX_DELAY_MS
                ? Optional.of("a coordinator's planner is " + delayMs / 60_000 + " min behind the queue")
                : Optional.ofNullable(clusterFailures.findProblem(clockMs.getAsLong()))
                        .or(() -> Optional.ofNullable(problemsByQueue.get(queue)));
    }

    synchronized long getFailureCount() {
        return failureCount;
    }

    synchronized long getActivationCount() {
        return activationCount;
    }
}

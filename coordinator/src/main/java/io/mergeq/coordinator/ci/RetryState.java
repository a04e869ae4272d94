package io.mergeq.coordinator.ci;

import io.mergeq.loop.Backoff;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The consecutive failures of one operation: when it may be repeated, and the error to report. Thread-safe. */
final class RetryState {
    private static final long MIN_BACKOFF_MS = 250;
    private static final long MAX_BACKOFF_MS = 15_000;

    /** A shorter fault, such as a restart of the code host, needs no operator. */
    private static final long PROBLEM_DELAY_MS = 5_000;

    private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    private @Nullable String error;
    private long firstFailureAtMs;
    private long retryAtMs = Long.MIN_VALUE;

    synchronized void recordFailure(String message, long nowMs) {
        if (error == null) {
            firstFailureAtMs = nowMs;
        }
        error = message;
        retryAtMs = nowMs + backoff.takeDelayMs();
    }

    synchronized void recordSuccess() {
        error = null;
        retryAtMs = Long.MIN_VALUE;
        backoff.resetDelay();
    }

    synchronized boolean isFailing() {
        return error != null;
    }

    synchronized long getRetryAtMs() {
        return retryAtMs;
    }

    synchronized Optional<String> findProblem(long nowMs) {
        return Optional.ofNullable(error).filter(message -> nowMs - firstFailureAtMs >= PROBLEM_DELAY_MS);
    }
}

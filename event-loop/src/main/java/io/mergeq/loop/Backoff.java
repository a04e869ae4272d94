package io.mergeq.loop;

import java.util.random.RandomGenerator;

/** The delays between the attempts of one operation, which double up to a limit. Not thread-safe. */
public final class Backoff {
    private final long minDelayMs;
    private final long maxDelayMs;
    private long delayMs;

    public Backoff(long minDelayMs, long maxDelayMs) {
        this.minDelayMs = minDelayMs;
        this.maxDelayMs = maxDelayMs;
        delayMs = minDelayMs;
    }

    /** Returns the delay before the next attempt, and doubles the one after it. */
    public long takeDelayMs() {
        long currentMs = delayMs;
        delayMs = Math.min(2 * delayMs, maxDelayMs);
        return currentMs;
    }

    /** Like {@link #takeDelayMs}, but shortened by up to a half, so that processes that failed together do not retry together. */
    public long takeJitteredDelayMs(RandomGenerator random) {
        long currentMs = takeDelayMs();
        return random.nextLong(currentMs / 2, currentMs);
    }

    /** Returns to the shortest delay, after a success. */
    public void resetDelay() {
        delayMs = minDelayMs;
    }
}

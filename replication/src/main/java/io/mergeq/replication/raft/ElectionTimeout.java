package io.mergeq.replication.raft;

import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * The election timeout, counted in ticks of this process. While the process is paused or starved of CPU it cannot read its
 * peers' messages, so that time does not count as their silence. Raft's safety depends on no timeout. Thread-safe.
 */
final class ElectionTimeout {
    static final int TICK_COUNT = 10;

    private final Duration configuredTimeout;
    private final LongSupplier monotonicClockMs;
    private final Deque<Long> tickTimesMs = new ArrayDeque<>();

    ElectionTimeout(Duration configuredTimeout, LongSupplier monotonicClockMs) {
        this.configuredTimeout = configuredTimeout;
        this.monotonicClockMs = monotonicClockMs;
    }

    /** Returns the delay between calls of {@link #recordTick}. */
    Duration getTickInterval() {
        return Duration.ofMillis(Math.max(1, configuredTimeout.toMillis() / TICK_COUNT));
    }

    synchronized void recordTick() {
        tickTimesMs.addLast(monotonicClockMs.getAsLong());
        if (tickTimesMs.size() > TICK_COUNT) {
            tickTimesMs.removeFirst();
        }
    }

    /** Returns the configured timeout, or the time that the latest {@link #TICK_COUNT} ticks span if that is longer. */
    synchronized int getTimeoutMs() {
        long elapsedMs = tickTimesMs.isEmpty() ? 0 : monotonicClockMs.getAsLong() - tickTimesMs.getFirst();
        return Ints.saturatedCast(Math.max(configuredTimeout.toMillis(), elapsedMs));
    }
}

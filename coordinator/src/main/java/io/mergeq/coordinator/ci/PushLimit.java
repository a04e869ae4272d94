package io.mergeq.coordinator.ci;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Keeps an interval between the pushes of the drivers of one repository. Thread-safe. */
public final class PushLimit {
    private final long intervalMs;
    private @Nullable Long lastPushAtMs;

    public PushLimit(Duration interval) {
        this.intervalMs = interval.toMillis();
    }

    long getIntervalMs() {
        return intervalMs;
    }

    /** Returns the time until the next push may start. */
    synchronized long getDelayMs(long nowMs) {
        return lastPushAtMs == null || intervalMs == 0 ? 0 : Math.max(0, lastPushAtMs + intervalMs - nowMs);
    }

    /** Records a push and returns true, unless it must wait. */
    synchronized boolean tryAcquire(long nowMs) {
        if (getDelayMs(nowMs) > 0) {
            return false;
        }
        lastPushAtMs = nowMs;
        return true;
    }
}

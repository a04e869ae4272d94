package io.mergeq.coordinator.control;

import io.mergeq.protocol.loop.EventLoop;
import java.time.Clock;

/**
 * The time that a leader stamps on entries, in epoch milliseconds.
 *
 * <p>The wall clock is read once, at start; afterwards time advances with the monotonic clock. Every applied entry raises
 * the time to at least its stamp, so a new leader continues from its predecessor's time and a duration that spans a
 * failover is too short by at most one commit latency.
 */
final class QueueClock {
    private final EventLoop loop;
    private long offsetMs;

    QueueClock(EventLoop loop, Clock wallClock) {
        this.loop = loop;
        this.offsetMs = wallClock.millis() - loop.getNowMs();
    }

    long getNowMs() {
        return loop.getNowMs() + offsetMs;
    }

    void observeTime(long entryTimeMs) {
        offsetMs = Math.max(offsetMs, entryTimeMs - loop.getNowMs());
    }
}

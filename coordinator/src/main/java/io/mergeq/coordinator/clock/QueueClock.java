package io.mergeq.coordinator.clock;

import io.mergeq.loop.EventLoop;
import java.time.InstantSource;

/**
 * The time that a leader stamps on entries, in epoch milliseconds. It advances with the monotonic clock and never moves
 * back, so only two sources may raise it: the stamp of an applied entry, and a time that a majority of the coordinators'
 * wall clocks have reached ({@link ClockSynchronizer}).
 */
public final class QueueClock {
    private final EventLoop loop;
    private final InstantSource wallClock;
    private final long initialWallOffsetMs;
    private volatile long offsetMs;

    public QueueClock(EventLoop loop, InstantSource wallClock) {
        this.loop = loop;
        this.wallClock = wallClock;
        this.initialWallOffsetMs = wallClock.millis() - loop.getNowMs();
        this.offsetMs = -loop.getNowMs();
    }

    public long getNowMs() {
        return loop.getNowMs() + offsetMs;
    }

    /** Returns this node's wall time, without any net forward step since the process started. */
    public long getWallTimeMs() {
        return Math.min(wallClock.millis(), loop.getNowMs() + initialWallOffsetMs);
    }

    /** Only the state thread may call this method. Any thread may read the clock. */
    public void observeTime(long timeMs) {
        long observedOffsetMs = timeMs - loop.getNowMs();
        if (observedOffsetMs > offsetMs) {
            offsetMs = observedOffsetMs;
        }
    }
}

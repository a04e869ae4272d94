package io.mergeq.coordinator.landing;

import com.google.common.collect.Range;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** Spaces the pushes of all landers of one repository, in the order of their requests, so that a busy queue starves no other. Thread-safe. */
public final class PushSchedule {
    private final Duration interval;

    /** Ends when the next push may start. Its lower bound ends the reservations if the clock steps back. */
    private Range<Instant> reservedTime = Range.closedOpen(Instant.EPOCH, Instant.EPOCH);

    public PushSchedule(Duration interval) {
        this.interval = interval;
    }

    Duration getInterval() {
        return interval;
    }

    /** Reserves one interval for each of {@code pushCount} pushes, and returns the delay until the first. */
    synchronized Duration reservePushes(int pushCount, InstantSource clock) {
        if (interval.isZero()) {
            return Duration.ZERO;
        }
        Instant now = clock.instant();
        Instant start = reservedTime.contains(now) ? reservedTime.upperEndpoint() : now;
        reservedTime = Range.closedOpen(now, start.plus(interval.multipliedBy(pushCount)));
        return Duration.between(now, start);
    }
}

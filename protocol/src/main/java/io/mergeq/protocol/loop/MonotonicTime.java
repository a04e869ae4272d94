package io.mergeq.protocol.loop;

import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;

/** Reads the wall clock once and then follows the monotonic clock, so that wall-clock steps reorder no records. */
public final class MonotonicTime implements InstantSource {
    private final Instant start = Instant.now();
    private final long startNanos = System.nanoTime();

    private MonotonicTime() {}

    public static Clock createClock() {
        return new MonotonicTime().withZone(ZoneOffset.UTC);
    }

    @Override
    public Instant instant() {
        return start.plusNanos(System.nanoTime() - startNanos);
    }
}

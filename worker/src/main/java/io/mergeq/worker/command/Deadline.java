package io.mergeq.worker.command;

import java.time.Duration;

/** The end of {@code timeout} on {@link System#nanoTime}. It uses only the JDK, as {@link Watchdog} requires. */
record Deadline(long startNs, Duration timeout) {
    static Deadline after(Duration timeout) {
        return new Deadline(System.nanoTime(), timeout);
    }

    Duration getRemainingTime() {
        return timeout.minusNanos(System.nanoTime() - startNs);
    }

    boolean hasPassed() {
        return getRemainingTime().compareTo(Duration.ZERO) <= 0;
    }
}

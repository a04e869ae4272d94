package io.mergeq.codehost.github;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Permits at most {@code maxCount} events in any period of length {@code window}. Thread-safe. */
final class SlidingWindowLimit {
    private final int maxCount;
    private final Duration window;
    private final Deque<Long> eventTimesNs = new ArrayDeque<>();

    SlidingWindowLimit(int maxCount, Duration window) {
        this.maxCount = maxCount;
        this.window = window;
    }

    /** Records an event and returns true, unless that would exceed the limit. */
    synchronized boolean tryAcquire() {
        return countRemaining() > 0 && eventTimesNs.add(System.nanoTime());
    }

    synchronized int countRemaining() {
        while (!eventTimesNs.isEmpty() && System.nanoTime() - eventTimesNs.getFirst() > window.toNanos()) {
            eventTimesNs.removeFirst();
        }
        return maxCount - eventTimesNs.size();
    }
}

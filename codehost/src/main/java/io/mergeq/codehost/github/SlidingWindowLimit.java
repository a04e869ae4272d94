package io.mergeq.codehost.github;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Permits at most {@code maxCount} events in any period of length {@code window}. Thread-safe. */
final class SlidingWindowLimit {
    private final int maxCount;
    private final Duration window;
    private final Ticker ticker;
    private final Deque<Long> eventTimesNs = new ArrayDeque<>();

    SlidingWindowLimit(int maxCount, Duration window, Ticker ticker) {
        this.ticker = ticker;
        this.maxCount = maxCount;
        this.window = window;
    }

    /** Records an event and returns true, unless that would exceed the limit. */
    synchronized boolean tryAcquire() {
        return countRemaining() > 0 && eventTimesNs.add(ticker.read());
    }

    /** Records an event that cannot be deferred. If it exceeds the limit, later events wait longer. */
    synchronized void recordEvent() {
        eventTimesNs.add(ticker.read());
    }

    synchronized int countRemaining() {
        while (!eventTimesNs.isEmpty() && ticker.read() - eventTimesNs.getFirst() > window.toNanos()) {
            eventTimesNs.removeFirst();
        }
        return maxCount - eventTimesNs.size();
    }
}

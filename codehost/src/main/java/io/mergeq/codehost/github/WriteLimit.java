package io.mergeq.codehost.github;

import com.google.common.base.Ticker;
import io.mergeq.codehost.CodeHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Permits at most {@code maxCount} writes in any period of length {@code window}, in the order in which their pull requests
 * began to write. Thread-safe.
 *
 * <p>A pull request keeps its priority while its write is deferred, and for its next write. Otherwise the steps that follow a
 * read, such as a comment, would lose every permit to the statuses of other pull requests.
 */
final class WriteLimit {
    /** A write waits for at most this many windows, so a backlog occupies few threads and acts on recent reads. */
    private static final int MAX_WAIT_WINDOW_COUNT = 2;

    /** It exceeds the delay after which a deferred write is repeated. */
    private static final Duration PRIORITY_RETENTION = Duration.ofHours(1);

    private static final long POLL_INTERVAL_MS = 50;

    /** A lower {@code sequence} comes first. */
    private record Priority(long sequence, long expiresAtNs) {}

    private final int maxCount;
    private final Duration window;
    private final Ticker ticker;
    private final SlidingWindowLimit permits;
    private final Map<Long, Priority> prioritiesByNumber = new HashMap<>();
    private final List<Long> waitingSequences = new ArrayList<>();
    private long nextSequence;

    WriteLimit(int maxCount, Duration window, Ticker ticker) {
        this.maxCount = maxCount;
        this.window = window;
        this.ticker = ticker;
        this.permits = new SlidingWindowLimit(maxCount, window, ticker);
    }

    /**
     * Waits for the permit of one write to pull request {@code number}.
     *
     * @throws CodeHostException if the write must be repeated later
     */
    synchronized void acquirePermit(long number) {
        long startNs = ticker.read();
        prioritiesByNumber.values().removeIf(priority -> priority.expiresAtNs() - startNs < 0);
        Priority previous = prioritiesByNumber.get(number);
        long sequence = previous == null ? nextSequence++ : previous.sequence();
        prioritiesByNumber.put(number, new Priority(sequence, startNs + PRIORITY_RETENTION.toNanos()));
        waitingSequences.add(sequence);
        try {
            for (long nowNs = startNs; countPredecessors(sequence) >= permits.countRemaining(); nowNs = ticker.read()) {
                if (countPredecessors(sequence) >= (long) MAX_WAIT_WINDOW_COUNT * maxCount
                        || nowNs - startNs > MAX_WAIT_WINDOW_COUNT * window.toNanos()) {
                    throw new CodeHostException(
                            "a write to GitHub is deferred, because " + maxCount + " were sent within "
                                    + window.toSeconds() + " s and others are waiting",
                            429);
                }
                wait(POLL_INTERVAL_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CodeHostException("the wait for a write to GitHub was interrupted");
        } finally {
            waitingSequences.remove(Long.valueOf(sequence));
        }
        permits.tryAcquire();
        // A write that the host keeps refusing loses its priority once its retry delay exceeds the window.
        prioritiesByNumber.put(number, new Priority(sequence, ticker.read() + window.toNanos()));
    }

    /** Counts a write that cannot wait, if the window has room for it. */
    synchronized void recordUrgentWrite() {
        permits.tryAcquire();
    }

    /** Takes a permit that no waiting write needs, or returns false. */
    synchronized boolean tryAcquireSparePermit() {
        return countSparePermits() > 0 && permits.tryAcquire();
    }

    /** Returns the permits that no waiting write needs. */
    synchronized int countSparePermits() {
        return permits.countRemaining() - waitingSequences.size();
    }

    private long countPredecessors(long sequence) {
        return waitingSequences.stream().filter(other -> other < sequence).count();
    }
}

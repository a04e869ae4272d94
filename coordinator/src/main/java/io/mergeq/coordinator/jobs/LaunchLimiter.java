package io.mergeq.coordinator.jobs;

import io.mergeq.loop.Backoff;
import java.util.ArrayDeque;
import java.util.Deque;

/** Keeps launches within the CI system's rate limit, and pauses them after a failure. Thread-safe. */
final class LaunchLimiter {
    private static final int MAX_CONCURRENT_LAUNCHES = 8;
    private static final long WINDOW_MS = 60_000;
    private static final long MIN_BACKOFF_MS = 1_000;
    static final long MAX_BACKOFF_MS = 30_000;

    private final int maxLaunchesPerMinute;
    private final Deque<Long> launchTimesMs = new ArrayDeque<>();
    private final Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    private int activeCount;
    private int failedAttemptCount;
    private long pausedUntilMs = Long.MIN_VALUE;

    LaunchLimiter(int maxLaunchesPerMinute) {
        this.maxLaunchesPerMinute = maxLaunchesPerMinute;
    }

    /** Returns whether a launch may start now. If so, the caller must report its result. */
    synchronized boolean tryStartLaunch(long nowMs) {
        while (!launchTimesMs.isEmpty() && launchTimesMs.getFirst() <= nowMs - WINDOW_MS) {
            launchTimesMs.removeFirst();
        }
        if (nowMs < pausedUntilMs
                || activeCount >= MAX_CONCURRENT_LAUNCHES
                || launchTimesMs.size() >= maxLaunchesPerMinute) {
            return false;
        }
        launchTimesMs.addLast(nowMs);
        activeCount++;
        return true;
    }

    synchronized void recordResult(boolean succeeded, long nowMs) {
        activeCount--;
        if (succeeded) {
            backoff.resetDelay();
            failedAttemptCount = 0;
        } else if (nowMs >= pausedUntilMs) {
            pausedUntilMs = nowMs + backoff.takeDelayMs();
            failedAttemptCount++;
        }
    }

    /** Returns how many builds may wait for a launch. Once a retry has failed too, only the next attempt needs one. */
    synchronized int getWaitingLimit(long nowMs) {
        if (failedAttemptCount < 2) {
            return Integer.MAX_VALUE;
        }
        return nowMs < pausedUntilMs || activeCount > 0 ? 0 : 1;
    }
}

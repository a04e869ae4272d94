package io.mergeq.coordinator.control;

import io.mergeq.loop.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Caches the leader's planning delay, and refreshes it while it is being read. The duration of a refresh counts as delay, so
 * that a coordinator whose own state thread is behind reports an overload too. Any thread may call it.
 */
final class PlanningDelayMonitor {
    static final long REFRESH_INTERVAL_MS = 100;

    /** An older answer says nothing about the present load. */
    static final long MAX_AGE_MS = 2_000;

    private final EventLoop loop;
    private final Supplier<CompletableFuture<Long>> delayReader;
    private long delayMs;
    private long refreshDueAtMs;
    private long refreshStartMs;
    private boolean refreshing;

    /** {@code delayReader} runs on {@code loop}. */
    PlanningDelayMonitor(EventLoop loop, Supplier<CompletableFuture<Long>> delayReader) {
        this.loop = loop;
        this.delayReader = delayReader;
    }

    synchronized long getDelayMs() {
        long nowMs = loop.getNowMs();
        if (!refreshing && nowMs >= refreshDueAtMs) {
            if (nowMs - refreshDueAtMs > MAX_AGE_MS) {
                delayMs = 0;
            }
            refreshing = true;
            refreshStartMs = nowMs;
            loop.execute(
                    () -> loop.handleCompletion(delayReader.get(), this::finishRefresh, error -> finishRefresh(0)));
        }
        return refreshing ? Math.max(delayMs, nowMs - refreshStartMs) : delayMs;
    }

    private synchronized void finishRefresh(long leaderDelayMs) {
        long nowMs = loop.getNowMs();
        delayMs = Math.max(leaderDelayMs, nowMs - refreshStartMs);
        refreshDueAtMs = nowMs + REFRESH_INTERVAL_MS;
        refreshing = false;
    }
}

package io.mergeq.coordinator.submission;

import java.util.concurrent.TimeUnit;

/**
 * Limits the pending changes of a cluster whose planner lags. Each further change would make every build more
 * expensive to plan and to start, until the cluster did nothing but accept changes.
 *
 * <p>While the planner is behind, the queue gets only one change for each slot. Afterwards its length may grow at a bounded
 * rate. Without that bound, the waiting clients would refill the queue between two slow rounds. Any thread may call it.
 */
final class OverloadLimit {
    static final long MAX_PLANNING_DELAY_MS = 1_000;

    /** A shorter queue cannot be the cause of a planning delay. */
    static final int MIN_COUNT = 1_000;

    static final int GROWTH_PER_SECOND = 100;

    private int countAtOverload = Integer.MAX_VALUE;
    private long overloadAtNanos;

    static boolean isPlannerBehind(long planningDelayMs) {
        return planningDelayMs > MAX_PLANNING_DELAY_MS;
    }

    /** Records the load at {@code nowNanos}, and returns the greatest number of pending changes that it allows. */
    synchronized long updateLimit(long planningDelayMs, int pendingCount, int budget, long nowNanos) {
        int minCount = Math.max(MIN_COUNT, budget);
        if (isPlannerBehind(planningDelayMs)) {
            if (pendingCount >= minCount) {
                countAtOverload = pendingCount;
                overloadAtNanos = nowNanos;
            }
            return minCount;
        }
        long elapsedMs = Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos - overloadAtNanos));
        return Math.max(minCount, countAtOverload + elapsedMs * GROWTH_PER_SECOND / 1_000);
    }
}

package io.mergeq.planner.progress;

import org.jspecify.annotations.Nullable;

/** Tells a planner that keeps throwing from one that has recovered. */
public final class PlannerFailures {
    /** A planner has recovered after this time without a failure. */
    static final long RECOVERY_TIME_MS = 60_000;

    /** Fewer failures in a row cost only a rebuild each. */
    private static final int MIN_FAILURE_COUNT = 3;

    private String lastCause = "";
    private long lastFailureAtMs;
    private long failureCount;

    public void recordFailure(Throwable cause, long timeMs) {
        failureCount = timeMs < getRecoveryAtMs() ? failureCount + 1 : 1;
        lastCause = cause.toString();
        lastFailureAtMs = timeMs;
    }

    /** Returns a clause that names the latest failure, or null unless the planner keeps failing at {@code nowMs}. */
    public @Nullable String findProblem(long nowMs) {
        return failureCount >= MIN_FAILURE_COUNT && nowMs < getRecoveryAtMs()
                ? "the planner keeps failing with " + lastCause
                : null;
    }

    long getRecoveryAtMs() {
        return lastFailureAtMs + RECOVERY_TIME_MS;
    }
}

package io.mergeq.worker;

import io.mergeq.protocol.session.CoordinatorMessage;

/** A session's lease on the worker's monotonic clock. Once it has lapsed, no grant revives it. */
final class Lease {
    /** Builds are aborted this fraction of the lease before its deadline, which gives them time to stop. */
    private static final double ABORT_MARGIN_FRACTION = 0.1;

    private final long createdAtMs;
    private boolean granted;
    private long deadlineMs = Long.MIN_VALUE;
    private long abortAtMs = Long.MAX_VALUE;

    Lease(long createdAtMs) {
        this.createdAtMs = createdAtMs;
    }

    /** Applies {@code grant}, and returns whether it extended the lease. */
    boolean applyGrant(CoordinatorMessage.GrantLease grant, long nowMs) {
        if (!granted && nowMs >= createdAtMs + grant.leaseMs()) {
            // The session may have been opened, expired and reopened, and builds released by that expiry may be in
            // flight.
            abortAtMs = nowMs;
        }
        long grantedDeadlineMs = grant.heartbeatSentAtMs() + grant.leaseMs();
        if (hasLapsed(nowMs) || grantedDeadlineMs <= deadlineMs) {
            return false;
        }
        granted = true;
        deadlineMs = grantedDeadlineMs;
        abortAtMs = deadlineMs - Math.round(grant.leaseMs() * ABORT_MARGIN_FRACTION);
        return true;
    }

    boolean wasGranted() {
        return granted;
    }

    boolean hasLapsed(long nowMs) {
        return nowMs >= abortAtMs;
    }

    long getDeadlineMs() {
        return deadlineMs;
    }

    long getAbortAtMs() {
        return abortAtMs;
    }
}

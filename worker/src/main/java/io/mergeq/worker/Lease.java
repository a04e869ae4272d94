package io.mergeq.worker;

import io.mergeq.protocol.session.CoordinatorMessage;

/** A session's lease on the worker's monotonic clock. Once it has lapsed, no grant revives it. */
final class Lease {
    /** Builds are aborted this fraction of the lease before its deadline, which gives them time to stop. */
    private static final double ABORT_MARGIN_FRACTION = 0.1;

    /** A first grant is valid only within one lease of this time, during which the session cannot expire. */
    private long openingStartedAtMs;

    private long minHeartbeatAtMs = Long.MIN_VALUE;
    private boolean granted;
    private long deadlineMs = Long.MIN_VALUE;
    private long abortAtMs = Long.MAX_VALUE;

    Lease(long createdAtMs) {
        openingStartedAtMs = createdAtMs;
    }

    /** Applies {@code grant}, and returns whether it extended the lease. */
    boolean applyGrant(CoordinatorMessage.GrantLease grant, long nowMs) {
        if (grant.heartbeatSentAtMs() < minHeartbeatAtMs) {
            return false;
        }
        if (!granted && nowMs >= openingStartedAtMs + grant.leaseMs()) {
            // The session may have expired and reopened, so this grant and those in flight may list released builds.
            // It does prove a renewal, so the grant of a later heartbeat is valid.
            openingStartedAtMs = grant.heartbeatSentAtMs();
            minHeartbeatAtMs = nowMs + 1;
            return false;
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

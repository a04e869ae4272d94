package io.mergeq.core.ledger;

import org.jspecify.annotations.Nullable;

/**
 * An open worker session.
 *
 * @param leaseMs the duration of each of its leases, whichever coordinator grants or expires them
 * @param suspected whether the leader found it silent; a suspected session gets no builds
 * @param claim the CI job that has claimed the session, if any
 */
public record WorkerSession(
        SessionId id,
        String workerName,
        int slotCount,
        long leaseMs,
        boolean suspected,
        @Nullable JobClaim claim) {
    public WorkerSession(SessionId id, String workerName, int slotCount, long leaseMs, boolean suspected) {
        this(id, workerName, slotCount, leaseMs, suspected, null);
    }

    /** Returns whether the session waits for a CI job. It has no worker yet, so it needs no lease. */
    public boolean isUnclaimed() {
        return claim == null && id.isJobSession();
    }

    public WorkerSession withClaim(JobClaim newClaim) {
        return new WorkerSession(id, workerName, slotCount, leaseMs, suspected, newClaim);
    }
}

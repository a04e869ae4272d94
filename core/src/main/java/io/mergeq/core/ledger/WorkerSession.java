package io.mergeq.core.ledger;

/**
 * An open worker session.
 *
 * @param leaseMs the duration of each of its leases, whichever coordinator grants or expires them
 * @param suspected whether the leader found it silent; a suspected session gets no builds
 */
public record WorkerSession(SessionId id, String workerName, int slotCount, long leaseMs, boolean suspected) {}

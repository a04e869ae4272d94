package io.mergeq.core;

/**
 * An open worker session.
 *
 * @param suspected whether the leader found it silent; a suspected session gets no builds
 */
public record WorkerSession(SessionId id, String workerName, int slotCount, boolean suspected) {}

package io.mergeq.coordinator;

import io.mergeq.config.Limits;

/** The greatest number and estimated heap usage of the pending changes and their builds. */
public record PendingLimits(int maxCount, long maxBytes) {
    public static final PendingLimits NONE = new PendingLimits(Integer.MAX_VALUE, Long.MAX_VALUE);

    /** The other half of the heap is for requests in flight, the history buffer and the collector. */
    public static PendingLimits create(Limits limits) {
        return new PendingLimits(
                limits.maxPendingChanges(), Runtime.getRuntime().maxMemory() / 2);
    }

    public String describeCountLimit() {
        return "the queue is at its limit of " + maxCount + " pending changes";
    }

    public String describeByteLimit() {
        return "the queue is at its limit of " + maxBytes
                + " bytes of pending changes, which follows from the coordinator's heap limit (-Xmx)";
    }
}

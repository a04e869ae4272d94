package io.mergeq.coordinator;

import io.mergeq.planner.Policy;

/**
 * The parameters of a coordinator's decisions.
 *
 * @param initialBudget the budget of a new queue
 * @param initialMaxGroupSize that of the default queue, until an operator sets the queue
 * @param leaseMs the lease duration of the sessions that this coordinator opens
 * @param leaseMarginMs how long after the end of a lease the leader waits before it releases the session's slots
 * @param usesFence whether the cluster pushes to a remote
 */
public record ControlSettings(
        String nodeId,
        int initialBudget,
        int initialMaxGroupSize,
        Policy policy,
        long leaseMs,
        long leaseMarginMs,
        long suspicionTimeoutMs,
        PendingLimits pendingLimits,
        boolean usesFence) {
    /** Creates settings without a remote, groups, and limits on the pending changes. */
    public ControlSettings(
            String nodeId,
            int initialBudget,
            Policy policy,
            long leaseMs,
            long leaseMarginMs,
            long suspicionTimeoutMs) {
        this(nodeId, initialBudget, 1, policy, leaseMs, leaseMarginMs, suspicionTimeoutMs, PendingLimits.NONE, false);
    }
}

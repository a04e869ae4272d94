package io.mergeq.coordinator.control;

import io.mergeq.planner.Policy;

/**
 * The parameters of a coordinator's decisions.
 *
 * @param initialBudget the budget of a new queue
 * @param leaseMarginMs how long after the end of a lease the leader waits before it releases the session's slots
 */
public record ControlSettings(
        String nodeId, int initialBudget, Policy policy, long leaseMs, long leaseMarginMs, long suspicionTimeoutMs) {}

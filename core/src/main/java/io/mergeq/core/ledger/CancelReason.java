package io.mergeq.core.ledger;

/** Why a build was asked to stop. */
public enum CancelReason {
    /** One of its assumptions turned out wrong. */
    REFUTED,
    /** Its head reached a final state. */
    HEAD_RESOLVED,
    /** The planner has a better use for its slot. */
    PREEMPTED,
    /** Its worker session is silent. */
    SESSION_SUSPECTED,
    /** The mainline changed under it, or its head was held. Its result does not count, even if it had finished. */
    INVALIDATED
}

package io.mergeq.core.model;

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
    /** The mainline changed under it, its head was held, or its failure has a known other cause. Its result does not count, even if it had finished. */
    INVALIDATED,
    /** It is the run of a job, and another job of its build failed or was lost. */
    OTHER_JOB_FAILED
}

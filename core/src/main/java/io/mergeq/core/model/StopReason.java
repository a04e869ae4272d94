package io.mergeq.core.model;

/** What stopped a run before its command had ended. */
public enum StopReason {
    /** Nothing did, or a cancel request. */
    NONE,
    /** The command exceeded its timeout. */
    TIMEOUT,
    /** The worker shut down. */
    WORKER_SHUTDOWN,
    /** The worker's lease lapsed. */
    SESSION_END
}

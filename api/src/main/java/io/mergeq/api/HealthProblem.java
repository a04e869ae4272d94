package io.mergeq.api;

/**
 * A fault outside the queue's state that stops or slows the queue until an operator repairs it.
 *
 * @param message a clause that names the fault and its cause
 * @param sinceMs when a coordinator first detected it
 */
public record HealthProblem(Kind kind, String message, long sinceMs) {
    /** What has failed. A cluster has at most one problem of each kind. */
    public enum Kind {
        CI_UNAVAILABLE,
        WORKER_TOKEN_REVOKED,
        CODE_HOST_UNAVAILABLE,
        TARGET_GRAPH_INVALID,
        CREDENTIALS_FILE_INVALID,
        JOB_WITHOUT_WORKER
    }
}

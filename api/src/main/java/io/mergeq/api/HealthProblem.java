package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * A fault outside the queue's state that stops or slows the queue until an operator repairs it.
 *
 * @param message a clause that names the fault and its cause
 * @param sinceMs when a coordinator first detected it
 * @param queue absent if the problem concerns every queue
 */
public record HealthProblem(
        Kind kind, String message, long sinceMs, @Nullable String queue) {
    /** What has failed. The cluster and each queue have at most one problem of each kind. */
    public enum Kind {
        CI_UNAVAILABLE,
        WORKER_TOKEN_REVOKED,
        CODE_HOST_UNAVAILABLE,
        PULL_REQUEST_STUCK,
        TARGET_GRAPH_INVALID,
        CREDENTIALS_FILE_INVALID,
        JOB_WITHOUT_WORKER,
        REMOTE_ROLLED_BACK,
        COMMIT_MISSING,
        WORKER_CANNOT_FETCH,
        WORKER_DISK_FULL,
        CI_RUN_STUCK,
        NOTIFICATIONS_FAILING,
        QUEUE_STALLED,
        REQUESTS_LOST;

        /** Returns whether a client of release 0.6, which fails on any other kind, can read this one. New kinds go last. */
        public boolean isKnownToRelease06() {
            return compareTo(NOTIFICATIONS_FAILING) <= 0;
        }
    }
}

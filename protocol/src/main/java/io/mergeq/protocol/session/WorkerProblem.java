package io.mergeq.protocol.session;

/**
 * A fault outside the changes for which a worker delays builds or gives them up.
 *
 * @param message a clause that names the cause, and whose subject is the worker
 */
public record WorkerProblem(Kind kind, String message) {
    /** What has failed. */
    public enum Kind {
        CANNOT_FETCH,
        DISK_FULL
    }
}

package io.mergeq.api;

/** The machine-readable cause of a failed request. */
public enum ErrorCode {
    INVALID_REQUEST(400, 2),
    UNAUTHENTICATED(401, 2),
    PERMISSION_DENIED(403, 1),
    NOT_FOUND(404, 1),
    METHOD_NOT_ALLOWED(405, 2),
    /** The id was already submitted with different content. */
    CONFLICTING_CONTENT(409, 2),
    /** The change has already landed or failed. */
    CHANGE_FINAL(409, 1),
    /** The change is being pushed to the mainline. */
    CHANGE_LANDING(409, 1),
    /** The change has not landed, is already reverted, or has no exact revert. */
    REVERT_REFUSED(409, 1),
    /** Another control request has set the same setting since {@code control_version}. */
    STALE_CONTROL(409, 1),
    /** The coordinators cannot change as requested. */
    MEMBERSHIP_REFUSED(409, 1),
    /** The events after the cursor are no longer retained. */
    CURSOR_EXPIRED(410, 1),
    REQUEST_TOO_LARGE(413, 2),
    QUEUE_FULL(429, 3),
    OVERLOADED(429, 3),
    INTERNAL(500, 3),
    /** The coordinator is still working on the request. Repeating it there returns the result. */
    IN_PROGRESS(503, 3),
    /** No quorum was reached in time. A write may or may not have taken effect. */
    UNAVAILABLE(503, 3);

    private final int httpStatus;
    private final int exitStatus;

    ErrorCode(int httpStatus, int exitStatus) {
        this.httpStatus = httpStatus;
        this.exitStatus = exitStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns the exit status of a command that ends with this error. */
    public int getExitStatus() {
        return exitStatus;
    }

    /** Returns whether the same request may succeed later or on another coordinator. */
    public boolean isRetryable() {
        return this == QUEUE_FULL || this == OVERLOADED || this == UNAVAILABLE;
    }
}

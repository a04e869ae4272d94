package io.mergeq.coordinator;

import java.util.Objects;

/** A request that the cluster could not serve now. A retry, on any coordinator, may succeed. */
public final class ServiceUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** Why the request failed. */
    public enum Reason {
        /** No leader or quorum answered in time. A command may or may not take effect. */
        UNAVAILABLE,
        /** Too many requests are in progress. The request had no effect. */
        OVERLOADED
    }

    private final Reason reason;

    public ServiceUnavailableException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    /** Converts a failure of the log or of a peer call. */
    public static ServiceUnavailableException fromCause(Throwable cause) {
        return cause instanceof ServiceUnavailableException converted
                ? converted
                : new ServiceUnavailableException(
                        Reason.UNAVAILABLE, Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }

    public Reason getReason() {
        return reason;
    }
}

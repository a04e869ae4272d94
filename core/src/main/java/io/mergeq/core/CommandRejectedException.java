package io.mergeq.core;

/** Aborts a command during validation, before it has mutated any state. */
final class CommandRejectedException extends Exception {
    private static final long serialVersionUID = 1L;

    private final Rejection.Reason reason;

    CommandRejectedException(Rejection.Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    Rejection toRejection() {
        return new Rejection(reason, String.valueOf(getMessage()));
    }
}

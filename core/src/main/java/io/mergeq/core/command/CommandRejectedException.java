package io.mergeq.core.command;

import io.mergeq.core.Internal;

/** Aborts a command during validation, before it has mutated any state. */
@Internal
public final class CommandRejectedException extends Exception {
    private static final long serialVersionUID = 1L;

    private final Rejection.Reason reason;

    public CommandRejectedException(Rejection.Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    public Rejection toRejection() {
        return new Rejection(reason, String.valueOf(getMessage()));
    }
}

package io.mergeq.core.command;

import io.mergeq.core.model.Internal;
import java.util.function.Supplier;

/** Aborts a command during validation, before it has mutated any state. */
@Internal
public final class CommandRejectedException extends Exception {
    private static final long serialVersionUID = 1L;

    private final Rejection.Reason reason;

    public CommandRejectedException(Rejection.Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    /** Rejects the command with {@code reason} unless {@code condition} holds. */
    public static void requireCondition(boolean condition, Rejection.Reason reason, Supplier<String> message)
            throws CommandRejectedException {
        if (!condition) {
            throw new CommandRejectedException(reason, message.get());
        }
    }

    public Rejection toRejection() {
        return new Rejection(reason, String.valueOf(getMessage()));
    }
}

package io.mergeq.cli;

import org.jspecify.annotations.Nullable;

/** Ends a command with a message on standard error and one of the {@link ExitStatus} values. */
public final class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int exitStatus;

    public CommandException(int exitStatus, @Nullable String message) {
        this(exitStatus, message, null);
    }

    public CommandException(int exitStatus, @Nullable String message, @Nullable Throwable cause) {
        super(message, cause);
        this.exitStatus = exitStatus;
    }

    public int getExitStatus() {
        return exitStatus;
    }
}

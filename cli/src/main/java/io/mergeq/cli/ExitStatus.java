package io.mergeq.cli;

/** The exit statuses of every command. */
public final class ExitStatus {
    public static final int SUCCESS = 0;

    /** The command ran and the answer is negative: a change did not land, or a check found a violation. */
    public static final int NEGATIVE_RESULT = 1;

    /** A flag, file or request is invalid. */
    public static final int USAGE_ERROR = 2;

    /** The cluster did not answer, or the command failed for another reason that is not its input. */
    public static final int UNAVAILABLE = 3;

    private ExitStatus() {}
}

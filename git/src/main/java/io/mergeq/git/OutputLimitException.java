package io.mergeq.git;

/** A git command printed more than the limit of {@link Git#withOutputLimit}. */
public final class OutputLimitException extends GitException {
    private static final long serialVersionUID = 1L;

    OutputLimitException(String subcommand, int maxOutputBytes) {
        super("git " + subcommand + " printed more than " + maxOutputBytes + " bytes");
    }
}

package io.mergeq.git;

/** A git command was ended, because it exceeded its timeout or its remote stopped answering. */
public final class GitTimeoutException extends GitException {
    private static final long serialVersionUID = 1L;

    public GitTimeoutException(String message) {
        super(message);
    }
}

package io.mergeq.git;

import java.io.IOException;

/** A git command could not start, timed out or failed. The message holds no credentials. */
public sealed class GitException extends IOException
        permits GitTimeoutException, MissingCommitException, OutputLimitException {
    private static final long serialVersionUID = 1L;

    public GitException(String message) {
        super(Git.redactCredentials(message));
    }

    /** Restores the interrupt status of the current thread. */
    public static GitException forInterrupt() {
        Thread.currentThread().interrupt();
        return new GitException("git was interrupted");
    }
}

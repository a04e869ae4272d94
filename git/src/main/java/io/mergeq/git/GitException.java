package io.mergeq.git;

import java.io.IOException;

/** A git command could not start, timed out or failed. The message holds no credentials. */
public final class GitException extends IOException {
    private static final long serialVersionUID = 1L;

    public GitException(String message) {
        super(Git.redactCredentials(message));
    }
}

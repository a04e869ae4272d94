package io.mergeq.git;

/** A commit that a change needs is missing. Another coordinator, an operator or the author may push it again. */
public final class MissingCommitException extends GitException {
    private static final long serialVersionUID = 1L;

    public MissingCommitException(String message) {
        super(message);
    }
}

package io.mergeq.git;

/** Neither the mirror nor the remote has a submitted commit. Another coordinator or the author may push it again. */
public final class MissingCommitException extends GitException {
    private static final long serialVersionUID = 1L;

    public MissingCommitException(String message) {
        super(message);
    }
}

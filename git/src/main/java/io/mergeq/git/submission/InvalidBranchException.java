package io.mergeq.git.submission;

/** A branch cannot become a change, and a retry would not help. The message continues the word "ref". */
public final class InvalidBranchException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    InvalidBranchException(String branch, String problem) {
        super("'" + branch + "' " + problem);
    }
}

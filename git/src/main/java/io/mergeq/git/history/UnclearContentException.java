package io.mergeq.git.history;

/** The history does not determine a branch's own diff. The message continues the branch's name, and ends with the remedy. */
public final class UnclearContentException extends RuntimeException {
    static final String REMEDY = "; rebase the commits that should land onto the mainline, and submit it again";

    private static final long serialVersionUID = 1L;

    UnclearContentException(String problem) {
        super(problem + REMEDY);
    }
}

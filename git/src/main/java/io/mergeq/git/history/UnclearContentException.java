package io.mergeq.git.history;

/** The history does not determine a branch's own diff. The message continues the branch's name, and ends with the remedy. */
public final class UnclearContentException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    /** {@code command} repairs the branch. */
    public UnclearContentException(String problem, String command) {
        super(problem + "; fetch the mainline, run `" + command + "` on the branch, push it and submit it again");
    }

    /** The author decides between {@code firstCommand} and {@code secondCommand}. Each purpose completes the word "to". */
    UnclearContentException(
            String problem, String firstPurpose, String firstCommand, String secondPurpose, String secondCommand) {
        super(problem + "; fetch the mainline, run one of two commands on the branch, push it and submit it again: to "
                + firstPurpose + ", `" + firstCommand + "`; to " + secondPurpose + ", `" + secondCommand + "`");
    }
}

package io.mergeq.git;

import java.util.List;

/** Writes commit objects whose ids depend on the arguments alone. */
public final class CommitWriter {
    private static final String QUEUE_IDENTITY = "mergeq <mergeq@localhost> ";

    private final Git git;

    public CommitWriter(Git git) {
        this.git = git;
    }

    /** Writes a commit whose author is the queue, at time 0. */
    public String writeInternalCommit(String tree, List<String> parents, String message) throws GitException {
        return writeCommit(tree, parents, formatQueueIdentity(0), 0, message);
    }

    /** Writes a commit. {@code author} has git's raw form: name, address, time and time zone. */
    String writeCommit(String tree, List<String> parents, String author, long commitTimeS, String message)
            throws GitException {
        StringBuilder text = new StringBuilder("tree " + tree + "\n");
        parents.forEach(parent -> text.append("parent ").append(parent).append('\n'));
        text.append("author ").append(author).append("\ncommitter ").append(formatQueueIdentity(commitTimeS));
        text.append("\n\n").append(message);
        return git.runWithInput(text.toString(), "hash-object", "-t", "commit", "-w", "--stdin")
                .getFirstLine();
    }

    private static String formatQueueIdentity(long timeS) {
        return QUEUE_IDENTITY + timeS + " +0000";
    }
}

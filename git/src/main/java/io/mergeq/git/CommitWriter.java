package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;

/**
 * Writes commit objects whose ids depend on the arguments alone. It writes loose objects itself, because starting
 * {@code git hash-object} costs as much as a merge.
 */
public final class CommitWriter {
    private static final String QUEUE_IDENTITY = "mergeq <mergeq@localhost> ";

    private final ObjectFiles objects;

    public CommitWriter(Mirror mirror) {
        this.objects = mirror.getObjectFiles();
    }

    /** Writes a commit whose author is the queue. */
    public String writeInternalCommit(String tree, List<String> parents, long timeS, String message)
            throws GitException {
        return writeCommit(tree, parents, formatQueueIdentity(timeS), timeS, message);
    }

    /** Writes a commit. {@code author} has git's raw form: name, address, time and time zone. */
    public String writeCommit(String tree, List<String> parents, String author, long commitTimeS, String message)
            throws GitException {
        StringBuilder text = new StringBuilder("tree " + tree + "\n");
        parents.forEach(parent -> text.append("parent ").append(parent).append('\n'));
        text.append("author ").append(author).append("\ncommitter ").append(formatQueueIdentity(commitTimeS));
        text.append("\n\n").append(message);
        try {
            return objects.writeLooseObject(
                    ("commit " + text.toString().getBytes(UTF_8).length + "\0" + text).getBytes(UTF_8));
        } catch (IOException e) {
            throw new GitException("cannot write a commit to " + objects.directory() + ": " + e);
        }
    }

    private static String formatQueueIdentity(long timeS) {
        return QUEUE_IDENTITY + timeS + " +0000";
    }
}

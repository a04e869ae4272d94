package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Writes commit objects. The id of an unsigned one depends on the arguments alone. It writes loose objects itself,
 * because starting {@code git hash-object} costs as much as a merge.
 */
public final class CommitWriter {
    private static final Duration SIGNING_TIMEOUT = Duration.ofSeconds(30);

    private final ObjectFiles objects;
    private final CommitOptions options;

    public CommitWriter(Mirror mirror) {
        this(mirror, CommitOptions.DEFAULT);
    }

    public CommitWriter(Mirror mirror, CommitOptions options) {
        this.objects = mirror.getObjectFiles();
        this.options = options;
    }

    /** Writes a commit whose author is the queue. */
    public String writeInternalCommit(String tree, List<String> parents, long timeS, String message)
            throws GitException {
        return writeCommit(tree, parents, formatCommitter(timeS), timeS, message);
    }

    /** Writes a commit. {@code author} has git's raw form: name, address, time and time zone. */
    public String writeCommit(String tree, List<String> parents, String author, long commitTimeS, String message)
            throws GitException {
        StringBuilder header = new StringBuilder("tree " + tree + "\n");
        parents.forEach(parent -> header.append("parent ").append(parent).append('\n'));
        header.append("author ").append(author).append("\ncommitter ").append(formatCommitter(commitTimeS));
        if (options.signingKey() != null) {
            String signature = signText(header + "\n\n" + message, options.signingKey());
            header.append("\ngpgsig ").append(signature.strip().replace("\n", "\n "));
        }
        return writeObject("commit", header + "\n\n" + message);
    }

    public String writeEmptyTree() throws GitException {
        return writeObject("tree", "");
    }

    private String writeObject(String type, String text) throws GitException {
        try {
            return objects.writeLooseObject((type + " " + text.getBytes(UTF_8).length + "\0" + text).getBytes(UTF_8));
        } catch (IOException e) {
            throw new GitException("cannot write a " + type + " to " + objects.directory() + ": " + e);
        }
    }

    /** Creates the signature that gitformat-signature(5) describes for {@code gpg.format=ssh}. */
    private static String signText(String text, Path key) throws GitException {
        ProcessBuilder builder =
                new ProcessBuilder("ssh-keygen", "-q", "-Y", "sign", "-n", "git", "-f", key.toString());
        builder.environment().putAll(Map.of("SSH_ASKPASS", "false", "SSH_ASKPASS_REQUIRE", "force"));
        return GitProcess.runProcess(
                        builder, "commit signing with ssh-keygen", text, SIGNING_TIMEOUT, Integer.MAX_VALUE, null)
                .requireSuccess()
                .output();
    }

    private String formatCommitter(long timeS) {
        return options.committer() + " " + timeS + " +0000";
    }
}

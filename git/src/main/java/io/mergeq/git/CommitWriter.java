package io.mergeq.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.DeflaterOutputStream;

/**
 * Writes commit objects whose ids depend on the arguments alone. It writes loose objects itself, because starting
 * {@code git hash-object} costs as much as a merge.
 */
public final class CommitWriter {
    private static final String QUEUE_IDENTITY = "mergeq <mergeq@localhost> ";

    private final Path objectDirectory;

    public CommitWriter(Mirror mirror) {
        this.objectDirectory = mirror.getDirectory().resolve("objects");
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
        try {
            return writeLooseObject(("commit " + text.toString().getBytes(UTF_8).length + "\0" + text).getBytes(UTF_8));
        } catch (IOException | NoSuchAlgorithmException e) {
            throw new GitException("cannot write a commit to " + objectDirectory + ": " + e);
        }
    }

    private String writeLooseObject(byte[] object) throws IOException, NoSuchAlgorithmException {
        String id = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-1").digest(object));
        Path temporaryFile = Files.createTempFile(objectDirectory, "tmp_obj_", "");
        try (OutputStream stream = new DeflaterOutputStream(Files.newOutputStream(temporaryFile))) {
            stream.write(object);
        }
        Path directory = Files.createDirectories(objectDirectory.resolve(id.substring(0, 2)));
        Files.move(temporaryFile, directory.resolve(id.substring(2)), StandardCopyOption.ATOMIC_MOVE);
        return id;
    }

    private static String formatQueueIdentity(long timeS) {
        return QUEUE_IDENTITY + timeS + " +0000";
    }
}

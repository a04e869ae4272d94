package io.mergeq.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.util.Utils;
import com.google.common.io.Closer;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The small files of a Raft directory. */
final class RaftFiles {
    static final String LOG_DIRECTORY = "log";
    static final String VOTE_DIRECTORY = "vote";
    static final String SNAPSHOTS_DIRECTORY = "snapshots";
    static final String LOG_END_FILE = "log-end";
    static final String VOTE_FILE = VOTE_DIRECTORY + "/raft_meta";

    private RaftFiles() {}

    static void requireFreeSpace(Path directory, long minFreeBytes) throws IOException {
        // Unlike a FileStore, this does not parse the table of mounts.
        long freeBytes = directory.toFile().getUsableSpace();
        if (freeBytes < minFreeBytes) {
            throw new IOException("the disk of " + directory + " is full: " + freeBytes
                    + " bytes are free, and the node needs " + minFreeBytes);
        }
    }

    /** Throws unless {@code fileCount} more files can exist and be open at once. */
    static void requireFreeFiles(Path directory, int fileCount) throws IOException {
        try (Closer files = Closer.create()) {
            for (int index = 0; index < fileCount; index++) {
                files.register(Files.newByteChannel(
                        directory.resolve("probe-" + index),
                        StandardOpenOption.CREATE,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE));
            }
        } catch (IOException e) {
            throw new IOException("cannot create " + fileCount + " files in " + directory + ": " + e.getMessage(), e);
        }
    }

    /** Replaces {@code file} atomically and durably. */
    static void replaceFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), content);
        Utils.fsync(temporaryFile.toFile());
        Utils.atomicMoveFile(temporaryFile.toFile(), file.toAbsolutePath().toFile(), true);
    }

    /**
     * Reads a SOFAJRaft metadata file: a type name and a message, each after its length. The library's own reader would
     * allocate whatever a damaged length says.
     */
    static <T> T readMessage(Path file, Parser<T> parser) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
        try {
            int nameLength = content.getInt();
            String typeName = new String(content.array(), content.position(), nameLength, UTF_8);
            int messageLength =
                    content.position(content.position() + nameLength).getInt();
            if (messageLength == content.remaining()) {
                T message = parser.parseFrom(content);
                if (typeName.equals("jraft." + message.getClass().getSimpleName())) {
                    return message;
                }
            }
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            throw new IOException(file + " is damaged: " + e, e);
        }
        throw new IOException(file + " is damaged: unexpected type name or length");
    }
}

package io.mergeq.replication.raft;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound of the end of the synced log. RocksDB cannot tell a damaged, truncated or deleted write-ahead file from a torn
 * last write, and opens without the entries; a log that ends before this position has lost synced ones.
 *
 * <p>Every write is synced, and follows the sync of the log, so the position covers every acknowledged entry.
 * The file also holds a lower bound of the commit index, which SOFAJRaft forgets at a restart. Thread-safe.
 */
final class LogEndFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(LogEndFile.class);
    private static final int FIELD_BYTES = 3 * Long.BYTES;

    private final Path file;
    private @Nullable RandomAccessFile output;
    private LogPosition position = LogPosition.EMPTY;
    private volatile long committedIndex;

    LogEndFile(Path directory) {
        file = directory.resolve(RaftFiles.LOG_END_FILE);
    }

    /** Returns the stored position, or {@link LogPosition#EMPTY} if the file is damaged, or absent as in releases up to 0.4. */
    LogPosition readPosition() throws IOException {
        if (Files.notExists(file)) {
            return LogPosition.EMPTY;
        }
        byte[] content = Files.readAllBytes(file);
        ByteBuffer fields = ByteBuffer.wrap(Arrays.copyOf(content, FIELD_BYTES));
        LogPosition stored = new LogPosition(fields.getLong(), fields.getLong());
        committedIndex = fields.getLong();
        if (Arrays.equals(content, encodePosition(stored))) {
            return stored;
        }
        committedIndex = 0;
        LOG.warn("Ignoring {}, which is damaged", file);
        return LogPosition.EMPTY;
    }

    /** Replaces the file with {@code initialPosition}, and opens it for writing. */
    synchronized void openFile(LogPosition initialPosition) throws IOException {
        committedIndex = Math.min(committedIndex, initialPosition.index());
        RaftFiles.replaceFile(file, encodePosition(initialPosition));
        // An interrupt would close a FileChannel.
        output = new RandomAccessFile(file.toFile(), "rwd");
        position = initialPosition;
    }

    synchronized void writePosition(LogPosition syncedPosition) throws IOException {
        RandomAccessFile openOutput = Objects.requireNonNull(output);
        openOutput.seek(0);
        openOutput.write(encodePosition(syncedPosition));
        position = syncedPosition;
    }

    long getCommittedIndex() {
        return committedIndex;
    }

    /** The next write stores {@code index}. Calls must not overlap. */
    void recordCommit(long index) {
        committedIndex = Math.max(committedIndex, index);
    }

    /** Writes and syncs the position even if it is unchanged, so that a call also tests the disk. It opens no file. */
    void syncPosition() throws IOException {
        synchronized (this) {
            writePosition(position);
        }
        if (Files.notExists(file)) {
            throw new NoSuchFileException(file.toString());
        }
    }

    @Override
    public synchronized void close() throws IOException {
        IOUtils.close(output);
    }

    private byte[] encodePosition(LogPosition end) {
        ByteBuffer content = ByteBuffer.allocate(FIELD_BYTES + Integer.BYTES)
                .putLong(end.term())
                .putLong(end.index())
                .putLong(committedIndex);
        return content.putInt(Hashing.crc32c()
                        .hashBytes(content.array(), 0, FIELD_BYTES)
                        .asInt())
                .array();
    }
}

package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.mergeq.protocol.logs.LogChunk;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the start and the end of a build's output in a {@link LogBuffer}, whose second part is a ring buffer. An I/O
 * error that the buffer cannot handle loses the log and does not disturb the build. Thread-safe.
 */
final class BoundedLog extends OutputStream {
    private static final int MAX_INCOMPLETE_CHARACTER_BYTES = 3;
    private static final int IN_MEMORY_PART_BYTES = 64 << 10;

    private final LogBuffer buffer;
    private final int headBytes;
    private final int tailBytes;
    private long writtenBytes;
    private boolean atLineStart = true;
    private @Nullable IOException writeError;

    BoundedLog(@Nullable Path path, int headBytes, int tailBytes) {
        this.buffer = new LogBuffer(path, headBytes + tailBytes);
        this.headBytes = headBytes;
        this.tailBytes = tailBytes;
    }

    /** Returns a short log for output that is not stored. */
    static BoundedLog createInMemory() {
        return new BoundedLog(null, IN_MEMORY_PART_BYTES, IN_MEMORY_PART_BYTES);
    }

    synchronized long getLength() {
        return writtenBytes;
    }

    /** Returns the retained output from {@code offset} on. */
    synchronized String readText(long offset) throws IOException {
        long omittedBytes = countOmittedBytes();
        long tailStart = Math.min(writtenBytes, headBytes + omittedBytes);
        long headEnd = tailStart - omittedBytes;
        return new String(
                Bytes.concat(
                        readRange(Math.min(offset, headEnd), headEnd),
                        readRange(Math.max(offset, tailStart), writtenBytes)),
                UTF_8);
    }

    /** Appends a line of the worker's own. */
    synchronized void writeNote(String text) {
        byte[] line = ((atLineStart ? "" : "\n") + "mergeq: " + text + "\n").getBytes(UTF_8);
        write(line, 0, line.length);
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        try {
            for (int copied = 0; copied < length; ) {
                int count = countContiguousBytes(writtenBytes, length - copied);
                buffer.writeBytes(getPosition(writtenBytes), bytes, offset + copied, count);
                copied += count;
                writtenBytes += count;
                atLineStart = bytes[offset + copied - 1] == '\n';
            }
        } catch (IOException e) {
            writeError = e;
        }
    }

    /** Returns the output, with a line in place of the omitted bytes. */
    synchronized byte[] readContent() throws IOException {
        long omittedBytes = countOmittedBytes();
        return omittedBytes == 0
                ? readRange(0, writtenBytes)
                : Bytes.concat(
                        readRange(0, headBytes),
                        LogChunk.formatOmissionNote(omittedBytes).toByteArray(),
                        readRange(headBytes + omittedBytes, writtenBytes));
    }

    /** Returns the output from {@code offset} on. It reads no earlier bytes, unless some after {@code offset} are omitted. */
    synchronized LogChunk readChunk(long offset) throws IOException {
        long start = Math.max(0, Math.min(offset, writtenBytes - MAX_INCOMPLETE_CHARACTER_BYTES));
        return countOmittedBytes() > 0 && start < writtenBytes - tailBytes
                ? LogChunk.fromLog(readContent(), offset, false)
                : LogChunk.fromLog(readRange(start, writtenBytes), offset - start, false)
                        .shiftOffset(start);
    }

    @Override
    public synchronized void close() throws IOException {
        buffer.close();
    }

    private byte[] readRange(long start, long end) throws IOException {
        if (writeError != null) {
            throw writeError;
        }
        byte[] bytes = new byte[(int) (end - start)];
        for (int copied = 0; copied < bytes.length; ) {
            int count = countContiguousBytes(start + copied, bytes.length - copied);
            buffer.readBytes(getPosition(start + copied), bytes, copied, count);
            copied += count;
        }
        return bytes;
    }

    private long countOmittedBytes() {
        return Math.max(0, writtenBytes - headBytes - tailBytes);
    }

    private int getPosition(long offset) {
        return (int) (offset < headBytes ? offset : headBytes + (offset - headBytes) % tailBytes);
    }

    /** Returns how many of {@code length} bytes from {@code offset} in the output precede the end of the buffer. */
    private int countContiguousBytes(long offset, int length) {
        return Math.min(length, headBytes + tailBytes - getPosition(offset));
    }
}

package io.mergeq.worker.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.mergeq.protocol.logs.LogChunk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the start and the end of a build's output in a file of bounded size, whose second part is a ring buffer. A write
 * error loses the log and does not disturb the build. Thread-safe.
 */
final class BoundedLog extends OutputStream {
    private final RandomAccessFile file;
    private final int headBytes;
    private final int tailBytes;
    private long writtenBytes;
    private boolean atLineStart = true;
    private @Nullable IOException writeError;

    BoundedLog(Path path, int headBytes, int tailBytes) throws IOException {
        this.file = new RandomAccessFile(path.toFile(), "rw");
        this.headBytes = headBytes;
        this.tailBytes = tailBytes;
        // The open descriptor keeps the content, and a killed worker leaves no file behind.
        Files.delete(path);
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
                int position = getWritePosition();
                int count = Math.min(length - copied, headBytes + tailBytes - position);
                file.seek(position);
                file.write(bytes, offset + copied, count);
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
        if (writeError != null) {
            throw writeError;
        }
        byte[] stored = new byte[(int) Math.min(writtenBytes, headBytes + tailBytes)];
        file.seek(0);
        file.readFully(stored);
        if (writtenBytes == stored.length) {
            return stored;
        }
        int oldestPosition = getWritePosition();
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        content.write(stored, 0, headBytes);
        content.writeBytes(
                LogChunk.formatOmissionNote(writtenBytes - stored.length).toByteArray());
        content.write(stored, oldestPosition, stored.length - oldestPosition);
        content.write(stored, headBytes, oldestPosition - headBytes);
        return content.toByteArray();
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }

    private int getWritePosition() {
        return (int) (writtenBytes < headBytes ? writtenBytes : headBytes + (writtenBytes - headBytes) % tailBytes);
    }
}

package io.mergeq.worker.command;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A fixed number of bytes in a temporary file, so that logs take no heap. They move to the heap if the disk is full. */
final class LogBuffer implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogBuffer.class);

    private final int capacity;
    private @Nullable RandomAccessFile file;
    private byte[] memory = new byte[0];

    /** Without a {@code path}, the bytes are on the heap from the start. */
    LogBuffer(@Nullable Path path, int capacity) {
        this.capacity = capacity;
        try {
            if (path != null) {
                file = new RandomAccessFile(path.toFile(), "rw");
                // The open descriptor keeps the content, and a killed worker leaves no file behind.
                Files.delete(path);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot create the log file {}: {}", path, e.toString());
        }
        if (file == null) {
            memory = new byte[capacity];
        }
    }

    void writeBytes(int position, byte[] bytes, int offset, int length) throws IOException {
        if (file != null) {
            try {
                file.seek(position);
                file.write(bytes, offset, length);
                return;
            } catch (IOException e) {
                LOGGER.warn("Keeping a build's log in memory: {}", e.toString());
                memory = new byte[capacity];
                readBytes(0, memory, 0, (int) file.length());
                close();
                file = null;
            }
        }
        System.arraycopy(bytes, offset, memory, position, length);
    }

    void readBytes(int position, byte[] bytes, int offset, int length) throws IOException {
        if (file == null) {
            System.arraycopy(memory, position, bytes, offset, length);
        } else {
            file.seek(position);
            file.readFully(bytes, offset, length);
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}

package io.mergeq.worker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Appends lines to a file. A full file becomes {@code NAME.1}, older ones move up, and the oldest is deleted. */
final class RotatingFile implements Closeable {
    private final Path file;
    private final long maxFileBytes;
    private final int rotatedFileCount;
    private @Nullable FileChannel channel;

    RotatingFile(Path file, long maxFileBytes, int rotatedFileCount) {
        this.file = file;
        this.maxFileBytes = maxFileBytes;
        this.rotatedFileCount = rotatedFileCount;
    }

    /** Hands {@code line} and a newline to the operating system, so that it survives the death of the process. */
    void appendLine(String line) throws IOException {
        try {
            if (channel == null) {
                channel = openFile();
            }
            if (channel.position() >= maxFileBytes) {
                close();
                rotateFiles();
                channel = openFile();
            }
            Channels.newOutputStream(channel).write((line + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        FileChannel openChannel = channel;
        channel = null;
        if (openChannel != null) {
            openChannel.close();
        }
    }

    /** Opens the file for appending, after removing an incomplete last line. */
    private FileChannel openFile() throws IOException {
        try (FileChannel existing =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            long size = existing.size();
            while (size > 0 && existing.read(lastByte.clear(), size - 1) == 1 && lastByte.get(0) != '\n') {
                size--;
            }
            existing.truncate(size);
        }
        return FileChannel.open(file, StandardOpenOption.APPEND);
    }

    private void rotateFiles() throws IOException {
        for (int index = rotatedFileCount; index > 0; index--) {
            Path source = getRotatedPath(index - 1);
            if (Files.exists(source)) {
                Files.move(source, getRotatedPath(index), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private Path getRotatedPath(int index) {
        return index == 0 ? file : file.resolveSibling(file.getFileName() + "." + index);
    }
}

package io.mergeq.config;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes files and directory entries durable. */
public final class FileSync {
    private FileSync() {}

    /** Flushes the file or directory {@code path} to the disk. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}

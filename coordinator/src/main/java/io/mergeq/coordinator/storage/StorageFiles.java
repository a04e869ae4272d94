package io.mergeq.coordinator.storage;

import io.mergeq.config.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations of the store. */
final class StorageFiles {
    private StorageFiles() {}

    /** Returns whether {@code file} is a RocksDB table file, which is immutable and has a checksum for each block. */
    static boolean isTableFile(Path file) {
        return file.toString().endsWith(".sst");
    }

    static void writeSyncedFile(Path file, byte[] content) throws IOException {
        Files.write(file, content, StandardOpenOption.CREATE_NEW);
        FileSync.syncPath(file);
    }

    /** Creates {@code directory}, and excludes other processes from it until the returned channel is closed. */
    static FileChannel lockDirectory(Path directory) throws IOException {
        Files.createDirectories(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new StorageException(directory + " is in use by another process");
        }
        return channel;
    }

    static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }

    /** Deletes {@code directory}, which has no subdirectories, if it exists. */
    static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            for (Path file : listFiles(directory)) {
                Files.delete(file);
            }
            Files.delete(directory);
        }
    }
}

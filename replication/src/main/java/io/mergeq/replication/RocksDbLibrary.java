package io.mergeq.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library from a fixed path. The default is a temporary file that every SIGKILL leaks. */
public final class RocksDbLibrary {
    private RocksDbLibrary() {}

    /** Extracts the library into {@code directory} once per process. Must precede any other use of RocksDB. */
    public static void loadLibrary(Path directory) throws IOException {
        Files.createDirectories(directory);
        NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
        RocksDB.loadLibrary();
    }
}

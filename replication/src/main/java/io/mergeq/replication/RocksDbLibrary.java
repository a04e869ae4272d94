package io.mergeq.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/** Loads RocksDB's native library from a fixed path. The default is a temporary file that every SIGKILL leaks. */
public final class RocksDbLibrary {
    private RocksDbLibrary() {}

    /** Extracts the library into {@code directory} once per process. Must precede any other use of RocksDB. */
    public static void loadLibrary(Path directory) throws IOException {
        Files.createDirectories(directory);
        String fileName = Environment.getJniLibraryFileName("rocksdb");
        if (RocksDB.class.getResource("/" + fileName) == null) {
            throw new IOException("this installation lacks " + fileName
                    + "; for this platform, build the archive with -Darchive.omittedLibraries=none");
        }
        NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
        RocksDB.loadLibrary();
    }
}

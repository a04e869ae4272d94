package io.mergeq.coordinator.backup;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.config.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A directory that starts empty, whatever a crash left in it, and is deleted when it is closed. */
record ScratchDirectory(Path path) implements Closeable {
    /** Creates the directory inside {@code history}, the one part of {@code dataDirectory} that every start discards. */
    static ScratchDirectory create(Path dataDirectory, String name) throws IOException {
        Path path = dataDirectory.resolve("history").resolve(name + ".tmp");
        ScratchDirectory directory = new ScratchDirectory(path);
        directory.close();
        PrivateFiles.createDirectories(path);
        return directory;
    }

    @Override
    public void close() throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}

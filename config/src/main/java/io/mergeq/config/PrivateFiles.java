package io.mergeq.config;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
    private PrivateFiles() {}

    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
    }

    /**
     * Replaces {@code path}, or the target of that symbolic link, atomically and durably, creating its directory if necessary. An
     * existing file keeps its owner if this process may set it, so that a node can still read what root has edited.
     */
    public static void replaceFile(Path path, String content) throws IOException {
        Path file = Files.exists(path) ? path.toRealPath() : path;
        Path directory = file.toAbsolutePath().resolveSibling("");
        createDirectories(directory);
        Path temporaryFile = Files.createTempFile(
                directory,
                ".",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try {
            Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            copyOwner(file, temporaryFile);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        FileSync.syncPath(directory);
    }

    private static void copyOwner(Path source, Path target) throws IOException {
        try {
            Files.setOwner(target, Files.getOwner(source));
        } catch (FileSystemException e) {
            // The source does not exist, or only root may change an owner.
        }
    }
}

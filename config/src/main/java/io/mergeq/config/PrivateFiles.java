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
        writeFile(path, content, false);
    }

    /** Like {@link #replaceFile}, but an existing file also keeps its group and its mode. */
    public static void editFile(Path path, String content) throws IOException {
        writeFile(path, content, true);
    }

    private static void writeFile(Path path, String content, boolean keepsAccess) throws IOException {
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
            copyAttributes(file, temporaryFile, keepsAccess);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        FileSync.syncPath(directory);
    }

    private static void copyAttributes(Path source, Path target, boolean keepsAccess) throws IOException {
        try {
            if (keepsAccess) {
                Files.setAttribute(target, "posix:group", Files.getAttribute(source, "posix:group"));
                Files.setPosixFilePermissions(target, Files.getPosixFilePermissions(source));
            }
            Files.setOwner(target, Files.getOwner(source));
        } catch (FileSystemException e) {
            // The source does not exist, or this process may not give a file to its group or owner.
        }
    }
}

package io.mergeq.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;

/**
 * Moves the content of an overlay's upper directory into the directory below it, in time linear in the number of entries
 * that the command wrote. It reads the format of the kernel's overlayfs.rst, section "whiteouts and opaque directories",
 * and follows no symbolic link.
 */
final class LayerMerger {
    private static final String MODE = "unix:mode";
    private static final int TYPE_MASK = 0xF000;
    private static final int DIRECTORY_TYPE = 0x4000;

    /** The only character device that a command without capabilities can leave. */
    private static final int WHITEOUT_TYPE = 0x2000;

    private static final int OWNER_ACCESS = 0x1C0;

    private final Path trashDirectory;
    private int trashCount;

    /** Creates a merger that moves deleted entries into the empty {@code trashDirectory}. */
    LayerMerger(Path trashDirectory) {
        this.trashDirectory = trashDirectory;
    }

    void mergeDirectory(Path upper, Path lower) throws IOException {
        grantAccess(upper);
        grantAccess(lower);
        for (Path source : listEntries(upper)) {
            Path destination = lower.resolve(source.getFileName());
            int type = readMode(source) & TYPE_MASK;
            if (type == DIRECTORY_TYPE) {
                mergeSubdirectory(source, destination);
            } else {
                discardEntry(destination);
                if (type != WHITEOUT_TYPE) {
                    Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
                }
            }
        }
    }

    static List<Path> listEntries(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.toList();
        }
    }

    private void mergeSubdirectory(Path source, Path destination) throws IOException {
        int mode = readMode(source);
        FileTime modifiedAt = Files.getLastModifiedTime(source);
        grantAccess(source);
        if (Files.isDirectory(destination, NOFOLLOW_LINKS) && !isOpaque(source)) {
            mergeDirectory(source, destination);
        } else {
            discardEntry(destination);
            Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
        }
        Files.setLastModifiedTime(destination, modifiedAt);
        Files.setAttribute(destination, MODE, mode);
    }

    private void discardEntry(Path path) throws IOException {
        if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
            grantAccess(path);
            Files.move(path, trashDirectory.resolve(Integer.toString(trashCount++)), StandardCopyOption.ATOMIC_MOVE);
        } else {
            Files.deleteIfExists(path);
        }
    }

    private static boolean isOpaque(Path directory) throws IOException {
        return Files.readAttributes(directory, "user:*").get("overlay.opaque") instanceof byte[] value
                && value.length == 1
                && value[0] == 'y';
    }

    private static void grantAccess(Path directory) throws IOException {
        Files.setAttribute(directory, MODE, readMode(directory) | OWNER_ACCESS);
    }

    private static int readMode(Path path) throws IOException {
        return (Integer) Files.getAttribute(path, MODE, NOFOLLOW_LINKS);
    }
}

package io.mergeq.sandbox;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What one command writes to its home directory: the upper directory of an overlay file system.
 *
 * @param lowerDirectories what the command reads, topmost first. They are below the parent of {@code directory}
 */
public record CacheLayer(Path directory, List<Path> lowerDirectories) {
    static final String UPPER_DIRECTORY_NAME = "upper";
    static final String WORK_DIRECTORY_NAME = "work";

    /** The options name relative paths, because the data directory's name may contain their separators. */
    private static final String MOUNT_SCRIPT =
            "(cd \"$1\" && mount -n -t overlay -o \"$2\" overlay \"$3\") && shift 3 && exec \"$@\"";

    public CacheLayer {
        lowerDirectories = List.copyOf(lowerDirectories);
    }

    public Path getUpperDirectory() {
        return directory.resolve(UPPER_DIRECTORY_NAME);
    }

    /**
     * Returns the words that run a command with this layer at {@code mountPoint}, in a mount namespace of its own.
     * Bubblewrap mounts overlays only from version 0.11. Without {@code volatile}, the kernel would sync the whole file
     * system when the command ends.
     */
    List<String> createMountPrefix(Path mountPoint) {
        String options = "userxattr,volatile,upperdir=%s,workdir=%s,lowerdir=%s"
                .formatted(
                        UPPER_DIRECTORY_NAME,
                        WORK_DIRECTORY_NAME,
                        lowerDirectories.stream()
                                .map(lower -> directory.relativize(lower).toString())
                                .collect(Collectors.joining(":")));
        return List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "/bin/sh",
                "-c",
                MOUNT_SCRIPT,
                "sh",
                directory.toString(),
                options,
                mountPoint.toString());
    }
}

package io.mergeq.sandbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the files of a command, whose names the JVM's locale may not decode. None follows a symbolic link. */
public final class FileTrees {
    private static final String DELETE_SCRIPT =
            "rm -rf \"$@\" || { find \"$@\" -type d ! -perm -700 -exec chmod u+rwx {} ';'; rm -rf \"$@\"; }";

    /** {@code $2} has the mode of a new directory. A directory that denies access is repaired before find enters it. */
    private static final String RESET_SCRIPT = """
            find "$1" -name .git -prune -exec rm -rf {} + \
              -o -type d ! -perm -700 -exec chmod --reference="$2" {} ';' \
              -o -type d ! -perm "$(stat -c %a "$2")" -exec chmod --reference="$2" {} + \
              -o ! -type d -cnewer "$2" -exec rm -f {} +""";

    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private FileTrees() {}

    /** Returns the kernel's boot id, or an empty string outside Linux. Files that were not synced are intact until it changes. */
    public static String readBootId() throws IOException {
        return Files.exists(BOOT_ID_FILE) ? Files.readString(BOOT_ID_FILE) : "";
    }

    /** Deletes {@code paths} recursively, including read-only directories. */
    public static void deletePaths(Path... paths) throws IOException, InterruptedException {
        if (!runScript(DELETE_SCRIPT, paths)) {
            throw new IOException("cannot delete " + List.of(paths));
        }
    }

    /** Creates the empty directory {@code timestamp}, whose time {@link #tryUndoModifications} compares files with. */
    public static void recordTimestamp(Path timestamp) throws IOException {
        Files.deleteIfExists(timestamp);
        Files.createDirectory(timestamp);
    }

    /**
     * Undoes what git ignores in a working tree. It resets the mode of each directory, and deletes each {@code .git} and
     * each other file, such as a named pipe, whose content or metadata changed after {@code timestamp}.
     *
     * @return false if the tree has to be created again
     */
    public static boolean tryUndoModifications(Path root, Path timestamp) throws IOException, InterruptedException {
        return runScript(RESET_SCRIPT, root, timestamp);
    }

    private static boolean runScript(String script, Path... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, "sh"));
        Stream.of(arguments).map(Path::toString).forEach(command::add);
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        return process.waitFor() == 0;
    }
}

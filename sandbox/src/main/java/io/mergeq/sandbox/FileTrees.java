package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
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

    /** Fails if a modified directory has an access control list, which ls marks with a plus sign, and otherwise prints them all. */
    private static final String LIST_MODIFIED_SCRIPT = """
            ! find "$1" -type d -cnewer "$2" -exec ls -dnq {} + | grep -q '^.\\{10\\}+' &&
              find "$1" -type d -cnewer "$2" -print0""";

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

    /** Returns false if no directory below {@code root} got an access control list or a user attribute after {@code timestamp}. */
    public static boolean mayHaveExtendedAttributes(Path root, Path timestamp)
            throws IOException, InterruptedException {
        Process process = createBuilder(LIST_MODIFIED_SCRIPT, root, timestamp).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        try {
            for (String name : Splitter.on('\0').omitEmptyStrings().split(output)) {
                if (!Files.readAttributes(Path.of(name), "user:*").isEmpty()) {
                    return true;
                }
            }
        } catch (NoSuchFileException | InvalidPathException e) {
            // The JVM's locale cannot decode the directory's name.
            return true;
        }
        return process.waitFor() != 0;
    }

    private static boolean runScript(String script, Path... arguments) throws IOException, InterruptedException {
        return createBuilder(script, arguments)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start()
                        .waitFor()
                == 0;
    }

    private static ProcessBuilder createBuilder(String script, Path... arguments) {
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, "sh"));
        Stream.of(arguments).map(Path::toString).forEach(command::add);
        return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    }
}

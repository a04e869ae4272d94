package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Operations on the files of a command, whose names the JVM's locale may not decode. None follows a symbolic link. */
public final class FileTrees {
    private static final String DELETE_SCRIPT =
            "rm -rf \"$@\" || { find \"$@\" -type d ! -perm -700 -exec chmod u+rwx {} ';'; rm -rf \"$@\"; }";

    /**
     * Writes the directories that changed after {@code $3} to the file {@code $4}, and reads the metadata of their files only.
     * {@code $2} has the mode of a new directory. A directory that denies access is repaired before find enters it.
     */
    private static final String RESET_SCRIPT = """
            export LC_ALL=C
            find "$1" -name .git -prune -exec rm -rf {} + -o -type d \
              '(' ! -perm -700 -exec chmod --reference="$2" {} ';' \
              -o ! -perm "$(stat -c %a "$2")" -exec chmod --reference="$2" {} + -o -true ')' \
              -cnewer "$3" -print0 >"$4" &&
              xargs -0r sh -c 'find "$@" -maxdepth 1 ! -type d -cnewer "$0" -exec rm -f {} +' "$2" <"$4"
            """;

    /**
     * Selects the directories in the file {@code $2} that changed after {@code $1}. Fails if one has an access control list, which
     * ls marks with a plus sign, and otherwise prints them all. The status of xargs is 123 if some no longer exist.
     */
    private static final String LIST_MODIFIED_SCRIPT = """
            ! xargs -0r sh -c 'find "$@" -maxdepth 0 -cnewer "$0" -exec ls -dnq {} +' "$1" <"$2" | grep -q '^.\\{10\\}+' &&
              { xargs -0r sh -c 'find "$@" -maxdepth 0 -cnewer "$0" -print0' "$1" <"$2" || [ $? = 123 ]; }""";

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

    /** Creates the directory {@code copy} with the subdirectories of {@code source}, and a hard link for each other entry. */
    static void linkFiles(Path source, Path copy) throws IOException, InterruptedException {
        if (!runScript("cp -al \"$1\" \"$2\"", source, copy)) {
            throw new IOException("cannot copy " + source + " to " + copy);
        }
    }

    /** Creates the empty directory {@code timestamp}, whose time {@link #tryUndoModifications} compares files with. */
    public static void recordTimestamp(Path timestamp) throws IOException {
        long previousTimeS = Files.exists(timestamp) ? readTimeS(timestamp) : Long.MAX_VALUE;
        Files.deleteIfExists(timestamp);
        Files.createDirectory(timestamp);
        if (previousTimeS < readTimeS(timestamp)) {
            writeScanThreshold(timestamp, previousTimeS - 1);
        }
    }

    /**
     * Undoes what a forced checkout and {@code git clean} ignore in a working tree. It resets the mode of each directory, and
     * deletes each {@code .git} and each file, such as a named pipe, whose modification after {@code timestamp} git may miss.
     *
     * <p>Git rewrites a tracked file whose ctime differs from that in the index, but compares only whole seconds. It can
     * therefore miss only a file that it wrote in the second of {@code timestamp}. Writing a file changes the ctime of its
     * directory, as does creating an untracked one. So only directories that changed after the <em>scan threshold</em> are
     * searched for files, which is just before the latest timestamp of an earlier second.
     *
     * @return false if the tree has to be created again
     */
    public static boolean tryUndoModifications(Path root, Path timestamp) throws IOException, InterruptedException {
        if (Files.notExists(getScanThresholdFile(timestamp))) {
            writeScanThreshold(timestamp, 0);
        }
        return runScript(
                RESET_SCRIPT, root, timestamp, getScanThresholdFile(timestamp), getDirectoryListFile(timestamp));
    }

    /**
     * Returns false if no remaining directory got an access control list or a user attribute after {@code timestamp}. It must
     * follow a successful {@link #tryUndoModifications}, which lists the directories.
     */
    public static boolean mayHaveExtendedAttributes(Path timestamp) throws IOException, InterruptedException {
        Process process = createBuilder(LIST_MODIFIED_SCRIPT, timestamp, getDirectoryListFile(timestamp))
                .start();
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

    private static long readTimeS(Path path) throws IOException {
        return Files.getLastModifiedTime(path).to(TimeUnit.SECONDS);
    }

    /** The file is replaced atomically, because its time of creation would be too late a threshold. */
    private static void writeScanThreshold(Path timestamp, long timeS) throws IOException {
        Path newFile = Files.writeString(Path.of(getScanThresholdFile(timestamp) + ".new"), "");
        Files.setLastModifiedTime(newFile, FileTime.from(timeS, TimeUnit.SECONDS));
        Files.move(newFile, getScanThresholdFile(timestamp), StandardCopyOption.ATOMIC_MOVE);
    }

    private static Path getScanThresholdFile(Path timestamp) {
        return Path.of(timestamp + "-scan-threshold");
    }

    private static Path getDirectoryListFile(Path timestamp) {
        return Path.of(timestamp + "-directories");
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

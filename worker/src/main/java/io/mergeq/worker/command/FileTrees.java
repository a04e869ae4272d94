package io.mergeq.worker.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the files of a build, whose names the JVM's locale may not decode. None follows a symbolic link. */
final class FileTrees {
    private static final String DELETE_SCRIPT =
            "rm -rf \"$@\" || { find \"$@\" -type d ! -perm -700 -exec chmod u+rwx {} ';'; rm -rf \"$@\"; }";

    private FileTrees() {}

    /** Deletes {@code paths} recursively, including read-only directories. */
    static void deletePaths(Path... paths) throws IOException, InterruptedException {
        if (runScript(DELETE_SCRIPT, paths) != 0) {
            throw new IOException("cannot delete " + List.of(paths));
        }
    }

    /** Undoes what {@code git clean} ignores: restores the owner's access to each directory, and deletes each {@code .git}. */
    static void resetDirectories(Path root) throws IOException, InterruptedException {
        String script =
                "find \"$1\" -name .git -prune -exec rm -rf {} + -o -type d ! -perm -700 -exec chmod u+rwx {} ';'";
        if (runScript(script, root) != 0) {
            throw new IOException("cannot reset the directories of " + root);
        }
    }

    /** Returns the exit status. */
    private static int runScript(String script, Path... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("/bin/sh", "-c", script, "sh"));
        Stream.of(arguments).map(Path::toString).forEach(command::add);
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }
}

package io.mergeq.sandbox;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Finds the installations of the programs on a node's {@code PATH}. */
final class Toolchain {
    private static final List<String> LIBRARY_DIRECTORY_NAMES = List.of("lib", "libexec");

    private Toolchain() {}

    /**
     * Returns {@code JAVA_HOME}, each directory on {@code PATH}, and its parent if that has libraries, as an installation
     * of Maven, Node.js or pyenv has. It omits directories that also hold the personal files under {@code home}.
     */
    static List<Path> listDirectories(Map<String, String> variables, Path home) {
        List<Path> directories = new ArrayList<>(List.of(Path.of(variables.getOrDefault("JAVA_HOME", ""))));
        for (String entry : variables.getOrDefault("PATH", "").split(":", -1)) {
            Path directory = Path.of(entry).normalize();
            directories.add(directory);
            if (LIBRARY_DIRECTORY_NAMES.stream().anyMatch(name -> Files.isDirectory(directory.resolveSibling(name)))) {
                directories.add(directory.resolveSibling(""));
            }
        }
        Path personalDirectory = home.resolve(".local");
        directories.removeIf(directory -> !directory.isAbsolute() || personalDirectory.startsWith(directory));
        return directories;
    }
}

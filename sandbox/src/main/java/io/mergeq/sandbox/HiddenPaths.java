package io.mergeq.sandbox;

import com.google.common.collect.Iterables;
import io.mergeq.config.ConfigException;
import io.mergeq.config.DirectoryMarker;
import io.mergeq.config.SandboxConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The credentials and node data that a command must not see, although they may lie below a visible directory. */
final class HiddenPaths {
    /** The system directories that may hold credentials, and the number of levels to search in each. */
    private static final Map<String, Integer> PRIVATE_FILE_DEPTHS =
            Map.of("/etc", Integer.MAX_VALUE, "/usr/local/etc", Integer.MAX_VALUE, "/usr/local", 1, "/opt", 2);

    /** The number of levels to search for other nodes in a directory that the operator did not add. */
    private static final int INSTALLATION_SEARCH_DEPTH = 4;

    private final SandboxConfig config;
    private final Path dataDirectory;
    private final Path nodeHome;
    private final NodeFileFinder finder;

    /** Throws a {@link ConfigException} if {@code config} adds a data directory itself, which then cannot be hidden. */
    HiddenPaths(SandboxConfig config, Path dataDirectory, Path nodeHome, List<Path> toolchainDirectories) {
        this.config = config;
        this.dataDirectory = dataDirectory;
        this.nodeHome = nodeHome;
        Map<Path, Integer> depthsByRoot = new HashMap<>();
        toolchainDirectories.stream()
                .filter(directory -> !directory.startsWith("/usr") && directory.getNameCount() > 0)
                .filter(directory -> !directory.startsWith("/bin") && !directory.startsWith("/sbin"))
                .forEach(directory -> depthsByRoot.put(directory, INSTALLATION_SEARCH_DEPTH));
        PRIVATE_FILE_DEPTHS.keySet().forEach(name -> depthsByRoot.put(Path.of(name), INSTALLATION_SEARCH_DEPTH));
        for (Path path : Iterables.concat(config.readablePaths(), config.writablePaths())) {
            if (DirectoryMarker.NODE_DATA.isPresentIn(path) || DirectoryMarker.JOB_DATA.isPresentIn(path)) {
                throw new ConfigException(
                        "the sandbox's path " + path + " is a data directory, so submitted code could"
                                + " reach other builds' files; add another path, or choose a subdirectory of it with --data-dir");
            }
            depthsByRoot.put(path, Integer.MAX_VALUE);
        }
        this.finder = new NodeFileFinder(depthsByRoot);
    }

    void prefetchPaths() {
        try {
            finder.findPaths();
        } catch (IOException ignored) {
            // hidePaths repeats the search, and throws its error.
        }
    }

    /** Adds the hidden paths to {@code table}, which already has all visible ones. */
    void hidePaths(MountTable table) throws IOException {
        table.hidePath(dataDirectory);
        hideMarkedAncestors(table, dataDirectory);
        hideDirectory(table, nodeHome);
        if (config.configFile().isPresent()) {
            Path nodeDirectory = config.configFile().get().normalize().resolveSibling("");
            table.hidePath(config.configFile().get());
            hideDirectory(table, nodeDirectory);
            hideMarkedAncestors(table, nodeDirectory);
            table.hidePrivateFiles(nodeDirectory.resolve(".."), 1);
        }
        for (Path path : finder.findPaths()) {
            table.hidePath(path);
            // The directory of a configuration file also holds the node's keys.
            table.hidePrivateFiles(Files.isDirectory(path) ? path : path.resolveSibling(""), 1);
        }
        for (Map.Entry<String, Integer> entry : PRIVATE_FILE_DEPTHS.entrySet()) {
            table.hidePrivateFiles(Path.of(entry.getKey()), entry.getValue());
        }
    }

    private static void hideMarkedAncestors(MountTable table, Path path) throws IOException {
        for (Path ancestor = Files.exists(path) ? path.toRealPath() : path;
                ancestor != null;
                ancestor = ancestor.getParent()) {
            if (DirectoryMarker.isAnyPresentIn(ancestor)) {
                hideDirectory(table, ancestor);
            }
        }
    }

    /** If {@code directory} is itself a visible entry of {@code table}, only its private files are hidden. */
    private static void hideDirectory(MountTable table, Path directory) throws IOException {
        table.hidePath(directory);
        table.hidePrivateFiles(directory, 1);
    }
}

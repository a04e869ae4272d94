package io.mergeq.worker.command;

import com.google.common.io.MoreFiles;
import io.mergeq.sandbox.CacheLayer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The entries of a command's home directory that may hold test results which {@link TestResultCaches} does not turn off. */
final class UnknownCaches {
    /** A command creates this file in its home directory to state that it runs its tests in every check of the mainline. */
    static final String OPT_OUT_FILE_NAME = ".mergeq-checks-run-tests";

    /** These hold downloads, compiled files, or the results of a tool that {@link TestResultCaches} covers. */
    private static final Set<String> KNOWN_PATHS = Set.of(
            ".bazelrc",
            ".cache/bazel",
            ".cache/bazelisk",
            ".cache/ccache",
            ".cache/go-build",
            ".cache/node-gyp",
            ".cache/pip",
            ".cache/sccache",
            ".cache/uv",
            ".cache/yarn",
            ".cargo",
            ".ccache",
            ".config/go",
            ".gradle",
            ".m2",
            ".mavenrc",
            ".npm",
            ".rustup",
            "go");

    /** The directories that have one of {@link #KNOWN_PATHS}. */
    private static final Set<String> SHARED_DIRECTORIES = Set.of(".cache", ".config");

    private UnknownCaches() {}

    /** Returns the relative paths that earlier commands have left to the command of {@code layer}. */
    static SortedSet<Path> listPaths(CacheLayer layer) throws IOException {
        SortedSet<Path> paths = new TreeSet<>();
        if (Stream.concat(Stream.of(layer.getUpperDirectory()), layer.lowerDirectories().stream())
                .noneMatch(home -> Files.isRegularFile(home.resolve(OPT_OUT_FILE_NAME), LinkOption.NOFOLLOW_LINKS))) {
            for (Path home : layer.lowerDirectories()) {
                addPaths(home, home, paths);
            }
        }
        paths.removeIf(path -> path.getParent() != null && paths.contains(path.getParent()));
        return paths;
    }

    private static void addPaths(Path home, Path directory, Collection<Path> paths) throws IOException {
        for (Path entry : MoreFiles.listFiles(directory)) {
            Path path = home.relativize(entry);
            BasicFileAttributes attributes =
                    Files.readAttributes(entry, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            if (attributes.isDirectory() && SHARED_DIRECTORIES.contains(path.toString())) {
                addPaths(home, entry, paths);
            } else if (!attributes.isOther() && !KNOWN_PATHS.contains(path.toString())) {
                paths.add(path);
            }
        }
    }

    /** Hides {@link #listPaths} from the command of the new {@code layer}, with whiteouts of the overlay file system. */
    static void hidePaths(CacheLayer layer) throws IOException, InterruptedException {
        for (Path path : listPaths(layer)) {
            Path whiteout = layer.getUpperDirectory().resolve(path);
            Files.createDirectories(whiteout.getParent());
            Process process = new ProcessBuilder(List.of("mknod", whiteout.toString(), "c", "0", "0"))
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            if (process.waitFor() != 0) {
                throw new IOException("cannot create the whiteout " + whiteout);
            }
        }
    }
}

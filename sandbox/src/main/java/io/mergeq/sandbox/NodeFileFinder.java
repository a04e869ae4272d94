package io.mergeq.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.mergeq.config.DirectoryMarker;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Searches the directories that a sandbox shows for the directories and configuration files of any cluster, node or CI job.
 * It recognizes them by their content, because a node knows neither its peers' paths nor other clusters. Thread-safe.
 */
final class NodeFileFinder {
    private static final Set<Path> KERNEL_DIRECTORIES = Set.of(Path.of("/proc"), Path.of("/sys"), Path.of("/dev"));
    private static final Set<String> CONFIG_FILE_NAMES = Set.of("client.yaml", "coordinator.yaml", "worker.yaml");
    private static final Pattern CONFIG_FORMAT = Pattern.compile("mergeq-(client|coordinator|worker)/\\d");
    private static final int MAX_CONFIG_BYTES = 1 << 20;

    /** A result is reused for this multiple of its search's duration, which bounds the share of time that searches take. */
    private static final int REUSE_FACTOR = 10;

    private final Map<Path, Integer> depthsByRoot;
    private Set<Path> paths = Set.of();
    private long expiresAtNs = System.nanoTime();

    /** Creates a finder that searches each key of {@code depthsByRoot} down to the given number of levels. */
    NodeFileFinder(Map<Path, Integer> depthsByRoot) {
        this.depthsByRoot = Map.copyOf(depthsByRoot);
    }

    /** Returns the directories that have a {@link DirectoryMarker}, and the configuration files outside them. */
    synchronized Set<Path> findPaths() throws IOException {
        long startNs = System.nanoTime();
        if (startNs - expiresAtNs >= 0) {
            Set<Path> foundPaths = new HashSet<>();
            for (Map.Entry<Path, Integer> entry : depthsByRoot.entrySet()) {
                if (Files.isDirectory(entry.getKey())) {
                    searchTree(entry.getKey().toRealPath(), entry.getValue(), foundPaths);
                }
            }
            paths = Set.copyOf(foundPaths);
            long endNs = System.nanoTime();
            expiresAtNs = endNs + REUSE_FACTOR * (endNs - startNs);
        }
        return paths;
    }

    private static void searchTree(Path root, int maxDepth, Set<Path> foundPaths) throws IOException {
        Files.walkFileTree(root, Set.of(), maxDepth, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                boolean isMarked = DirectoryMarker.isAnyPresentIn(directory);
                if (isMarked) {
                    foundPaths.add(directory);
                }
                return (isMarked && !directory.equals(root)) || KERNEL_DIRECTORIES.contains(directory)
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (isConfigFile(file, attributes)) {
                    foundPaths.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            /** A command cannot read what the node cannot. */
            @Override
            public FileVisitResult visitFileFailed(Path path, IOException error) {
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path directory, IOException error) {
                return FileVisitResult.CONTINUE;
            }
        });
    }

    private static boolean isConfigFile(Path file, BasicFileAttributes attributes) {
        try {
            return CONFIG_FILE_NAMES.contains(String.valueOf(file.getFileName()))
                    && attributes.isRegularFile()
                    && attributes.size() <= MAX_CONFIG_BYTES
                    && CONFIG_FORMAT.matcher(Files.readString(file, ISO_8859_1)).find();
        } catch (IOException e) {
            return false;
        }
    }
}

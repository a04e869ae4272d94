package io.mergeq.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.mergeq.config.PrivateFiles;
import io.mergeq.sandbox.LayeredCache.OriginTest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Passes new entries of ccache from one slot's {@link LayeredCache} to the others', under the same conditions on their
 * origin, so that a worker compiles a file once. Unlike other files, these entries are independent of each other, so any
 * mixture of them is a valid cache. They are hard links, which no command can modify in a lower directory. Thread-safe.
 */
public final class CompilerCacheExchange {
    private static final List<String> CACHE_PATHS = List.of(".cache/ccache", ".ccache");
    private static final int EXPORTS_PER_SLOT = 4;

    private final Path directory;
    private final int maxExportCount;
    private final Deque<Export> exports = new ArrayDeque<>();
    private long nextNumber;

    /** The entries that one build added. {@code importers} are the base directories that have them. */
    private record Export(Path directory, List<String> origin, Set<Path> importers) {}

    /** Creates an empty exchange for the worker that owns {@code dataDirectory}. */
    public CompilerCacheExchange(Path dataDirectory, int slotCount) {
        this.directory = dataDirectory.toAbsolutePath().resolve("caches/v1/exchange");
        this.maxExportCount = EXPORTS_PER_SLOT * slotCount;
    }

    /** Offers the entries in {@code layer}, whose command has ended. */
    public synchronized void exportEntries(CacheLayer layer, List<String> origin)
            throws IOException, InterruptedException {
        Path upper = layer.getUpperDirectory();
        if (CACHE_PATHS.stream().noneMatch(path -> Files.exists(upper.resolve(path)))) {
            return;
        }
        if (nextNumber == 0) {
            FileTrees.deletePaths(directory);
        }
        Path destination = directory.resolve(Long.toString(nextNumber++));
        PrivateFiles.createDirectories(destination);
        exports.add(new Export(destination, origin, new HashSet<>()));
        if (exports.size() > maxExportCount) {
            FileTrees.deletePaths(exports.remove().directory());
        }
        linkEntries(upper, destination, Path.of(""));
    }

    /** Returns {@code layer}, whose command has not started, with the entries that it may read. */
    public synchronized CacheLayer importEntries(CacheLayer layer, OriginTest isLanded, OriginTest isReadable)
            throws IOException {
        List<Path> lowerDirectories = new ArrayList<>(layer.lowerDirectories());
        Path base = lowerDirectories.get(lowerDirectories.size() - 1);
        Path unlanded = layer.directory().resolve("imports");
        for (Export export : exports) {
            if (export.importers().contains(base) || Files.notExists(export.directory())) {
                continue;
            }
            if (isLanded.testOrigin(export.origin())) {
                export.importers().add(base);
                linkEntries(export.directory(), base, Path.of(""));
            } else if (isReadable.testOrigin(export.origin())) {
                linkEntries(export.directory(), Files.createDirectories(unlanded), Path.of(""));
            }
        }
        if (Files.exists(unlanded)) {
            lowerDirectories.add(unlanded);
        }
        return new CacheLayer(layer.directory(), lowerDirectories);
    }

    /** Links the regular files of the caches below {@code relativePath} that {@code destination} lacks. */
    private static void linkEntries(Path source, Path destination, Path relativePath) throws IOException {
        for (Path entry : LayerMerger.listEntries(source.resolve(relativePath))) {
            Path path = relativePath.resolve(entry.getFileName());
            Path link = destination.resolve(path);
            boolean inCache = CACHE_PATHS.stream().anyMatch(path::startsWith);
            boolean missing = Files.notExists(link, NOFOLLOW_LINKS);
            if (inCache && missing && Files.isRegularFile(entry, NOFOLLOW_LINKS)) {
                Files.createLink(link, entry);
            } else if ((inCache
                            || CACHE_PATHS.stream()
                                    .anyMatch(cache -> Path.of(cache).startsWith(path)))
                    && Files.isDirectory(entry, NOFOLLOW_LINKS)
                    && Files.isDirectory(missing ? Files.createDirectory(link) : link, NOFOLLOW_LINKS)) {
                linkEntries(source, destination, path);
            }
        }
    }
}

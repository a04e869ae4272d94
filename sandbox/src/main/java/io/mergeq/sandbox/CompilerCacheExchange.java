package io.mergeq.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.mergeq.config.PrivateFiles;
import io.mergeq.sandbox.LayeredCache.OriginTest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Passes new entries of ccache from one slot's {@link LayeredCache} to the others', under the same conditions on their
 * origin, so that a worker compiles a file once. Unlike other files, these entries are independent of each other, so any
 * mixture of them is a valid cache. They are hard links, which no command can modify in a lower directory. Thread-safe.
 */
public final class CompilerCacheExchange {
    private static final List<String> CACHE_PATHS = List.of(".cache/ccache", ".ccache");
    private static final int MAX_DEPTH = 8;
    private static final int EXPORTS_PER_SLOT = 4;

    private final Path directory;
    private final int maxExportCount;
    private final Deque<Export> exports = new ArrayDeque<>();
    private long nextNumber;

    /** The {@code files} that one build added, relative to {@code directory}. {@code importers} are the bases that have them. */
    private record Export(Path directory, List<Path> files, List<String> origin, Set<Path> importers) {}

    /** Creates an empty exchange for the worker that owns {@code dataDirectory}. */
    public CompilerCacheExchange(Path dataDirectory, int slotCount) {
        this.directory = dataDirectory.toAbsolutePath().resolve("caches/v1/exchange");
        this.maxExportCount = EXPORTS_PER_SLOT * slotCount;
    }

    /** Offers the entries in {@code layer}, whose command has ended. */
    public synchronized void exportEntries(CacheLayer layer, List<String> origin)
            throws IOException, InterruptedException {
        Path upper = layer.getUpperDirectory();
        List<Path> files = listNewFiles(layer);
        if (files.isEmpty()) {
            return;
        }
        if (nextNumber == 0) {
            FileTrees.deletePaths(directory);
        }
        Path destination = directory.resolve(Long.toString(nextNumber++));
        PrivateFiles.createDirectories(destination);
        exports.add(new Export(destination, files, origin, new HashSet<>()));
        if (exports.size() > maxExportCount) {
            FileTrees.deletePaths(exports.remove().directory());
        }
        linkFiles(files, upper, destination);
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
                linkFiles(export.files(), export.directory(), base);
            } else if (isReadable.testOrigin(export.origin())) {
                linkFiles(export.files(), export.directory(), Files.createDirectories(unlanded));
            }
        }
        if (Files.exists(unlanded)) {
            lowerDirectories.add(unlanded);
        }
        return new CacheLayer(layer.directory(), lowerDirectories);
    }

    /** Omits files of the lower directories. The layer has a copy of each hit, because ccache updates its time. */
    private static List<Path> listNewFiles(CacheLayer layer) throws IOException {
        Path upper = layer.getUpperDirectory().toRealPath();
        List<Path> files = new ArrayList<>();
        for (String cachePath : CACHE_PATHS) {
            Path cache = upper.resolve(cachePath);
            if (Files.isDirectory(cache) && cache.toRealPath().equals(cache)) {
                try (Stream<Path> entries =
                        Files.find(cache, MAX_DEPTH, (path, attributes) -> attributes.isRegularFile())) {
                    entries.map(upper::relativize)
                            .filter(file -> layer.lowerDirectories().stream()
                                    .noneMatch(lower -> Files.exists(lower.resolve(file))))
                            .forEach(files::add);
                } catch (UncheckedIOException e) {
                    throw e.getCause();
                }
            }
        }
        return files;
    }

    /** Links the {@code files} that {@code destination} lacks, without following a symbolic link there. */
    private static void linkFiles(List<Path> files, Path source, Path destination) throws IOException {
        for (Path file : files) {
            Path link = destination;
            for (Path name : file) {
                if (Files.notExists(link, NOFOLLOW_LINKS)) {
                    Files.createDirectory(link);
                } else if (Files.isSymbolicLink(link)) {
                    return;
                }
                link = link.resolve(name);
            }
            if (Files.notExists(link, NOFOLLOW_LINKS)) {
                Files.createLink(link, source.resolve(file));
            }
        }
    }
}

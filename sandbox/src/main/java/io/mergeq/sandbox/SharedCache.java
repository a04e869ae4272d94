package io.mergeq.sandbox;

import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The home directory of commands that run concurrently. Each reads the newest <em>generation</em>, which holds only what landed code
 * wrote, and writes to a {@link CacheLayer} of its own. The lower directory of a mounted overlay must not change, so a layer is published
 * by merging it into a copy of its generation, which consists of hard links. Thread-safe.
 */
public final class SharedCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedCache.class);

    private final Path directory;

    /** Holds {@link LayeredCache#createValidityStamp} and the name of the newest generation, on two lines. */
    private final Path newestFile;

    private @Nullable Generation newest;

    private static final class Generation {
        private final Path directory;
        private final Optional<String> origin;
        private int leaseCount;
        private boolean hasSuccessor;

        private Generation(Path directory, Optional<String> origin) {
            this.directory = directory;
            this.origin = origin;
        }
    }

    /** Creates the cache {@code name} of the node that owns {@code dataDirectory}. */
    public SharedCache(Path dataDirectory, String name) {
        this.directory = LayeredCache.getRootDirectory(dataDirectory).resolve(name);
        this.newestFile = directory.resolve("newest");
    }

    /** Returns an empty layer on the newest generation, for one command. */
    public synchronized Lease openLease() throws IOException, InterruptedException {
        if (newest == null || Files.notExists(newest.directory)) {
            newest = loadGeneration();
        }
        Path layer = directory.resolve("layer-" + UUID.randomUUID());
        PrivateFiles.createDirectories(layer.resolve(CacheLayer.UPPER_DIRECTORY_NAME));
        Files.createDirectory(layer.resolve(CacheLayer.WORK_DIRECTORY_NAME));
        newest.leaseCount++;
        return new Lease(newest, new CacheLayer(layer, List.of(newest.directory)));
    }

    /** One command's use of the cache. Not thread-safe. */
    public final class Lease implements AutoCloseable {
        private final Generation generation;
        private final CacheLayer layer;

        private Lease(Generation generation, CacheLayer layer) {
            this.generation = generation;
            this.layer = layer;
        }

        public CacheLayer getLayer() {
            return layer;
        }

        /** Returns the argument of the {@link #publishLayer} that created the generation, unless it precedes this process. */
        public Optional<String> findOrigin() {
            return generation.origin;
        }

        /**
         * Lets later commands read the layer, unless another layer of its generation was published first. Its command must have ended, and
         * have run only landed code.
         */
        public void publishLayer(String origin) throws InterruptedException {
            synchronized (SharedCache.this) {
                if (generation.hasSuccessor) {
                    return;
                }
                generation.hasSuccessor = true;
            }
            Path copy = createGenerationPath();
            try {
                FileTrees.linkFiles(generation.directory, copy);
                new LayerMerger(Files.createDirectory(layer.directory().resolve("trash")))
                        .mergeDirectory(layer.getUpperDirectory(), copy);
                synchronized (SharedCache.this) {
                    newest = recordGeneration(copy, Optional.of(origin));
                }
            } catch (IOException e) {
                LOGGER.warn("Emptying the cache {}, because a layer cannot be merged: {}", directory, e.toString());
                deleteQuietly(copy);
                replaceWithEmptyGeneration();
            }
        }

        @Override
        public void close() {
            boolean isUnused;
            synchronized (SharedCache.this) {
                isUnused = --generation.leaseCount == 0 && !generation.equals(newest);
            }
            deleteQuietly(layer.directory());
            if (isUnused) {
                deleteQuietly(generation.directory);
            }
        }
    }

    /** The next lease creates the directory, because the disk may be full now. */
    private synchronized void replaceWithEmptyGeneration() {
        newest = new Generation(createGenerationPath(), Optional.empty());
        deleteQuietly(newestFile);
    }

    /** At the first call, it also deletes what an earlier process has left. */
    private Generation loadGeneration() throws IOException, InterruptedException {
        LayeredCache.createCacheDirectory(directory);
        String prefix = LayeredCache.createValidityStamp(directory) + "\n";
        Path generation = Optional.of(Files.exists(newestFile) ? Files.readString(newestFile) : "")
                .filter(text -> text.startsWith(prefix) && text.length() > prefix.length())
                .map(text -> directory.resolve(text.substring(prefix.length())))
                .filter(Files::isDirectory)
                .orElseGet(this::createGenerationPath);
        if (newest == null) {
            for (Path entry : LayerMerger.listEntries(directory)) {
                if (!entry.equals(generation)) {
                    FileTrees.deletePaths(entry);
                }
            }
        }
        return recordGeneration(Files.createDirectories(generation), Optional.empty());
    }

    private Generation recordGeneration(Path generation, Optional<String> origin) throws IOException {
        Files.writeString(newestFile, LayeredCache.createValidityStamp(directory) + "\n" + generation.getFileName());
        return new Generation(generation, origin);
    }

    private Path createGenerationPath() {
        return directory.resolve("generation-" + UUID.randomUUID());
    }

    private static void deleteQuietly(Path path) {
        try {
            FileTrees.deletePaths(path);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {} before the next start: {}", path, e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

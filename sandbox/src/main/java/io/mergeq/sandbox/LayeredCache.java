package io.mergeq.sandbox;

import io.mergeq.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The home directory of commands that run one at a time. Its <em>base</em> holds only what landed code wrote. Each
 * command writes to a new {@link CacheLayer}, which is deleted unless the caller retains it with a description of the code
 * that ran, its <em>origin</em>. A retained layer is merged into the base once that code has landed.
 *
 * <p>Retained layers form a tree whose root is the base. A merge deletes the layers that do not descend from the merged
 * one, so that a command always sees a state that consecutive commands produced. All state is on the disk: a layer is a
 * directory whose name is its parent's, a dot and a number. Thread-safe.
 */
public final class LayeredCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(LayeredCache.class);
    private static final int MAX_RETAINED_LAYERS = 8;
    private static final String ROOT_NAME = "layer";
    private static final String ORIGIN_FILE_NAME = "origin";

    private final Path directory;
    private final Path baseDirectory;

    /** Holds {@link #createValidityStamp} while the cache is consistent. */
    private final Path validityFile;

    private final Random random = new Random();

    /** Decides about a retained layer. */
    public interface OriginTest {
        boolean testOrigin(List<String> origin) throws IOException;
    }

    /** Creates the cache {@code name} of the node that owns {@code dataDirectory}. */
    public LayeredCache(Path dataDirectory, String name) {
        this.directory = getRootDirectory(dataDirectory).resolve(name);
        this.baseDirectory = directory.resolve("base");
        this.validityFile = directory.resolve("boot-id");
    }

    /** Returns the directory that holds all caches of the node that owns {@code dataDirectory}. */
    public static Path getRootDirectory(Path dataDirectory) {
        return dataDirectory.toAbsolutePath().resolve("caches/v1");
    }

    /**
     * Returns an empty layer for the next command. The previous command must have ended.
     *
     * @param isLanded whether all the code of an origin has landed
     * @param isReadable whether the command may read a layer although its code has not landed
     */
    public CacheLayer startLayer(OriginTest isLanded, OriginTest isReadable) throws IOException, InterruptedException {
        mergeLandedLayers(isLanded);
        return createLayer(findNewestChain(isReadable));
    }

    /** Keeps {@code layer}, whose command has ended, until a later {@link #startLayer} merges or deletes it. */
    public synchronized void retainLayer(CacheLayer layer, List<String> origin) throws IOException {
        Path file = Files.write(layer.directory().resolve(ORIGIN_FILE_NAME + ".tmp"), origin);
        Files.move(file, file.resolveSibling(ORIGIN_FILE_NAME));
    }

    /** Empties the cache. No command may be running. */
    public synchronized void deleteFiles() throws IOException, InterruptedException {
        Files.deleteIfExists(validityFile);
        FileTrees.deletePaths(directory);
    }

    private synchronized void mergeLandedLayers(OriginTest isLanded) throws IOException, InterruptedException {
        if (!isValid()) {
            resetCache();
        }
        List<Path> chain = findNewestChain(isLanded);
        if (!chain.isEmpty()) {
            try {
                mergeChain(chain);
            } catch (IOException e) {
                LOGGER.warn("Emptying the cache {}, because a layer cannot be merged: {}", directory, e.toString());
                resetCache();
            }
        }
        deleteSurplusLayers();
    }

    private void mergeChain(List<Path> chain) throws IOException, InterruptedException {
        Files.delete(validityFile);
        for (Path layer : chain) {
            new LayerMerger(Files.createDirectory(layer.resolve("trash")))
                    .mergeDirectory(layer.resolve(CacheLayer.UPPER_DIRECTORY_NAME), baseDirectory);
        }
        String prefix = chain.get(chain.size() - 1).getFileName() + ".";
        List<Path> descendants = listLayers().stream()
                .filter(layer -> layer.getFileName().toString().startsWith(prefix))
                .toList();
        deleteLayersExcept(descendants);
        for (Path layer : descendants) {
            Files.move(
                    layer,
                    directory.resolve(
                            ROOT_NAME + "." + layer.getFileName().toString().substring(prefix.length())));
        }
        Files.writeString(validityFile, createValidityStamp(directory));
    }

    /** A random leaf makes room, because evicting the oldest would starve the base if landing takes many builds. */
    private void deleteSurplusLayers() throws IOException, InterruptedException {
        List<Path> layers = new ArrayList<>(listLayers());
        layers.removeIf(layer -> Files.notExists(layer.resolve(ORIGIN_FILE_NAME)));
        if (layers.size() > MAX_RETAINED_LAYERS) {
            List<Path> leaves = new ArrayList<>(layers);
            leaves.removeAll(layers.stream().map(LayeredCache::getParentLayer).toList());
            layers.remove(leaves.get(random.nextInt(leaves.size())));
        }
        deleteLayersExcept(layers);
    }

    private void deleteLayersExcept(List<Path> keptLayers) throws IOException, InterruptedException {
        Path[] layers = listLayers().stream()
                .filter(layer -> !keptLayers.contains(layer))
                .toArray(Path[]::new);
        // Descendants go first, so that a crash leaves neither a partial layer nor an orphan retained.
        for (int index = layers.length - 1; index >= 0; index--) {
            Files.deleteIfExists(layers[index].resolve(ORIGIN_FILE_NAME));
        }
        if (layers.length > 0) {
            FileTrees.deletePaths(layers);
        }
    }

    /** Returns the newest retained layer that passes {@code test} with all its ancestors, preceded by those. */
    private synchronized List<Path> findNewestChain(OriginTest test) throws IOException {
        Path root = directory.resolve(ROOT_NAME);
        Set<Path> acceptedLayers = new HashSet<>(Set.of(root));
        Path newest = root;
        for (Path layer : listLayers()) {
            Path originFile = layer.resolve(ORIGIN_FILE_NAME);
            if (acceptedLayers.contains(getParentLayer(layer))
                    && Files.exists(originFile)
                    && test.testOrigin(Files.readAllLines(originFile))) {
                acceptedLayers.add(layer);
                newest = layer;
            }
        }
        List<Path> chain = new ArrayList<>();
        for (Path layer = newest; !layer.equals(root); layer = getParentLayer(layer)) {
            chain.add(0, layer);
        }
        return chain;
    }

    private synchronized CacheLayer createLayer(List<Path> chain) throws IOException {
        long number =
                listLayers().stream().mapToLong(LayeredCache::getNumber).max().orElse(0) + 1;
        Path parent = chain.isEmpty() ? directory.resolve(ROOT_NAME) : chain.get(chain.size() - 1);
        Path layer = Path.of(parent + "." + number);
        PrivateFiles.createDirectories(layer.resolve(CacheLayer.UPPER_DIRECTORY_NAME));
        Files.createDirectory(layer.resolve(CacheLayer.WORK_DIRECTORY_NAME));
        List<Path> lowerDirectories = new ArrayList<>(List.of(baseDirectory));
        chain.forEach(lower -> lowerDirectories.add(lower.resolve(CacheLayer.UPPER_DIRECTORY_NAME)));
        Collections.reverse(lowerDirectories);
        return new CacheLayer(layer, lowerDirectories);
    }

    private void resetCache() throws IOException, InterruptedException {
        deleteFiles();
        createCacheDirectory(directory);
        Files.createDirectory(baseDirectory);
        Files.writeString(validityFile, createValidityStamp(directory));
    }

    static void createCacheDirectory(Path directory) throws IOException {
        PrivateFiles.createDirectories(directory);
        // This clears an inherited set-group-ID bit. An overlay cannot modify files of another group than the node's.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }

    private boolean isValid() throws IOException {
        return Files.exists(validityFile)
                && Files.readString(validityFile).equals(createValidityStamp(directory))
                && Files.isDirectory(baseDirectory);
    }

    /**
     * Nothing is synced, so a reboot may have damaged the cache. Tools store the checkout's path and compare its
     * modification times, so a cache is also invalid in any other directory.
     */
    static String createValidityStamp(Path directory) throws IOException {
        return FileTrees.readBootId() + directory.toRealPath();
    }

    /** Lists the layers, oldest first. */
    private List<Path> listLayers() throws IOException {
        return LayerMerger.listEntries(directory).stream()
                .filter(path -> path.getFileName().toString().startsWith(ROOT_NAME + "."))
                .sorted(Comparator.comparingLong(LayeredCache::getNumber))
                .toList();
    }

    private static Path getParentLayer(Path layer) {
        return Path.of(layer.toString().substring(0, layer.toString().lastIndexOf('.')));
    }

    private static long getNumber(Path layer) {
        return Long.parseLong(layer.toString().substring(layer.toString().lastIndexOf('.') + 1));
    }
}

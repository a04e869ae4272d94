package io.mergeq.sandbox;

import com.google.common.collect.Iterables;
import io.mergeq.config.PrivateFiles;
import io.mergeq.sandbox.LayeredCache.OriginTest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Lets a build use what other slots' builds compile with ccache, even while those run, under the conditions on their origin
 * that a {@link LayeredCache} has. Each build writes its new entries to a directory of its own, and reads the others' as
 * ccache's remote storage. Unlike other files, these entries are independent of each other. Thread-safe.
 */
public final class CompilerCacheExchange {
    private static final String STORAGE_VARIABLE = "CCACHE_REMOTE_STORAGE";
    private static final int EXPORTS_PER_SLOT = 4;

    /** Each import costs a mount, and a lookup for every miss. */
    private static final int MAX_IMPORT_COUNT = 32;

    private final Path directory;
    private final int maxExportCount;

    /** The newest is first. */
    private final Deque<Export> exports = new ArrayDeque<>();

    private long nextNumber;

    /** The storage of each slot's latest build. Its directories are not deleted, because the sandbox may yet mount them. */
    private final Map<Integer, Storage> storagesBySlot = new HashMap<>();

    private static final class Export {
        final Path directory;
        final List<String> origin;
        boolean isLanded;
        boolean isWithdrawn;

        Export(Path directory, List<String> origin) {
            this.directory = directory;
            this.origin = origin;
        }
    }

    /** The directories of one build. It may write only {@code exportDirectory}. */
    public record Storage(Path exportDirectory, List<Path> importDirectories) {
        private boolean usesDirectory(Path path) {
            return exportDirectory.equals(path) || importDirectories.contains(path);
        }

        /** Puts the directories before any storage that {@code variables} already name. */
        public void addVariables(Map<String, String> variables) {
            StringJoiner urls =
                    new StringJoiner(" ").add(exportDirectory.toUri().toString());
            importDirectories.forEach(path -> urls.add(path.toUri() + "|read-only"));
            variables.merge(STORAGE_VARIABLE, urls.toString(), (configured, added) -> added + " " + configured);
        }
    }

    /** Creates the empty exchange {@code name} of the worker that owns {@code dataDirectory}. */
    public CompilerCacheExchange(Path dataDirectory, String name, int slotCount) {
        this.directory = LayeredCache.getRootDirectory(dataDirectory).resolve(name);
        this.maxExportCount = EXPORTS_PER_SLOT * slotCount;
    }

    /** Returns the storage for the next build of the slot at {@code slotIndex}, which runs the code {@code origin}. */
    public synchronized Storage openStorage(
            int slotIndex, List<String> origin, OriginTest isLanded, OriginTest isReadable)
            throws IOException, InterruptedException {
        storagesBySlot.remove(slotIndex);
        deleteOldExports(maxExportCount);
        List<Path> importDirectories = new ArrayList<>();
        for (Export export : Iterables.limit(exports, MAX_IMPORT_COUNT)) {
            if (!export.isWithdrawn) {
                export.isLanded = export.isLanded || isLanded.testOrigin(export.origin);
                if (export.isLanded || isReadable.testOrigin(export.origin)) {
                    importDirectories.add(export.directory);
                }
            }
        }
        Storage storage = new Storage(directory.resolve(Long.toString(nextNumber++)), importDirectories);
        PrivateFiles.createDirectories(storage.exportDirectory());
        exports.addFirst(new Export(storage.exportDirectory(), origin));
        storagesBySlot.put(slotIndex, storage);
        return storage;
    }

    /** Hides the entries of a build that did not pass from later builds. */
    public synchronized void withdrawExport(Storage storage) {
        exports.forEach(export -> export.isWithdrawn |= export.directory.equals(storage.exportDirectory()));
    }

    /** Deletes the entries that only the idle slot at {@code slotIndex} may still have used. */
    public synchronized void evictExports(int slotIndex) throws IOException, InterruptedException {
        storagesBySlot.remove(slotIndex);
        deleteOldExports(0);
    }

    private void deleteOldExports(int keptCount) throws IOException, InterruptedException {

        for (Export export : exports.stream().skip(keptCount).toList()) {
            export.isWithdrawn = true;
            if (storagesBySlot.values().stream().noneMatch(storage -> storage.usesDirectory(export.directory))) {
                exports.remove(export);
                FileTrees.deletePaths(export.directory);
            }
        }
        if (exports.isEmpty()) {
            // An earlier process may have left entries.
            FileTrees.deletePaths(directory);
        }
    }
}

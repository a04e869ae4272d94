package io.mergeq.coordinator.storage;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies a checkpoint of the history by the checksums that RocksDB wrote with it. */
public final class CheckpointVerifier {
    private static final int MAX_OPEN_FILES = 32;

    private CheckpointVerifier() {}

    /** Throws unless the checkpoint in {@code directory} opens with all its tables, and each block of {@code files} is intact. */
    public static void verifyCheckpoint(Path directory, List<Path> files) throws IOException {
        for (Path file : files) {
            if (StorageFiles.isTableFile(file)) {
                verifyTableFile(file);
            }
        }
        if (Files.exists(directory.resolve(InMemoryKeyValueStore.CHECKPOINT_FILE))) {
            return;
        }
        Set<String> tableNames = StorageFiles.listFiles(directory).stream()
                .filter(StorageFiles::isTableFile)
                .map(file -> String.valueOf(file.getFileName()))
                .collect(Collectors.toSet());
        // RocksDB takes a damaged end of its MANIFEST for a torn write, and then opens with the tables of an earlier
        // state.
        Set<String> liveNames = listLiveTables(directory);
        if (!liveNames.equals(tableNames)) {
            throw new IOException("the history in " + directory + " is damaged: its MANIFEST and its files differ in "
                    + Sets.symmetricDifference(liveNames, tableNames));
        }
    }

    private static void verifyTableFile(Path file) throws IOException {
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(file.toString());
            reader.verifyChecksum();
        } catch (RocksDBException e) {
            throw new IOException(file + " is damaged: " + e.getMessage(), e);
        }
    }

    private static Set<String> listLiveTables(Path directory) throws IOException {
        try (Options options = new Options().setMaxOpenFiles(MAX_OPEN_FILES).setSkipStatsUpdateOnDbOpen(true);
                RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
            return database.getLiveFilesMetaData().stream()
                    .map(table -> String.valueOf(Path.of(table.fileName()).getFileName()))
                    .collect(Collectors.toSet());
        } catch (RocksDBException e) {
            throw new IOException("the history in " + directory + " is damaged: " + e.getMessage(), e);
        }
    }
}

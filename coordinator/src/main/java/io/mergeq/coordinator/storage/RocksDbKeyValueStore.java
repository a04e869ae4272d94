package io.mergeq.coordinator.storage;

import com.google.common.annotations.VisibleForTesting;
import io.mergeq.config.FileSync;
import io.mergeq.replication.OpenFileLimit;
import io.mergeq.replication.RocksDbLibrary;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;

/**
 * A store on RocksDB. It starts empty, because a database left by a crash matches no known log index. Checkpoints share
 * the immutable table files through hard links, so saving and restoring take time per file and not per row.
 */
class RocksDbKeyValueStore implements KeyValueStore {
    private final Path databaseDirectory;
    private final Path stagingDirectory;
    private final FileChannel directoryLock;
    private final RocksDbSettings settings;
    private final Consumer<Throwable> readFailureHandler;
    private RocksDB database;

    /** {@code readFailureHandler} receives each failure of a read, whatever its caller does with it. */
    RocksDbKeyValueStore(Path workingDirectory, Consumer<Throwable> readFailureHandler) throws IOException {
        this.readFailureHandler = readFailureHandler;
        databaseDirectory = workingDirectory.resolve("database");
        stagingDirectory = workingDirectory.resolve("checkpoint");
        directoryLock = StorageFiles.lockDirectory(workingDirectory);
        StorageFiles.deleteDirectory(stagingDirectory);
        StorageFiles.deleteDirectory(databaseDirectory);
        Files.createDirectories(databaseDirectory);
        RocksDbLibrary.loadLibrary(workingDirectory);
        settings = new RocksDbSettings();
        database = openDatabase(true);
    }

    @Override
    public byte @Nullable [] findValue(byte[] key) {
        try {
            return database.get(key);
        } catch (RocksDBException exception) {
            throw reportReadFailure(exception);
        }
    }

    @Override
    public List<byte[]> scanValues(byte[] startKey, byte[] endKey, long limit) {
        return scanRange(startKey, endKey, iterator -> {
            List<byte[]> values = new ArrayList<>();
            for (iterator.seekToFirst(); iterator.isValid() && values.size() < limit; iterator.next()) {
                values.add(iterator.value());
            }
            return values;
        });
    }

    @Override
    public List<byte[]> scanKeysDescending(byte[] startKey, byte[] endKey, long limit) {
        return scanDescending(startKey, endKey, limit, RocksIterator::key);
    }

    @Override
    public List<byte[]> scanValuesDescending(byte[] startKey, byte[] endKey, long limit) {
        return scanDescending(startKey, endKey, limit, RocksIterator::value);
    }

    @Override
    public void putRows(List<Map.Entry<byte[], byte[]>> rows) {
        try (WriteBatch batch = new WriteBatch()) {
            for (Map.Entry<byte[], byte[]> row : rows) {
                batch.put(row.getKey(), row.getValue());
            }
            database.write(settings.writeOptions, batch);
        } catch (RocksDBException exception) {
            throw createFailure("write", exception);
        }
    }

    @Override
    public void deleteKey(byte[] key) {
        try {
            database.delete(settings.writeOptions, key);
        } catch (RocksDBException exception) {
            throw createFailure("write", exception);
        }
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
        try {
            database.deleteRange(settings.writeOptions, startKey, endKey);
        } catch (RocksDBException exception) {
            throw createFailure("write", exception);
        }
    }

    @Override
    public synchronized List<Path> saveCheckpoint(Path directory) throws IOException {
        try {
            stageCheckpoint();
        } catch (StorageException firstFailure) {
            // RocksDB 8.8.1 can name a manifest that a concurrent flush or compaction has not written yet.
            stageCheckpoint();
        }
        List<Path> files = new ArrayList<>();
        for (Path file : StorageFiles.listFiles(stagingDirectory)) {
            files.add(Files.move(file, directory.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE));
        }
        Files.delete(stagingDirectory);
        for (Path file : files) {
            FileSync.syncPath(file);
        }
        return files;
    }

    @VisibleForTesting
    void stageCheckpoint() throws IOException {
        // RocksDB requires a checkpoint directory that does not exist yet.
        StorageFiles.deleteDirectory(stagingDirectory);
        try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(stagingDirectory.toString());
        } catch (RocksDBException exception) {
            throw createFailure("checkpoint", exception);
        }
    }

    @Override
    public void restoreCheckpoint(List<Path> files) throws IOException {
        database.close();
        StorageFiles.deleteDirectory(databaseDirectory);
        Files.createDirectories(databaseDirectory);
        for (Path file : files) {
            Path target = databaseDirectory.resolve(file.getFileName());
            if (StorageFiles.isTableFile(file)) {
                Files.createLink(target, file);
            } else {
                Files.copy(file, target);
            }
        }
        database = openDatabase(false);
    }

    @Override
    public void close() {
        database.close();
        settings.close();
        try {
            directoryLock.close();
        } catch (IOException exception) {
            throw new StorageException("cannot unlock the history database " + databaseDirectory, exception);
        }
    }

    private RocksDB openDatabase(boolean createIfMissing) {
        try {
            return RocksDB.open(
                    settings.databaseOptions.setCreateIfMissing(createIfMissing), databaseDirectory.toString());
        } catch (RocksDBException exception) {
            throw createFailure("open", exception);
        }
    }

    private List<byte[]> scanDescending(
            byte[] startKey, byte[] endKey, long limit, Function<RocksIterator, byte[]> fieldReader) {
        return scanRange(startKey, endKey, iterator -> {
            List<byte[]> fields = new ArrayList<>();
            for (iterator.seekToLast(); iterator.isValid() && fields.size() < limit; iterator.prev()) {
                fields.add(fieldReader.apply(iterator));
            }
            return fields;
        });
    }

    private List<byte[]> scanRange(byte[] startKey, byte[] endKey, Function<RocksIterator, List<byte[]>> scanner) {
        try (Slice lowerBound = new Slice(startKey);
                Slice upperBound = new Slice(endKey);
                ReadOptions options =
                        new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(options)) {
            List<byte[]> results = scanner.apply(iterator);
            // An iterator that fails only becomes invalid; status() throws its error.
            iterator.status();
            return results;
        } catch (RocksDBException exception) {
            throw reportReadFailure(exception);
        }
    }

    private StorageException reportReadFailure(RocksDBException cause) {
        StorageException failure = createFailure("read", cause);
        if (!OpenFileLimit.isCauseOf(cause)) {
            readFailureHandler.accept(failure);
        }
        return failure;
    }

    private StorageException createFailure(String operation, RocksDBException cause) {
        return new StorageException("cannot " + operation + " the history database " + databaseDirectory, cause);
    }
}

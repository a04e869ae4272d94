package io.mergeq.coordinator.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map of byte strings, in unsigned lexicographic order. Only checkpoints are durable. It is thread-safe,
 * except that {@link #restoreCheckpoint} and {@link #close} need exclusive access.
 */
interface KeyValueStore extends AutoCloseable {
    byte @Nullable [] findValue(byte[] key);

    /** Returns up to {@code limit} values from {@code startKey} to the exclusive {@code endKey}, in key order. */
    List<byte[]> scanValues(byte[] startKey, byte[] endKey, long limit);

    /** Returns the last {@code limit} keys from {@code startKey} to the exclusive {@code endKey}, in descending order. */
    List<byte[]> scanKeysDescending(byte[] startKey, byte[] endKey, long limit);

    /** Returns the values of the keys that {@link #scanKeysDescending} returns. */
    List<byte[]> scanValuesDescending(byte[] startKey, byte[] endKey, long limit);

    /** Writes {@code rows}. A checkpoint holds all of them or none. */
    void putRows(List<Map.Entry<byte[], byte[]>> rows);

    void deleteKey(byte[] key);

    /** Deletes the rows from {@code startKey} to the exclusive {@code endKey}. */
    void deleteRange(byte[] startKey, byte[] endKey);

    /** Writes the current rows as synced files directly in {@code directory}, and returns those files. */
    List<Path> saveCheckpoint(Path directory) throws IOException;

    /** Replaces all rows with those of a checkpoint. The caller may delete its {@code files} afterwards. */
    void restoreCheckpoint(List<Path> files) throws IOException;

    @Override
    void close();
}

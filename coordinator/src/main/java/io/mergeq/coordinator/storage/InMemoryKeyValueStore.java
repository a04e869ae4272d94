package io.mergeq.coordinator.storage;

import io.mergeq.protocol.storage.StoredFormatException;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on the heap, without threads or native code, for deterministic simulation and tests. */
final class InMemoryKeyValueStore implements KeyValueStore {
    static final String CHECKPOINT_FILE = "history.rows";

    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public synchronized byte @Nullable [] findValue(byte[] key) {
        return values.get(key);
    }

    @Override
    public synchronized List<byte[]> scanValues(byte[] startKey, byte[] endKey, long limit) {
        return copyPrefix(values.subMap(startKey, endKey).values(), limit);
    }

    @Override
    public synchronized List<byte[]> scanKeysDescending(byte[] startKey, byte[] endKey, long limit) {
        return copyPrefix(values.subMap(startKey, true, endKey, false).descendingKeySet(), limit);
    }

    @Override
    public synchronized List<byte[]> scanValuesDescending(byte[] startKey, byte[] endKey, long limit) {
        return copyPrefix(
                values.subMap(startKey, true, endKey, false).descendingMap().values(), limit);
    }

    @Override
    public synchronized void putRows(List<Map.Entry<byte[], byte[]>> rows) {
        rows.forEach(row -> values.put(row.getKey(), row.getValue()));
    }

    @Override
    public synchronized void deleteKey(byte[] key) {
        values.remove(key);
    }

    @Override
    public synchronized void deleteRange(byte[] startKey, byte[] endKey) {
        values.subMap(startKey, endKey).clear();
    }

    @Override
    public synchronized List<Path> saveCheckpoint(Path directory) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        for (Map.Entry<byte[], byte[]> row : values.entrySet()) {
            for (byte[] field : List.of(row.getKey(), row.getValue())) {
                output.writeInt(field.length);
                output.write(field);
            }
        }
        Path file = directory.resolve(CHECKPOINT_FILE);
        StorageFiles.writeSyncedFile(file, bytes.toByteArray());
        return List.of(file);
    }

    @Override
    public synchronized void restoreCheckpoint(List<Path> files) throws IOException {
        if (files.size() != 1 || !files.get(0).endsWith(CHECKPOINT_FILE)) {
            throw new StoredFormatException("expected the checkpoint file " + CHECKPOINT_FILE + ", got " + files);
        }
        values.clear();
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(files.get(0)));
        while (input.hasRemaining()) {
            values.put(readField(input), readField(input));
        }
    }

    @Override
    public void close() {}

    /** Avoids a stream, which would first count the whole submap. */
    private static List<byte[]> copyPrefix(Iterable<byte[]> elements, long limit) {
        List<byte[]> prefix = new ArrayList<>();
        for (var iterator = elements.iterator(); iterator.hasNext() && prefix.size() < limit; ) {
            prefix.add(iterator.next());
        }
        return prefix;
    }

    private static byte[] readField(ByteBuffer input) {
        byte[] field = new byte[input.getInt()];
        input.get(field);
        return field;
    }
}

package io.mergeq.coordinator.storage;

import java.io.IOException;
import java.nio.file.Path;

/** The implementations of {@link KeyValueStore}. */
enum StoreBackend {
    IN_MEMORY,
    ROCKS_DB;

    QueueStore openStore(Path directory) throws IOException {
        return openStore(directory, HistoryReader.RETAINED_EVENT_COUNT);
    }

    QueueStore openStore(Path directory, long retainedEventCount) throws IOException {
        KeyValueStore store = this == IN_MEMORY
                ? new InMemoryKeyValueStore()
                : new RocksDbKeyValueStore(directory.resolve("store"), failure -> {});
        // With a small buffer, reads find unwritten, buffered and evicted items.
        return new QueueStore(store, retainedEventCount, this == IN_MEMORY ? 0 : 2);
    }
}

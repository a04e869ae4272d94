package io.mergeq.coordinator.storage;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A map from which an item is evicted only after its row is written, oldest first, to bound the number and size of the written
 * items. Any thread finds and adds items; the caller serializes the other methods.
 */
final class RetainedItems<K, V> {
    private final Map<K, V> itemsByKey = new ConcurrentHashMap<>();
    private final Queue<WrittenItem<K>> writtenItems = new ArrayDeque<>();
    private final int maxCount;
    private final long maxBytes;
    private long writtenBytes;

    private record WrittenItem<K>(K key, long byteCount) {}

    RetainedItems(int maxCount, long maxBytes) {
        this.maxCount = maxCount;
        this.maxBytes = maxBytes;
    }

    void addItem(K key, V item) {
        itemsByKey.put(key, item);
    }

    @Nullable
    V findItem(K key) {
        return itemsByKey.get(key);
    }

    void recordWrite(K key, long byteCount) {
        writtenItems.add(new WrittenItem<>(key, byteCount));
        writtenBytes += byteCount;
        while (writtenItems.size() > maxCount || writtenBytes > maxBytes) {
            WrittenItem<K> oldest = writtenItems.remove();
            itemsByKey.remove(oldest.key());
            writtenBytes -= oldest.byteCount();
        }
    }

    void discardItems() {
        itemsByKey.clear();
        writtenItems.clear();
        writtenBytes = 0;
    }
}

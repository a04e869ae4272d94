package io.mergeq.coordinator.storage;

import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The key layout of the history, which is part of the stored format. Except in the id index, a key is a prefix followed
 * by a big-endian number: an event's or a change's sequence, a build's id, or a change's index in resolution order.
 */
final class HistoryKeys {
    static final HistoryKeys CHANGES = new HistoryKeys("c");
    static final HistoryKeys EVENTS = new HistoryKeys("e");
    static final HistoryKeys BUILD_ORIGINS = new HistoryKeys("w");
    static final HistoryKeys CONTROL_EVENTS = new HistoryKeys("o");
    static final HistoryKeys CHANGE_IDS_BY_SEQUENCE = new HistoryKeys("q");

    private final byte[] prefix;

    private HistoryKeys(String prefix) {
        this.prefix = prefix.getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Returns the keys that index the changes of {@code queue} in {@code state}, of one {@code author} or of all. The default queue has the keys
     * of releases without queues.
     */
    static HistoryKeys getFilterIndex(QueueName queue, FinalState state, @Nullable String author) {
        String stateCode = switch (state) {
            case LANDED -> "L";
            case FAILED -> "F";
            case CANCELLED -> "C";
        };
        if (queue.equals(QueueName.DEFAULT)) {
            return new HistoryKeys((author == null ? "s" : "a" + encodeName(author)) + stateCode);
        }
        return new HistoryKeys(
                (author == null ? "t" : "b" + encodeName(author)) + encodeName(queue.value()) + stateCode);
    }

    /** Returns the keys that map a {@link FinalChangeSummary#queueIndex} to its index. There is no row where the two are equal. */
    static HistoryKeys getQueueIndex(QueueName queue) {
        return new HistoryKeys("n" + encodeName(queue.value()));
    }

    /** Returns the keys of the {@link QueueStart}s that follow each removal of {@code queue}, by the sequence of its event. */
    static HistoryKeys getQueueRemovals(QueueName queue) {
        return new HistoryKeys("d" + encodeName(queue.value()));
    }

    static boolean hasQueueRemovals(KeyValueStore store) {
        return !store.scanKeysDescending(new byte[] {'d'}, new byte[] {'e'}, 1).isEmpty();
    }

    /** Returns the keys of the events that {@link ChangeEventIndex} lists under the change {@code id}. Their values are empty. */
    static HistoryKeys getChangeEvents(ChangeId id) {
        return new HistoryKeys("h" + encodeName(id.value()));
    }

    /** Returns the authors in the filter indexes of all queues, with one or two seeks for each. */
    static List<String> scanAuthors(KeyValueStore store) {
        Set<String> authors = new LinkedHashSet<>();
        byte[] startKey = {'a'};
        List<byte[]> keys = store.scanKeysDescending(startKey, new byte[] {'c'}, 1);
        while (!keys.isEmpty()) {
            String key = new String(keys.get(0), StandardCharsets.UTF_8);
            int start = key.indexOf(':') + 1;
            int end = start + Integer.parseInt(key, 1, start - 1, 10);
            authors.add(key.substring(start, end));
            keys = store.scanKeysDescending(startKey, key.substring(0, end).getBytes(StandardCharsets.UTF_8), 1);
        }
        return List.copyOf(authors);
    }

    /** The length ensures that no encoded name starts with another. */
    private static String encodeName(String name) {
        return name.length() + ":" + name;
    }

    /** Returns the key whose value is the change's key in {@link #CHANGES}. */
    static byte[] createIdKey(ChangeId id) {
        return ("i" + id.value()).getBytes(StandardCharsets.UTF_8);
    }

    static byte[] createRevocationKey(String sessionId) {
        return ("v" + sessionId).getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the key whose value is the id of the change with which the submission {@code id} was answered. */
    static byte[] createAliasKey(ChangeId id) {
        return ("l" + id.value()).getBytes(StandardCharsets.UTF_8);
    }

    static long parseNumber(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    byte[] createKey(long number) {
        return ByteBuffer.allocate(prefix.length + Long.BYTES)
                .put(prefix)
                .putLong(number)
                .array();
    }

    /** Returns up to {@code limit} of the largest numbers below {@code endNumber}, in descending order. */
    List<Long> scanNumbersDescending(KeyValueStore store, long endNumber, long limit) {
        if (endNumber <= 0) {
            return List.of();
        }
        return store.scanKeysDescending(createKey(0), createKey(endNumber), limit).stream()
                .map(HistoryKeys::parseNumber)
                .toList();
    }
}

package io.mergeq.coordinator.storage;

import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.FinalState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key layout of the history, which is part of the stored format. Except in the id index, a key is a prefix followed
 * by a big-endian number: an event's or a change's sequence, or a change's index in resolution order.
 */
final class HistoryKeys {
    static final HistoryKeys CHANGES = new HistoryKeys("c");
    static final HistoryKeys EVENTS = new HistoryKeys("e");
    static final HistoryKeys CONTROL_EVENTS = new HistoryKeys("o");
    static final HistoryKeys CHANGE_IDS_BY_SEQUENCE = new HistoryKeys("q");

    private final byte[] prefix;

    private HistoryKeys(String prefix) {
        this.prefix = prefix.getBytes(StandardCharsets.UTF_8);
    }

    /** Returns the keys that index the changes in {@code state}, of one {@code author} or of all. */
    static HistoryKeys getFilterIndex(FinalState state, @Nullable String author) {
        String stateCode = switch (state) {
            case LANDED -> "L";
            case FAILED -> "F";
            case CANCELLED -> "C";
        };
        // The length ensures that no author's prefix starts with that of another author.
        return new HistoryKeys(author == null ? "s" + stateCode : "a" + author.length() + ":" + author + stateCode);
    }

    /** Returns the authors in the filter indexes, with one seek for each. */
    static List<String> scanAuthors(KeyValueStore store) {
        List<String> authors = new ArrayList<>();
        byte[] startKey = {'a'};
        List<byte[]> keys = store.scanKeysDescending(startKey, new byte[] {'b'}, 1);
        while (!keys.isEmpty()) {
            byte[] authorPrefix = Arrays.copyOf(keys.get(0), keys.get(0).length - Long.BYTES - 1);
            authors.add(new String(authorPrefix, StandardCharsets.UTF_8).split(":", 2)[1]);
            keys = store.scanKeysDescending(startKey, authorPrefix, 1);
        }
        return authors;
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

package io.mergeq.codehost.reconciler;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The operations, identified by {@code K}, whose latest {@code minCount} or more attempts have all failed. Thread-safe. */
final class RepeatedFailures<K extends Comparable<K>> {
    private final int minCount;
    private final Map<K, Integer> countsByKey = new TreeMap<>();
    private final Map<K, String> messagesByKey = new TreeMap<>();

    RepeatedFailures(int minCount) {
        this.minCount = minCount;
    }

    synchronized void recordFailure(K key, RuntimeException failure) {
        if (countsByKey.merge(key, 1, Integer::sum) >= minCount) {
            messagesByKey.put(key, Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        }
    }

    synchronized void recordSuccess(K key) {
        countsByKey.remove(key);
        messagesByKey.remove(key);
    }

    /** Returns the latest error of each such operation, in the order of the keys. */
    synchronized Map<K, String> getMessages() {
        return new TreeMap<>(messagesByKey);
    }
}

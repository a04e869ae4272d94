package io.mergeq.coordinator.http;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import java.util.function.Supplier;

/**
 * Bounds the writes that hold a permit while they wait for something outside the cluster, such as a user's upload or a repository's remote. One
 * that hangs then leaves most permits to the others. Thread-safe.
 */
final class WaitLimit {
    static final int MAX_COUNT_PER_SOURCE = ApiLimits.MAX_REQUESTS_IN_FLIGHT / 4;
    private static final int MAX_COUNT = 3 * MAX_COUNT_PER_SOURCE;

    private final Multiset<String> sources = HashMultiset.create();

    /** Runs {@code action}, which waits for {@code source}, or throws the result of {@code refusal} if too many requests are waiting. */
    <T> T runAction(String source, Supplier<T> action, Supplier<ApiException> refusal) {
        synchronized (sources) {
            if (sources.count(source) >= MAX_COUNT_PER_SOURCE || sources.size() >= MAX_COUNT) {
                throw refusal.get();
            }
            sources.add(source);
        }
        try {
            return action.get();
        } finally {
            synchronized (sources) {
                sources.remove(source);
            }
        }
    }
}

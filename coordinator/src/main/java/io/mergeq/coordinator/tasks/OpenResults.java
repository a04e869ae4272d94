package io.mergeq.coordinator.tasks;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The results that callers await from a service, which fail together when that service stops. Thread-safe. */
public final class OpenResults {
    private final Map<Object, CompletableFuture<?>> resultsByKey = new ConcurrentHashMap<>();
    private volatile @Nullable RuntimeException failure;

    /** Starts {@code request} unless {@link #failAll} has been called, and returns its result. */
    public <T> CompletableFuture<T> trackResult(Supplier<CompletableFuture<T>> request) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<T> result = request.get().copy();
        Object key = new Object();
        resultsByKey.put(key, result);
        var unused = result.whenComplete((value, error) -> resultsByKey.remove(key));
        // A concurrent failAll may have missed this result.
        if (failure != null) {
            result.completeExceptionally(failure);
        }
        return result;
    }

    public void failAll(RuntimeException error) {
        failure = error;
        resultsByKey.values().forEach(result -> result.completeExceptionally(error));
    }
}

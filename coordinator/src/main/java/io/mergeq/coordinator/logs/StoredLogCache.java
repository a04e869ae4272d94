package io.mergeq.coordinator.logs;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Shares one copy of a finished build's log among its followers, who all request it when the build ends. Thread-safe. */
final class StoredLogCache {
    private static final long MAX_BYTES = 64 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final Duration MAX_AGE = Duration.ofSeconds(5);

    private final Loader loader;
    private final Cache<BuildId, Optional<byte[]>> logs = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<BuildId, Optional<byte[]>>weigher((build, log) ->
                    ENTRY_OVERHEAD_BYTES + log.map(bytes -> bytes.length).orElse(0))
            .expireAfterWrite(MAX_AGE)
            .build();

    interface Loader {
        Optional<byte[]> loadLog(BuildId build) throws IOException;
    }

    StoredLogCache(Loader loader) {
        this.loader = loader;
    }

    /** Returns the log, which the caller must not modify. An empty result is from a search that started after this call. */
    Optional<byte[]> findLog(BuildId build) throws IOException {
        AtomicBoolean hasSearched = new AtomicBoolean();
        try {
            Optional<byte[]> log = logs.get(build, () -> {
                hasSearched.set(true);
                return loader.loadLog(build);
            });
            if (log.isPresent()) {
                return log;
            }
            logs.invalidate(build);
            return hasSearched.get() ? log : loader.loadLog(build);
        } catch (ExecutionException e) {
            throw (IOException) Objects.requireNonNull(e.getCause());
        }
    }
}

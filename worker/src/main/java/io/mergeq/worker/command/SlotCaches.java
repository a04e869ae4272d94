package io.mergeq.worker.command;

import io.mergeq.sandbox.CacheLayer;
import io.mergeq.sandbox.CompilerCacheExchange;
import io.mergeq.sandbox.LayeredCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The home directories of a worker's slots. None is shared or copied, because tools store the checkout's path in theirs
 * and compare its modification times.
 */
final class SlotCaches {
    private final List<LayeredCache> caches;
    private final CompilerCacheExchange exchange;

    SlotCaches(Path dataDirectory, int slotCount) {
        this.caches = IntStream.range(0, slotCount)
                .mapToObj(index -> new LayeredCache(dataDirectory, Integer.toString(index)))
                .toList();
        this.exchange = new CompilerCacheExchange(dataDirectory, slotCount);
    }

    /** Returns the home directory for the next build of the slot at {@code index}. */
    CacheLayer startLayer(int index, BuildOrigins origins) throws IOException, InterruptedException {
        return caches.get(index).startLayer(origins::isLanded, origins::isDependency);
    }

    CompilerCacheExchange.Storage openCompilerStorage(int index, BuildOrigins origins)
            throws IOException, InterruptedException {
        return exchange.openStorage(index, origins.getOrigin(), origins::isLanded, origins::isDependency);
    }

    void withdrawCompilerStorage(CompilerCacheExchange.Storage storage) {
        exchange.withdrawExport(storage);
    }

    /** Keeps what a passed build wrote, for use once its code has landed. */
    void retainLayer(int index, CacheLayer layer, BuildOrigins origins) throws IOException {
        caches.get(index).retainLayer(layer, origins.getOrigin());
    }
}

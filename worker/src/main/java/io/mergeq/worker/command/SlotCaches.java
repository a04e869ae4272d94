package io.mergeq.worker.command;

import io.mergeq.sandbox.CacheLayer;
import io.mergeq.sandbox.CompilerCacheExchange;
import io.mergeq.sandbox.LayeredCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The home directories of a worker's slots. Each slot has its own, because tools store the checkout's path in theirs. */
final class SlotCaches {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlotCaches.class);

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
        CacheLayer layer = caches.get(index).startLayer(origins::isLanded, origins::isDependency, caches);
        try {
            return exchange.importEntries(layer, origins::isLanded, origins::isDependency);
        } catch (IOException e) {
            LOGGER.warn("Building without the cached files of other slots: {}", e.toString());
            return layer;
        }
    }

    /** Keeps what a passed build wrote, for use once its code has landed. */
    void retainLayer(int index, CacheLayer layer, BuildOrigins origins) throws IOException, InterruptedException {
        List<String> origin = origins.createOrigin();
        caches.get(index).retainLayer(layer, origin);
        exchange.exportEntries(layer, origin);
    }
}

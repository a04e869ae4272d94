package io.mergeq.worker.command;

import io.mergeq.sandbox.CacheLayer;
import io.mergeq.sandbox.CompilerCacheExchange;
import io.mergeq.sandbox.LayeredCache;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The home directories of the workspaces of one {@link CheckoutKey}. None is shared or copied, because tools store the checkout's path in theirs
 * and compare its modification times.
 */
final class SlotCaches {
    private final Path dataDirectory;
    private final CheckoutKey key;
    private final CompilerCacheExchange exchange;

    SlotCaches(Path dataDirectory, CheckoutKey key, int slotCount) {
        this.dataDirectory = dataDirectory;
        this.key = key;
        this.exchange = new CompilerCacheExchange(dataDirectory, key.formatName("exchange"), slotCount);
    }

    /** Returns the home directory for the next build of the slot at {@code index}. */
    CacheLayer startLayer(int index, BuildOrigins origins) throws IOException, InterruptedException {
        return getCache(index).startLayer(origins::isLanded, origins::isDependency);
    }

    CompilerCacheExchange.Storage openCompilerStorage(int index, BuildOrigins origins)
            throws IOException, InterruptedException {
        return exchange.openStorage(index, origins.getOrigin(), origins::isLanded, origins::isDependency);
    }

    void withdrawCompilerStorage(CompilerCacheExchange.Storage storage) {
        exchange.withdrawExport(storage);
    }

    /** Empties the cache of the idle slot at {@code index}. */
    void evictCache(int index) throws IOException, InterruptedException {
        getCache(index).deleteFiles();
        exchange.evictExports(index);
    }

    /** Keeps what a passed build wrote, for use once its code has landed. */
    void retainLayer(int index, CacheLayer layer, BuildOrigins origins) throws IOException {
        getCache(index).retainLayer(layer, origins.getOrigin());
    }

    private LayeredCache getCache(int index) {
        return new LayeredCache(dataDirectory, key.formatName(Integer.toString(index)));
    }
}

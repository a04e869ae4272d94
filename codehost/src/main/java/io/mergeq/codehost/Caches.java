package io.mergeq.codehost;

import com.google.common.cache.Cache;
import java.util.function.Supplier;

/** Fills caches from requests. Unlike {@link Cache#get}, it leaves a {@link CodeHostException} unwrapped. */
public final class Caches {
    private Caches() {}

    public static <K, V> V loadValue(Cache<K, V> cache, K key, Supplier<V> loader) {
        V value = cache.getIfPresent(key);
        if (value == null) {
            value = loader.get();
            cache.put(key, value);
        }
        return value;
    }
}

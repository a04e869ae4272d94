package io.mergeq.coordinator.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.model.QueueName;
import java.time.Duration;
import java.util.function.Function;

/** One value for each queue that is in use, created on demand, and discarded when memory is short. It is thread-safe. */
final class QueueCache<V> {
    /** Above the number of queues that are active at the scale target. */
    private static final int MAX_QUEUE_COUNT = 256;

    private final Cache<Key, V> values = CacheBuilder.newBuilder()
            .maximumSize(MAX_QUEUE_COUNT)
            .softValues()
            .expireAfterAccess(Duration.ofHours(1))
            .build();
    private final Function<QueueService, V> factory;
    private final QueueService cluster;
    private final V defaultValue;

    /** {@code firstSequence} distinguishes a queue from a removed one of the same name. */
    private record Key(QueueName name, long firstSequence) {}

    QueueCache(QueueService cluster, Function<QueueService, V> factory) {
        this.cluster = cluster;
        this.factory = factory;
        this.defaultValue = factory.apply(cluster);
    }

    V getValue(QueueAccess.Grant grant) {
        return grant.getName().equals(QueueName.DEFAULT)
                ? defaultValue
                : values.asMap()
                        .computeIfAbsent(
                                new Key(grant.getName(), grant.firstSequence()),
                                key -> factory.apply(cluster.forQueue(key.name())));
    }
}

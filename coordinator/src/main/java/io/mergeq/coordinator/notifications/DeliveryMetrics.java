package io.mergeq.coordinator.notifications;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/** The meters of one receiver. Only the leader's change. */
final class DeliveryMetrics implements AutoCloseable {
    final Counter delivered;
    final Counter failed;
    final Counter gaps;

    /** The time of the notification that is being delivered, or {@link Long#MAX_VALUE}. */
    volatile long pendingSinceMs = Long.MAX_VALUE;

    private final MeterRegistry registry;
    private final Gauge lag;

    DeliveryMetrics(MeterRegistry registry, String receiver) {
        this.registry = registry;
        delivered =
                createCounter("mergeq.notifications.delivered", "Notifications that the receiver accepted", receiver);
        failed = createCounter("mergeq.notification.failures", "Failed attempts to deliver a notification", receiver);
        gaps = createCounter(
                "mergeq.notification.gaps", "Times that events or problems expired before their delivery", receiver);
        lag = Gauge.builder(
                        "mergeq.notification.lag",
                        () -> Math.max(0, System.currentTimeMillis() - pendingSinceMs) / 1000.0)
                .description("The age of the notification that is being delivered")
                .baseUnit("seconds")
                .tag("receiver", receiver)
                .register(registry);
    }

    @Override
    public void close() {
        List.of(delivered, failed, gaps, lag).forEach(registry::remove);
    }

    private Counter createCounter(String name, String description, String receiver) {
        return Counter.builder(name)
                .description(description)
                .tag("receiver", receiver)
                .register(registry);
    }
}

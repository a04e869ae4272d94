package io.mergeq.coordinator.monitoring;

import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.reporting.QueueDescriber;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sums over all queues. They name no queue, so they need no credentials, and their number is constant. */
final class ClusterMetrics {
    private static final Duration STALLED_AGE = Duration.ofHours(1);
    private static final Duration STALLED_INTERVAL = Duration.ofMinutes(30);

    private final MeterRegistry registry;
    private final QueueService service;
    private final QueueDescriber describer;
    private final InstantSource clock;
    private Map<String, Progress> progressByQueue = Map.of();
    private volatile @Nullable Sample sample;

    private record Progress(long landedCount, long sinceMs) {}

    private record Sample(List<QueueDetail> queues, long stalledCount) {}

    ClusterMetrics(MeterRegistry registry, QueueService service, ClusterHealth health, InstantSource clock) {
        this.registry = registry;
        this.service = service;
        this.describer = new QueueDescriber(Optional.empty(), health);
        this.clock = clock;
    }

    /** Samples the read copy. The series appear with the first sample, so that a restart does not report them as 0. */
    void sampleQueues() throws InterruptedException, ExecutionException {
        List<QueueDetail> queues = service.readCopy(
                        (queue, submissions) -> describer.describeQueues(queue.getCluster().getQueues().stream()
                                .filter(each -> !each.getSettings().isPattern())))
                .get();
        long nowMs = clock.millis();
        Map<String, Progress> previous = progressByQueue;
        progressByQueue = queues.stream()
                .collect(Collectors.toMap(
                        QueueDetail::name,
                        queue -> Optional.ofNullable(previous.get(queue.name()))
                                .filter(progress -> progress.landedCount() == queue.landedCount())
                                .orElseGet(() -> new Progress(queue.landedCount(), nowMs))));
        boolean isFirstSample = sample == null;
        sample = new Sample(
                queues,
                queues.stream()
                        .filter(queue -> isOtherQueue(queue) && isStalled(queue, nowMs))
                        .count());
        if (isFirstSample) {
            registerGauges();
        }
    }

    private boolean isStalled(QueueDetail queue, long nowMs) {
        return queue.oldestAcceptedAtMs() != null
                && nowMs - queue.oldestAcceptedAtMs() > STALLED_AGE.toMillis()
                && nowMs
                                - Objects.requireNonNull(progressByQueue.get(queue.name()))
                                        .sinceMs()
                        > STALLED_INTERVAL.toMillis()
                && !queue.conditions().contains(QueueDetail.Condition.PAUSED);
    }

    /** The default queue has series and alerts of its own. */
    private static boolean isOtherQueue(QueueDetail queue) {
        return !queue.name().equals(QueueNames.DEFAULT);
    }

    private void registerGauges() {
        addGauge(
                "mergeq.queues",
                "Queues, without patterns",
                Tags.empty(),
                latest -> latest.queues().size());
        addGauge(
                "mergeq.cluster.pending.changes",
                "Changes in all queues",
                Tags.empty(),
                latest -> latest.queues().stream()
                        .mapToLong(QueueDetail::pendingCount)
                        .sum());
        addConditionGauge("stalled", Sample::stalledCount);
        for (QueueDetail.Condition condition : QueueDetail.Condition.values()) {
            addConditionGauge(
                    ApiJson.formatEnum(condition),
                    latest -> latest.queues().stream()
                            .filter(queue ->
                                    isOtherQueue(queue) && queue.conditions().contains(condition))
                            .count());
        }
    }

    private void addConditionGauge(String condition, ToLongFunction<Sample> reader) {
        addGauge(
                "mergeq.other.queues",
                "Queues other than default that have the condition",
                Tags.of("condition", condition),
                reader);
    }

    private void addGauge(String name, String description, Tags tags, ToLongFunction<Sample> reader) {
        Gauge.builder(name, () -> reader.applyAsLong(Objects.requireNonNull(sample)))
                .description(description)
                .tags(tags)
                .register(registry);
    }
}

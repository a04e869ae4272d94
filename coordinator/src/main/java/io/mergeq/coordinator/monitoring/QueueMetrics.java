package io.mergeq.coordinator.monitoring;

import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueDetail;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats the series of individual queues. Their labels name the queues, so only users who may read those get them. */
public final class QueueMetrics {
    /** Bounds the number of series, since anybody who can push a branch of a pattern adds a queue. */
    static final int MAX_QUEUE_COUNT = 250;

    private static final Comparator<QueueDetail> IMPORTANCE = Comparator.comparing((QueueDetail queue) ->
                    queue.pendingCount() > 0 && !queue.conditions().isEmpty())
            .thenComparingInt(QueueDetail::pendingCount)
            .thenComparing(QueueDetail::hasActivity)
            .thenComparingLong(QueueDetail::landedCount);

    private QueueMetrics() {}

    /** Returns the metrics of the busiest of {@code queues} in the Prometheus text format. */
    public static String formatMetrics(List<QueueDetail> queues, long nowMs) {
        List<QueueDetail> selected = queues.stream()
                .filter(queue -> !queue.hasPattern())
                .sorted(IMPORTANCE.reversed())
                .limit(MAX_QUEUE_COUNT)
                .toList();
        StringBuilder text = new StringBuilder();
        addFamily(
                text,
                "pending_changes",
                "gauge",
                "Changes in the queue",
                selected,
                queue -> Map.of("", (long) queue.pendingCount()));
        addFamily(
                text,
                "oldest_pending_age_seconds",
                "gauge",
                "Age of the oldest pending change",
                selected,
                queue -> Map.of(
                        "", Math.max(0, nowMs - Objects.requireNonNullElse(queue.oldestAcceptedAtMs(), nowMs)) / 1000));
        addFamily(
                text,
                "slots",
                "gauge",
                "Slots that the queue's builds hold",
                selected,
                queue -> Map.of("", (long) queue.slotCount()));
        addFamily(
                text,
                "final_changes_total",
                "counter",
                "Changes that reached a final state",
                selected,
                queue -> Map.of(
                        ",state=\"landed\"",
                        queue.landedCount(),
                        ",state=\"failed\"",
                        queue.failedCount(),
                        ",state=\"cancelled\"",
                        queue.cancelledCount()));
        addFamily(
                text,
                "condition",
                "gauge",
                "1 while the condition holds",
                selected,
                queue -> queue.conditions().stream()
                        .collect(Collectors.toMap(
                                condition -> ",condition=\"" + ApiJson.formatEnum(condition) + "\"", condition -> 1L)));
        return text.toString();
    }

    /** {@code reader} maps the text of each series' further labels to its value. */
    private static void addFamily(
            StringBuilder text,
            String name,
            String type,
            String description,
            List<QueueDetail> queues,
            Function<QueueDetail, Map<String, Long>> reader) {
        text.append("# HELP mergeq_queue_" + name + " " + description + "\n");
        text.append("# TYPE mergeq_queue_" + name + " " + type + "\n");
        for (QueueDetail queue : queues) {
            // A queue's name has printable ASCII characters other than the backslash.
            String label = queue.name().replace("\"", "\\\"");
            reader.apply(queue)
                    .forEach((labels, value) -> text.append(
                            "mergeq_queue_" + name + "{queue=\"" + label + "\"" + labels + "} " + value + "\n"));
        }
    }
}

package io.mergeq.coordinator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueOptions;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.http.InMemoryQueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.QueueView;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QueueMetricsTest {
    @Test
    void keepsBusiestQueuesWithinLimit() {
        List<QueueDetail> queues = IntStream.range(0, 1_000)
                .mapToObj(index -> new QueueDetail(
                        "q\"" + index,
                        null,
                        "main",
                        null,
                        QueueOptions.NONE,
                        index,
                        0,
                        0,
                        0,
                        0,
                        1_000L,
                        null,
                        index == 1 ? List.of(QueueDetail.Condition.OUTAGE) : List.of()))
                .toList();

        List<String> lines = QueueMetrics.formatMetrics(queues, 8_000).lines().toList();

        assertThat(lines)
                .filteredOn(line -> line.startsWith("mergeq_queue_pending_changes"))
                .hasSize(QueueMetrics.MAX_QUEUE_COUNT);
        assertThat(lines)
                .contains(
                        "mergeq_queue_oldest_pending_age_seconds{queue=\"q\\\"999\"} 7",
                        "mergeq_queue_condition{queue=\"q\\\"1\",condition=\"outage\"} 1");
    }

    @Test
    void queueIsStalledWhileOldChangeWaitsWithoutLandingOrPause() throws Exception {
        InMemoryQueueService service = new InMemoryQueueService();
        QueueName tools = new QueueName("tools");
        service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        service.applyCommand(new Control.SetQueue(tools, QueueSettings.INITIAL.withMainline("", "tools"), "admin"));
        ChangeSpec spec = new ChangeSpec(new ChangeId("a"), "li", "", List.of("t"), 1, null);
        service.applyCommand(Command.InQueue.addressCommand(
                tools,
                new Command.SubmitChange(
                        new Submission(spec, new Payload("simulation/1", "{}", List.of()), "li", "digest"))));
        AtomicLong nowMs =
                new AtomicLong(service.readState(QueueView::getTimeMs).join());
        InstantSource clock = () -> Instant.ofEpochMilli(nowMs.get());
        MeterRegistry registry = new SimpleMeterRegistry();
        ClusterMetrics metrics = new ClusterMetrics(registry, service, new ClusterHealth(clock), clock);
        List<Double> values = new ArrayList<>();

        for (int step = 0; step < 4; step++) {
            if (step == 3) {
                service.applyCommand(
                        Command.InQueue.addressCommand(tools, new Control.PauseLanding("freeze", "admin")));
            }
            metrics.sampleQueues();
            values.add(registry.get("mergeq.other.queues")
                    .tag("condition", "stalled")
                    .gauge()
                    .value());
            nowMs.addAndGet(Duration.ofMinutes(40).toMillis());
        }

        assertThat(values).containsExactly(0.0, 0.0, 1.0, 0.0);
        assertThat(registry.get("mergeq.cluster.pending.changes").gauge().value())
                .isEqualTo(1);
    }
}

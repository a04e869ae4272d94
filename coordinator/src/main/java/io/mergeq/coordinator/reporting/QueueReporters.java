package io.mergeq.coordinator.reporting;

import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import java.time.Clock;

/** The reporters of one queue, which share its recent outcomes. */
public record QueueReporters(
        ChangeExplainer explainer, ChangeSearch search, StatisticsReporter statistics, TestReporter tests) {
    public static QueueReporters create(
            QueueService service, ClusterHealth health, SlotTimeSums slotTimes, Clock clock) {
        RecentOutcomes outcomes = new RecentOutcomes(service::getHistory);
        return new QueueReporters(
                new ChangeExplainer(service, health.forQueue(service.getQueueName()), outcomes, clock),
                new ChangeSearch(service, outcomes),
                new StatisticsReporter(service, outcomes, slotTimes),
                new TestReporter(service, outcomes));
    }
}

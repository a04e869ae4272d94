package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueMonitorTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final InMemoryQueueService service = new InMemoryQueueService();

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void countsOnlyNewEventsWithWrongWallClock(int clockErrorHours) {
        service.readySequence = new CompletableFuture<>();
        service.applyCommand(new Command.InitializeQueue(1));
        service.applyCommand(new Command.OpenSession(SESSION, "worker", 1));
        landChange(1);
        landChange(2);
        long replayedSequence = service.getHistory().getLastEventSequence();

        Clock clock = Clock.offset(Clock.systemUTC(), Duration.ofHours(clockErrorHours));
        try (QueueMonitor monitor = QueueMonitor.start(service, new ClusterHealth(Clock.systemUTC()), clock)) {
            // This change lands before the monitor's thread learns that the replay has ended.
            landChange(3);
            service.readySequence.complete(replayedSequence);

            awaitMetric(monitor, "mergeq_final_changes_total{state=\"landed\"} 3.0");
            awaitMetric(monitor, "mergeq_land_latency_seconds_count 1");
        }
    }

    private void landChange(int buildId) {
        ChangeId id = new ChangeId("change-" + buildId);
        ChangeSpec spec = new ChangeSpec(id, "author", "", List.of("target"), 1, null);
        service.applyCommand(new Command.SubmitChange(
                new Submission(spec, new Payload("test", "", List.of()), "author", id.toString())));
        service.applyCommand(new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of()));
        service.applyCommand(
                new Command.FinishBuild(new BuildId(buildId), SESSION, BuildReport.of(BuildResult.PASSED)));
    }

    private static void awaitMetric(QueueMonitor monitor, String expectedLine) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(monitor.formatMetrics().lines()).contains(expectedLine));
    }
}

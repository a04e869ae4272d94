package io.mergeq.coordinator.notifications;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.ReceiverConfig;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.ProblemReport;
import io.mergeq.core.state.NotificationState;
import io.mergeq.replication.ReplicationStatus;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReceiverSenderTest {
    @AutoClose
    private final StubReceiver receiver = new StubReceiver();

    private final NotificationFixture queue = new NotificationFixture();
    private final DeliveryMetrics metrics = new DeliveryMetrics(new SimpleMeterRegistry(), "chat");
    private ReceiverConfig config = NotificationFixture.createConfig(receiver.getUrl());
    private ReceiverSender sender = createSender();

    @BeforeEach
    void addReceiver() {
        queue.applyCommand(new Command.AddReceiver(Notifier.createEndCursor(queue.service, readState(), "chat")));
    }

    @Test
    void newLeaderContinuesWithTheFailedNotificationAndItsId() throws InterruptedException {
        queue.failChange("a");
        runStep();
        receiver.setStatus(500);
        queue.failChange("b");
        queue.failChange("c");
        runStep();

        receiver.setStatus(200);
        sender = createSender();
        runStep();

        assertThat(receiver.listValues("change")).containsExactly("a", "b", "b", "c");
        assertThat(receiver.requests.get(2)).isEqualTo(receiver.requests.get(1));
        assertThat(receiver.listValues("id"))
                .containsOnlyOnce(receiver.listValues("id").get(3));
    }

    @Test
    void newLeaderDeliversAProblemThatHasEndedMeanwhile() throws InterruptedException {
        receiver.setStatus(503);
        queue.applyCommand(
                new Command.RecordProblems(List.of(new ProblemReport("worker_disk_full", null, "full", 5)), List.of()));
        runStep();
        queue.applyCommand(new Command.RecordProblems(List.of(), List.of(1L)));

        receiver.setStatus(200);
        sender = createSender();
        runStep();

        assertThat(receiver.listValues("id")).containsExactly("problem-lineage-1-5", "problem-lineage-1-5");
        assertThat(readState().problems()).isEmpty();
    }

    @Test
    void waitsForRetryAfter() throws InterruptedException {
        receiver.response = new StubReceiver.Response(429, Map.of("Retry-After", "20"), "rate_limited");
        queue.failChange("a");
        runStep();
        queue.advanceTime(Duration.ofSeconds(19));
        runStep();

        assertThat(receiver.requests).hasSize(1);

        queue.advanceTime(Duration.ofSeconds(1));
        runStep();

        assertThat(receiver.requests).hasSize(2);
    }

    @Test
    void lastingFailureIsAProblemUntilADeliverySucceeds() throws InterruptedException {
        receiver.response = new StubReceiver.Response(410, Map.of(), "channel_is_archived");
        queue.failChange("a");
        runStep();

        assertThat(sender.findProblem()).isEmpty();

        queue.advanceTime(ReceiverSender.PROBLEM_DELAY);
        runStep();

        assertThat(sender.findProblem()).contains("receiver chat fails: status 410 (channel_is_archived)");
        assertThat(metrics.failed.count()).isEqualTo(2);

        receiver.setStatus(200);
        queue.advanceTime(Duration.ofMinutes(1));
        runStep();

        assertThat(sender.findProblem()).isEmpty();
        assertThat(metrics.delivered.count()).isEqualTo(1);
    }

    @Test
    void correctedUrlGetsTheBacklogWithoutDelay() throws InterruptedException {
        receiver.setStatus(404);
        queue.failChange("a");
        runStep();

        try (StubReceiver corrected = new StubReceiver()) {
            config = NotificationFixture.createConfig(corrected.getUrl());
            runStep();

            assertThat(corrected.listValues("change")).containsExactly("a");
        }
    }

    @Test
    void discardedBacklogIsNotSent() throws InterruptedException {
        receiver.setStatus(400);
        queue.failChange("a");
        queue.failChange("b");
        runStep();
        queue.applyCommand(new Command.AdvanceReceiver(Notifier.createEndCursor(queue.service, readState(), "chat")));
        receiver.setStatus(200);
        queue.failChange("c");
        runStep();

        assertThat(receiver.listValues("change")).containsExactly("a", "c");
    }

    @Test
    void deposedLeaderSendsNothing() throws InterruptedException {
        queue.failChange("a");
        queue.service.role = ReplicationStatus.Role.FOLLOWER;
        runStep();

        assertThat(receiver.requests).isEmpty();
    }

    @Test
    void countsProblemsThatExpiredBeforeTheirDelivery() throws InterruptedException {
        config = NotificationFixture.createConfig(receiver.getUrl(), "tools");
        ProblemReport report = new ProblemReport("commit_missing", "default", "missing", 5);
        for (long number = 0; number <= NotificationState.MAX_PROBLEM_BACKLOG; number++) {
            queue.applyCommand(new Command.RecordProblems(List.of(report), List.of(number)));
        }
        runStep();

        assertThat(metrics.gaps.count()).isEqualTo(1);
        assertThat(receiver.requests).isEmpty();
    }

    private ReceiverSender createSender() {
        return new ReceiverSender(config, queue.factory, metrics, queue);
    }

    private void runStep() throws InterruptedException {
        sender.runStep(config, readState());
    }

    private NotificationState readState() {
        return Notifier.readState(queue.service);
    }
}

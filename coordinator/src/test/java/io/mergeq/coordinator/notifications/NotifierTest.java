package io.mergeq.coordinator.notifications;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiException;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.ReceiverList;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.NotificationsFile;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.RecordedProblem;
import io.mergeq.replication.ReplicationStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NotifierTest {
    @AutoClose
    private final StubReceiver chat = new StubReceiver();

    @AutoClose
    private final StubReceiver other = new StubReceiver();

    private final NotificationFixture queue = new NotificationFixture();
    private final ClusterHealth health = new ClusterHealth(InstantSource.system());
    private Path file;
    private Notifier notifier;

    @BeforeEach
    void createNotifier(@TempDir Path directory) {
        file = directory.resolve(NotificationsFile.FILE_NAME);
        notifier = new Notifier(
                ClusterDefinition.createOnFreePorts(1, 10).createCoordinatorConfig(0, directory),
                new NotificationsFile(Optional.of(directory.resolve("coordinator.yaml"))),
                queue.service,
                health,
                queue);
    }

    @AfterEach
    void closeNotifier() {
        notifier.close();
    }

    @Test
    void newReceiverGetsNoEarlierEventOrProblem() throws IOException {
        queue.failChange("earlier");
        health.addCheck(HealthProblem.Kind.WORKER_DISK_FULL, () -> Optional.of("full"));
        writeReceivers(formatReceiver("chat", chat));
        queue.failChange("later");
        chat.awaitRequests(1);

        assertThat(chat.listValues("change")).containsExactly("later");
    }

    @Test
    void blockedReceiverDelaysNoOther() throws IOException {
        chat.responseGate = new CompletableFuture<>();
        writeReceivers(formatReceiver("chat", chat) + formatReceiver("other", other));
        queue.failChange("a");
        chat.awaitRequests(1);
        queue.failChange("b");
        other.awaitRequests(2);

        assertThat(other.listValues("change")).containsExactly("a", "b");
        assertThat(chat.listValues("change")).containsOnly("a");
    }

    @Test
    void flappingProblemIsRecordedOnceAndAgainAfterItHasEnded() throws IOException {
        chat.setStatus(500);
        writeReceivers(formatReceiver("chat", chat));
        for (boolean isPresent : List.of(true, false, true, false)) {
            setProblemPresent(isPresent);
        }

        assertThat(listProblems()).extracting(RecordedProblem::ended).containsExactly(false);

        queue.advanceTime(ProblemRecorder.END_DELAY);
        notifier.runStep();
        setProblemPresent(true);

        assertThat(listProblems())
                .filteredOn(problem -> problem.report().kind().equals("worker_disk_full"))
                .extracting(RecordedProblem::ended)
                .containsExactly(true, false);
    }

    @Test
    void receiverThatTheFileLacksIsAProblemUntilItIsDiscarded() throws IOException {
        writeReceivers(formatReceiver("chat", chat));
        queue.service.role = ReplicationStatus.Role.FOLLOWER;
        Files.delete(file);
        notifier.runStep();
        queue.advanceTime(ReceiverSender.PROBLEM_DELAY);
        ReceiverAdministration administration = notifier.createAdministration();

        assertThat(findProblem().orElseThrow()).contains("lacks receiver chat", "mergeq notifications discard chat");
        assertThat(administration.listReceivers().receivers())
                .extracting(ReceiverList.Receiver::state)
                .containsExactly(ReceiverList.ReceiverState.MISSING);

        queue.applyCommand(administration.createDiscardCommand("chat", null));

        assertThat(findProblem()).isEmpty();
        assertThat(administration.listReceivers().receivers()).isEmpty();
    }

    @Test
    void delayedDiscardKeepsLaterNotifications() throws IOException {
        writeReceivers(formatReceiver("chat", chat));
        ReceiverAdministration administration = notifier.createAdministration();
        queue.failChange("earlier");
        String cursor = administration.listReceivers().cursor();
        Command firstAttempt = administration.createDiscardCommand("chat", cursor);

        queue.failChange("later");

        assertThat(administration.createDiscardCommand("chat", cursor))
                .isEqualTo(firstAttempt)
                .isNotEqualTo(administration.createDiscardCommand("chat", null));
        assertThatThrownBy(() -> administration.createDiscardCommand("chat", "0.999999.0"))
                .isInstanceOf(ApiException.class);
    }

    @Test
    void invalidFileIsAProblemAndKeepsItsReceivers() throws IOException {
        writeReceivers(formatReceiver("chat", chat));
        writeReceivers("  - name: chat\n");

        assertThat(findProblem().orElseThrow()).contains("notifications.yaml:3: receivers.url: is required");
        assertThatThrownBy(() -> notifier.createAdministration().testReceiver("chat", "admin"))
                .isInstanceOf(ApiException.class);

        chat.awaitRequests(1);

        assertThat(chat.listValues("kind")).containsOnly("notifications_failing");
    }

    private static String formatReceiver(String name, StubReceiver receiver) {
        return "  - {name: " + name + ", url: '" + receiver.getUrl() + "'}\n";
    }

    /** The steps record the problems, add the cursors and pass them to the senders. */
    private void writeReceivers(String receivers) throws IOException {
        Files.writeString(file, "format: mergeq-notifications/1\nreceivers:\n" + receivers);
        for (int step = 0; step < 3; step++) {
            health.runChecks();
            notifier.runStep();
        }
    }

    private void setProblemPresent(boolean isPresent) {
        health.addCheck(
                HealthProblem.Kind.WORKER_DISK_FULL, () -> Optional.of("full").filter(unused -> isPresent));
        health.runChecks();
        notifier.runStep();
    }

    private List<RecordedProblem> listProblems() {
        return Notifier.readState(queue.service).problems();
    }

    private Optional<String> findProblem() {
        notifier.runStep();
        health.runChecks();
        return health.findProblem(HealthProblem.Kind.NOTIFICATIONS_FAILING).map(HealthProblem::message);
    }
}

package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.coordinator.QueueService;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery loses the entries that funded running builds. {@link VirtualWorker} checks that no build id starts twice. */
class EpochTest {
    private static final int NEW_BUILD_DURATION_S = 200;

    private final VirtualCluster cluster = new VirtualCluster(1);
    private final VirtualWorker worker = cluster.addWorker("worker", VirtualCluster.BUDGET);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changesLandOnlyFromTheirOwnBuilds(boolean losesEveryEntry) {
        int entryCount = startBuildsToLose();

        cluster.recoverFromEntries(losesEveryEntry ? 0 : entryCount);
        submitChanges("new", NEW_BUILD_DURATION_S);
        cluster.loop.advanceTime(NEW_BUILD_DURATION_S * 1_000L);
        assertThat(cluster.getLandedCount()).isZero();
        cluster.loop.advanceTime(70_000);

        assertThat(cluster.getLandedCount()).isEqualTo(VirtualCluster.BUDGET);
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();
        assertThat(cluster.getLedger().getSessions()).map(WorkerSession::id).containsExactly(new SessionId("worker/2"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void budgetHoldsWhileAnUnreachableWorkerRunsLostBuilds(int recoveryCount) {
        int entryCount = startBuildsToLose();
        worker.lossProbability = 1;
        for (int index = 0; index < recoveryCount; index++) {
            cluster.recoverFromEntries(index == 0 ? entryCount : cluster.consensus.getEntryCount());
            cluster.loop.advanceTime(1_000);
        }
        VirtualWorker other = cluster.addWorker("other", VirtualCluster.BUDGET);
        submitChanges("new", NEW_BUILD_DURATION_S);

        for (int elapsedS = 0; elapsedS < 70; elapsedS++) {
            cluster.loop.advanceTime(1_000);
            assertThat(worker.runningBuilds.size() + other.runningBuilds.size())
                    .isLessThanOrEqualTo(VirtualCluster.BUDGET);
        }
        assertThat(other.runningBuilds).hasSize(VirtualCluster.BUDGET);
    }

    @Test
    void nothingIsFundedWhileRunsOfALostQueueAreOpen() {
        cluster.hasLostCiRuns = true;
        cluster.recoverFromEntries(startBuildsToLose());
        submitChanges("new", NEW_BUILD_DURATION_S);

        cluster.loop.advanceTime(600_000);
        assertThat(cluster.getLedger().getChargedBuilds()).isEmpty();

        cluster.hasLostCiRuns = false;
        cluster.loop.advanceTime(5_000);
        assertThat(cluster.getLedger().getChargedBuilds()).hasSize(VirtualCluster.BUDGET);
    }

    @Test
    void epochSurvivesAFailedFirstTermAndStartsOnlyOnce() {
        startBuildsToLose();
        cluster.consensus.failsProposals = true;
        cluster.recoverFromEntries(cluster.consensus.getEntryCount());
        cluster.loop.advanceTime(1_000);
        cluster.consensus.failsProposals = false;

        cluster.consensus.electLeader("b");
        cluster.loop.advanceTime(70_000);
        cluster.consensus.electLeader("c");
        cluster.loop.advanceTime(200_000);

        assertThat(cluster.getFinalBuilds("old-0"))
                .map(build -> build.completion().report().result())
                .isEqualTo(List.of(BuildResult.CANCELLED, BuildResult.PASSED));
    }

    @Test
    void sessionThatADelayedHeartbeatOpensAgainStopsItsLostBuilds() {
        startBuildsToLose();
        cluster.recoverFromEntries(0);
        cluster.loop.advanceTime(100);

        cluster.controllers.get("a").getWorkerGateway().receiveMessage(message -> {}, worker.sentMessages.get(0));
        cluster.loop.advanceTime(10_000);

        assertThat(cluster.getLedger().findSession(new SessionId("worker/1"))).isNotNull();
        assertThat(worker.runningBuilds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossOfMajorityPausesLandingIfCancellationsMayBeLost(boolean hasPendingChanges) {
        int entryCount = startBuildsToLose();
        cluster.consensus.lossTimeMs = Optional.of(0L);

        cluster.recoverFromEntries(hasPendingChanges ? cluster.consensus.getEntryCount() : entryCount);
        submitChanges("new", 10);
        cluster.loop.advanceTime(400_000);

        assertThat(cluster.getLandedCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheLossOfAMajorityHoldsChangesUntilTheyAreConfirmed(boolean losesMajority) {
        startBuildsToLose();
        cluster.consensus.lossTimeMs = Optional.of(0L).filter(time -> losesMajority);
        cluster.recoverFromEntries(cluster.consensus.getEntryCount());
        cluster.loop.advanceTime(5_000);

        executeCommand(new Control.ResumeLanding("admin")).join();
        executeCommand(new Control.ConfirmChanges(List.of(new ChangeId("old-0")), "admin"))
                .join();
        cluster.loop.advanceTime(400_000);

        assertThat(cluster.getLandedCount()).isEqualTo(losesMajority ? 1 : VirtualCluster.BUDGET);
    }

    /** A predecessor can hold a change that was submitted again after the recovery, so the time of acceptance does not matter. */
    @ParameterizedTest
    @ValueSource(strings = {"old-0", "new-0"})
    void changeIsCancelledOnlyAfterItsEpochHasTakenTheFence(String id) {
        startBuildsToLose();
        cluster.usesFence = true;
        cluster.recoverFromEntries(cluster.consensus.getEntryCount());
        cluster.loop.advanceTime(5_000);
        submitChanges("new", NEW_BUILD_DURATION_S);
        Command cancellation = new Command.CancelChange(new ChangeId(id), "admin", true);
        MainlineUpdate update = new MainlineUpdate(null, "tip", false, List.of(), false, List.of(), List.of());
        assertThat(executeCommand(new MainlineCommand.UpdateMainline(update, 0, true)))
                .isCompletedWithValue(Optional.empty());
        assertThat(executeCommand(new MainlineCommand.RecordFence(0, "tip"))).isCompleted();

        assertThatThrownBy(executeCommand(cancellation)::join).hasMessageContaining("has taken the fence");
        assertThat(executeCommand(new Command.CancelChange(new ChangeId("unknown"), "admin", true)))
                .isCompletedWithValueMatching(Optional::isPresent);

        assertThat(executeCommand(new MainlineCommand.RecordFence(1, "tip"))).isCompletedWithValue(Optional.empty());
        cluster.restartNodes();
        cluster.loop.advanceTime(5_000);
        assertThat(executeCommand(cancellation)).isCompletedWithValue(Optional.empty());
    }

    @Test
    void lossOfMajorityCancelsPausesAndHoldsInEveryQueue() {
        QueueName name = new QueueName("tools");
        ChangeId id = new ChangeId("other");
        cluster.loop.advanceTime(1_000);
        executeCommand(new Control.SetQueue(name, QueueSettings.INITIAL.withMainline("", "tools"), "admin"))
                .join();
        executeCommand(new Command.InQueue(name, VirtualCluster.createSubmission(id.value(), "x", 100)))
                .join();
        cluster.loop.advanceTime(1_000);
        assertThat(worker.runningBuilds).hasSize(1);
        cluster.usesFence = true;
        cluster.consensus.lossTimeMs = Optional.of(0L);

        cluster.recoverFromEntries(cluster.consensus.getEntryCount());
        cluster.loop.advanceTime(5_000);

        QueueView queue =
                QueueService.requireQueue(cluster.stores.get("a").getView().getCluster(), name);
        assertThat(queue.getLandingPause()).isNotNull();
        assertThat(queue.getMainline().getHeldChanges())
                .singleElement()
                .satisfies(change -> assertThat(change.getBuildRecords())
                        .map(BuildRecord::result)
                        .containsExactly(BuildResult.CANCELLED));
        assertThat(executeCommand(new Command.InQueue(name, new Command.CancelChange(id, "admin", true))))
                .isCompletedExceptionally();
    }

    private CompletableFuture<Optional<Rejection>> executeCommand(Command command) {
        CompletableFuture<Optional<Rejection>> result = cluster.getService("c").executeCommand(command);
        cluster.loop.advanceTime(100);
        assertThat(result).isDone();
        return result;
    }

    /** Returns the number of entries that precede the builds, and follow the opening of their session. */
    private int startBuildsToLose() {
        cluster.loop.advanceTime(1_000);
        int entryCount = cluster.consensus.getEntryCount();
        submitChanges("old", 100);
        assertThat(worker.runningBuilds).hasSize(VirtualCluster.BUDGET);
        return entryCount;
    }

    private void submitChanges(String idPrefix, double durationS) {
        IntStream.range(0, VirtualCluster.BUDGET)
                .mapToObj(index -> idPrefix + "-" + index)
                .forEach(id -> cluster.submitChange(id, "//" + id, durationS));
    }
}

package io.mergeq.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.mergeq.api.simulation.Defect;
import io.mergeq.api.simulation.SimulatedFarm;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.storage.LoggedEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.SlotLedger;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Interleavings that cost time or reject a good change, which random faults rarely produce. */
class FaultScenarioTest {
    private static final ChangeId LONG_CHANGE = new ChangeId("long");

    private final Environment environment = new Environment(1, line -> {});
    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final FaultInjector faults;
    private final Observations observed;

    FaultScenarioTest(@TempDir Path directory) {
        cluster = new SimulatedCluster(
                environment,
                directory,
                3,
                100,
                /* usesGit= */ false,
                SimulatedCluster.Planning.WITHOUT_GROUPS,
                List.of(QueueName.DEFAULT));
        client = new SimulatedClient(cluster);
        faults = new FaultInjector(cluster);
        observed = cluster.monitor.observed;
        environment.advanceTime(5_000);
    }

    @Test
    void buildsFundedOnDeadWorkersDoNotFailTheChange() {
        IntStream.range(0, 12).forEach(index -> cluster.addWorker(1));
        environment.advanceTime(2_000);
        cluster.workers.forEach(worker -> worker.getProcess().kill());
        environment.advanceTime(1_500);

        loseBuildsWhileOthersComplete(WorkerHost::startProcess);
    }

    @Test
    void buildsAbortedByShutdownsDoNotFailTheChange() {
        IntStream.range(0, 30).forEach(index -> cluster.addWorker(1));
        environment.advanceTime(2_000);

        loseBuildsWhileOthersComplete(WorkerHost::requestShutdown);
    }

    @Test
    void commandForwardedToAPausedLeaderFailsAtTheLeaderChange() {
        QueueService follower = getFollower().controller.getQueueService();
        cluster.getLeader().getProcess().pause(10_000);
        var result = follower.executeCommand(new Control.SetBudget(1, "operator"));
        environment.advanceTime(10);
        cluster.consensus.electLeader();
        environment.advanceTime(1_000);

        assertThat(result).isCompletedExceptionally();
    }

    @Test
    void workerThatReachesOnlyALaggingCoordinatorIsSuspected() {
        CoordinatorHost follower = getFollower();
        WorkerHost worker = cluster.addWorker(1);
        faults.blockLinks(100_000, (source, destination) -> source.equals(worker) && !destination.equals(follower));
        environment.advanceTime(10_000);
        follower.log.stallApply(100_000);
        client.executeCommand(new Control.SetBudget(1, "operator"));
        environment.advanceTime(12_000);

        assertThat(cluster.monitor.getCommittedView().getLedger().getSessions())
                .singleElement()
                .matches(WorkerSession::suspected);
    }

    @Test
    void grantThatIsReadAfterAPauseDoesNotOutlastTheSlot() {
        // The heartbeats are spread over their interval, so that some grants are in flight at any time.
        for (int index = 0; index < 25; index++) {
            cluster.addWorker(1);
            submitChange(new ChangeId("long-" + index), 1_000);
            environment.advanceTime(20);
        }
        environment.advanceTime(3_000);
        SlotLedger ledger = cluster.monitor.getCommittedView().getLedger();
        assertThat(observed.runningExecutions).hasSameSizeAs(cluster.workers);

        // The heartbeats that arrive during this pause are answered just after the workers pause.
        cluster.getCoordinators().forEach(host -> host.getProcess().pause(300));
        environment.advanceTime(300);
        for (WorkerSession session : ledger.getSessions()) {
            cluster.workers.stream()
                    .map(WorkerHost::getProcess)
                    .filter(process -> process.hostName.equals(session.workerName()))
                    .forEach(process -> process.pause(session.leaseMs() * 3 / 4));
        }
        environment.advanceTime(500);
        faults.blockLinks(
                200_000, (source, destination) -> source instanceof WorkerHost || destination instanceof WorkerHost);
        environment.advanceTime(120_000);

        assertThat(ledger.getChargedBuilds()).isEmpty();
    }

    @Test
    void sessionCreatedEarlyInALongOutageLosesNoBuild() {
        cluster.addWorker(8);
        submitChange(LONG_CHANGE, 100);
        environment.advanceTime(2_000);
        Set<BuildId> earlierBuilds = Set.copyOf(observed.fundedBuilds.keySet());

        faults.injectFault(FaultInjector.Fault.QUORUM_LOSS, cluster.getLeader(), 200_000);
        environment.advanceTime(230_000);

        assertThat(Sets.difference(observed.fundedBuilds.keySet(), earlierBuilds))
                .filteredOn(
                        id -> observed.fundedBuilds.get(id).session().value().endsWith("/2"))
                .isNotEmpty()
                .allMatch(id -> observed.executions.containsKey(id) && observed.chargedBuilds.contains(id));
    }

    @Test
    void closedSessionIsNotReopened() {
        WorkerHost worker = cluster.addWorker(1);
        environment.advanceTime(2_000);
        SlotLedger ledger = cluster.monitor.getCommittedView().getLedger();
        WorkerSession session = ledger.getSessions().get(0);
        worker.requestShutdown();
        environment.advanceTime(2_000);
        client.executeCommand(new Command.OpenSession(session.id(), session.workerName(), 1, session.leaseMs()));
        environment.advanceTime(2_000);

        assertThat(client.isIdle()).isTrue();
        assertThat(ledger.getSessions()).isEmpty();
    }

    /** Applies {@code fault} ten times to the worker that holds a good change's build, and requires that the change lands. */
    private void loseBuildsWhileOthersComplete(Consumer<WorkerHost> fault) {
        submitChange(LONG_CHANGE, 100);
        environment.advanceTime(300);
        // Drained between its short builds, so that it does not take over the long one.
        String healthyName = cluster.addWorker(8).getProcess().hostName;
        environment.advanceTime(300);
        for (int index = 0; index < 10; index++) {
            client.executeCommand(new Control.SetWorkerDrained(healthyName, false, "operator"));
            environment.advanceTime(100);
            submitChange(new ChangeId("short-" + index), 0.01);
            environment.advanceTime(250);
            client.executeCommand(new Control.SetWorkerDrained(healthyName, true, "operator"));
            environment.advanceTime(100);
            findLongBuildWorker().ifPresent(fault);
            environment.advanceTime(250);
        }
        environment.advanceTime(300_000);

        assertThat(observed.fundedBuilds.values())
                .filteredOn(build -> build.head().equals(LONG_CHANGE))
                .hasSizeGreaterThanOrEqualTo(8);
        assertThat(observed.verdicts.get(LONG_CHANGE)).isInstanceOf(Verdict.Landed.class);
        var change = cluster.getLeader().store.getHistory().findChange(LONG_CHANGE);
        assertThat(change.outcome().builds())
                .filteredOn(build -> build.result() == BuildResult.LOST)
                .isNotEmpty()
                .noneMatch(build -> build.completion().attributable());
    }

    @Test
    void failureOfARunningBuildIsCommitted() throws Exception {
        cluster.addWorker(1);
        environment.advanceTime(2_000);
        SimulatedFarm farm = new SimulatedFarm(1, 0, List.of(), null, null, /* testReports= */ true);
        SimulationSpec simulation = SimulationSpec.of(600, 0, List.of(new Defect("t", null, null, 0.01)))
                .withEnvironment(new SimulationEnvironment(0, null, 0, 1, List.of(), farm));

        client.submitChange(QueueName.DEFAULT, LONG_CHANGE, List.of("t"), null, simulation);
        environment.advanceTime(10_000);

        assertThat(cluster.getLeader().store.getHistory().readEvents(0, 1_000))
                .map(LoggedEvent::event)
                .filteredOn(QueueEvent.TargetFailed.class::isInstance)
                .hasSize(1);
    }

    private Optional<WorkerHost> findLongBuildWorker() {
        return observed.chargedBuilds.stream()
                .map(observed.fundedBuilds::get)
                .filter(build -> build.head().equals(LONG_CHANGE))
                .flatMap(build -> cluster.workers.stream()
                        .filter(worker -> worker.getProcess().hostName.equals(build.workerName())))
                .findFirst();
    }

    private void submitChange(ChangeId id, double durationS) {
        client.submitChange(
                QueueName.DEFAULT, id, List.of(id.value()), null, SimulationSpec.of(durationS, 0, List.of()));
    }

    private CoordinatorHost getFollower() {
        return cluster.getCoordinators().stream()
                .filter(host -> !host.equals(cluster.getLeader()))
                .findFirst()
                .orElseThrow();
    }
}

package io.mergeq.coordinator.simulation;

import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.control.Controller;
import io.mergeq.coordinator.control.QueueReplica;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.peer.RenewalResult;
import io.mergeq.protocol.storage.EncodedCommand;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A machine that runs the production {@link Controller}, {@link QueueReplica} and {@link QueueStore}. */
final class CoordinatorHost implements Host {
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final ControlSettings settings;
    private final List<Consensus.Snapshot> storedSnapshots = new ArrayList<>();
    private SimulatedProcess process;
    long wallClockErrorMs;
    QueueStore store;
    SimulatedLog log;
    Controller controller;

    CoordinatorHost(SimulatedCluster cluster, ControlSettings settings) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.settings = settings;
    }

    @Override
    public SimulatedProcess getProcess() {
        return process;
    }

    @Override
    public void startProcess() {
        process = new SimulatedProcess(environment, settings.nodeId());
        store = QueueStore.createInMemory();
        InstantSource wallClock =
                () -> Instant.ofEpochMilli(Environment.START_EPOCH_MS + environment.getNowMs() + wallClockErrorMs);
        QueueReplica replica = new QueueReplica(process, process, wallClock, store, settings.policy());
        log = new SimulatedLog(environment, cluster.consensus, process, replica);
        if (!storedSnapshots.isEmpty()) {
            log.loadSnapshot(storedSnapshots.get(storedSnapshots.size() - 1));
        }
        cluster.consensus.putNode(log);
        controller = new Controller(settings, process, log, replica, id -> new PeerStub(cluster.coordinators.get(id)));
        controller.start();
        cluster.remotes
                .keySet()
                .forEach(queue ->
                        cluster.coroutines.add(new SimulatedLander(cluster, this, queue, wallClock).coroutine));
    }

    void saveSnapshot() {
        process.execute(() -> {
            Path directory = cluster.directory.resolve("snapshot-" + cluster.consensus.snapshots.size());
            store.prepareSnapshot().writeTo(directory);
            Consensus.Snapshot snapshot = new Consensus.Snapshot(log.getAppliedCount(), directory);
            storedSnapshots.add(snapshot);
            cluster.consensus.snapshots.add(snapshot);
        });
    }

    /** Replaces the disk with a copy that holds the oldest {@code retainedFraction} of its snapshots. */
    void rollBackDisk(double retainedFraction) {
        storedSnapshots
                .subList((int) (storedSnapshots.size() * retainedFraction), storedSnapshots.size())
                .clear();
    }

    /** Calls the current process from {@code client}, over the network. */
    <T> CompletableFuture<T> callController(SimulatedProcess client, Function<Controller, CompletableFuture<T>> call) {
        return cluster.network.callServer(client, process, () -> call.apply(controller));
    }

    private final class PeerStub implements PeerService {
        private final CoordinatorHost peer;

        PeerStub(CoordinatorHost peer) {
            this.peer = peer;
        }

        @Override
        public CompletableFuture<List<Optional<Rejection>>> executeCommands(List<EncodedCommand> commands) {
            return peer.callController(
                    process, remote -> remote.getPeerService().executeCommands(commands));
        }

        @Override
        public CompletableFuture<RenewalResult> renewLeases(List<SessionId> sessions) {
            return peer.callController(
                    process, remote -> remote.getPeerService().renewLeases(sessions));
        }

        @Override
        public CompletableFuture<Long> readPlanningDelayMs() {
            return peer.callController(
                    process, remote -> remote.getPeerService().readPlanningDelayMs());
        }

        @Override
        public CompletableFuture<Long> readWallTime() {
            return peer.callController(
                    process, remote -> remote.getPeerService().readWallTime());
        }

        @Override
        public CompletableFuture<Integer> readMaxRulesVersion() {
            return peer.callController(
                    process, remote -> remote.getPeerService().readMaxRulesVersion());
        }

        @Override
        public CompletableFuture<Optional<Long>> readStateDigest(long index, int digestVersion) {
            return peer.callController(
                    process, remote -> remote.getPeerService().readStateDigest(index, digestVersion));
        }
    }
}

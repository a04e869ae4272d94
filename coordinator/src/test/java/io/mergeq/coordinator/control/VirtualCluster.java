package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.mapping.SimulationPayloads;
import io.mergeq.api.simulation.SimulationSpec;
import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.PendingLimits;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Policy;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Three production controllers in virtual time. Node "a" leads first, and node "c" is never isolated. */
final class VirtualCluster {
    static final List<String> NODE_IDS = List.of("a", "b", "c");
    static final int BUDGET = 6;

    final VirtualEventLoop loop = new VirtualEventLoop();
    final FakeConsensus consensus = new FakeConsensus(loop);
    final Map<String, Controller> controllers = new HashMap<>();
    final Set<BuildId> startedBuilds = new HashSet<>();
    final Set<BuildId> discardedBuilds = new HashSet<>();
    final Map<String, Integer> sessionCounts = new HashMap<>();
    final Random random;
    final Map<String, QueueStore> stores = new HashMap<>();

    /** Takes effect at the next restart. */
    boolean usesFence;

    /** Creates a cluster with a lease of 60 s, in which each node's wall clock is one hour behind the previous node's. */
    boolean hasLostCiRuns;

    VirtualCluster(long seed) {
        this(seed, (peerId, service) -> service);
    }

    VirtualCluster(long seed, BiFunction<String, PeerService, PeerService> peerDecorator) {
        random = new Random(seed);
        startNodes(Instant.parse("2030-01-01T00:00:00Z"), peerDecorator);
    }

    /** Replaces every coordinator with one that has only the first {@code entryCount} entries. The workers keep running. */
    void recoverFromEntries(int entryCount) {
        discardedBuilds.addAll(startedBuilds);
        consensus.recoverFromEntries(entryCount);
        restartNodes();
    }

    /** Replaces every coordinator with one that replays the log. The workers keep running. */
    void restartNodes() {
        restartNodes((peerId, service) -> service);
    }

    void restartNodes(BiFunction<String, PeerService, PeerService> peerDecorator) {
        consensus.removeNodes();
        stores.clear();
        startNodes(Instant.parse("2030-01-01T00:00:00Z").plusMillis(loop.getNowMs()), peerDecorator);
    }

    /** Like {@link #restartNodes()}, after a downtime that lasts until a majority of the wall clocks show {@code time}. */
    void restartNodesAt(Instant time) {
        consensus.removeNodes();
        stores.clear();
        startNodes(time.plus(Duration.ofHours(1)), (peerId, service) -> service);
    }

    private void startNodes(Instant firstWallTime, BiFunction<String, PeerService, PeerService> peerDecorator) {
        for (String nodeId : NODE_IDS) {
            Instant wallTime = firstWallTime.minus(Duration.ofHours(stores.size()));
            stores.put(nodeId, QueueStore.createInMemory());
            QueueReplica replica = new QueueReplica(
                    loop, loop, Clock.fixed(wallTime, ZoneOffset.UTC), stores.get(nodeId), Policy.SINGLE_PATH);
            replica.setEpochCheck(epoch -> !hasLostCiRuns);
            ControlSettings settings = new ControlSettings(
                    nodeId, BUDGET, 1, Policy.SINGLE_PATH, 60_000, 5_000, 10_000, PendingLimits.NONE, usesFence);
            Controller controller = new Controller(
                    settings,
                    loop,
                    consensus.addNode(nodeId, replica),
                    replica,
                    peerId ->
                            peerDecorator.apply(peerId, controllers.get(peerId).getPeerService()));
            controllers.put(nodeId, controller);
            controller.start();
        }
        consensus.electLeader("a");
        loop.advanceTime(10);
    }

    VirtualWorker addWorker(String name, int slotCount) {
        return new VirtualWorker(this, name, slotCount);
    }

    QueueService getService(String nodeId) {
        return controllers.get(nodeId).getQueueService();
    }

    static Command createSubmission(String id, String target, double durationS) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of(target), 1, null);
        return new Command.SubmitChange(new Submission(
                spec, SimulationPayloads.toPayload(SimulationSpec.of(durationS, 0, List.of())), "author", target));
    }

    void submitChange(String id, String target, double durationS) {
        CompletableFuture<Optional<Rejection>> result =
                getService("c").executeCommand(createSubmission(id, target, durationS));
        loop.advanceTime(100);
        assertThat(result).isCompletedWithValue(Optional.empty());
    }

    SlotLedger getLedger() {
        return stores.get("c").getView().getLedger();
    }

    long getLandedCount() {
        return stores.get("c").getView().getFinalCount(FinalState.LANDED);
    }

    int getPendingCount() {
        return stores.get("c").getView().getPendingChanges().size();
    }

    List<BuildRecord> getFinalBuilds(String changeId) {
        return stores.get("c")
                .getHistory()
                .findChange(new ChangeId(changeId))
                .outcome()
                .builds();
    }
}

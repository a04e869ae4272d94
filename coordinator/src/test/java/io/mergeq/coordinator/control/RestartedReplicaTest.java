package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergeq.coordinator.ControlSettings;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Control;
import io.mergeq.loop.VirtualEventLoop;
import io.mergeq.planner.Policy;
import io.mergeq.protocol.storage.CommandBatch;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RestartedReplicaTest {
    private final VirtualEventLoop loop = new VirtualEventLoop();
    private final FakeConsensus consensus = new FakeConsensus(loop);
    private final Map<String, Controller> controllers = new HashMap<>();
    private final Map<String, PeerService> peers = new HashMap<>();

    @Test
    void restartedFollowerLeadsAtOnceBesideAWrongClock() {
        VirtualCluster.NODE_IDS.forEach(this::startNode);
        consensus.electLeader("a");
        loop.advanceTime(20_000);
        for (String nodeId : List.of("b", "c")) {
            startNode(nodeId).finishReplay();
        }
        loop.advanceTime(1_000);

        consensus.isolateNode("a");
        peers.put("a", Reflection.newProxy(PeerService.class, (proxy, method, arguments) -> new CompletableFuture<>()));
        consensus.electLeader("b");
        loop.advanceTime(100);

        var result = controllers
                .get("b")
                .getQueueService()
                .executeCommand(VirtualCluster.createSubmission("change", "x", 1));
        loop.advanceTime(100);
        assertThat(result).isCompletedWithValue(Optional.empty());
    }

    @Test
    void restartedReplicaServesOnceAMajorityHasItsState() {
        QueueReplica replica = replayLogOnFollower();
        consensus.isolateNode("c");
        assertThat(readBudget("b")).isCompletedExceptionally();

        replica.finishReplay();
        loop.advanceTime(100);

        assertThat(readBudget("b")).isCompletedWithValue(1);
    }

    @Test
    void divergedReplicaServesNothingBesideADeadPeer() {
        QueueReplica replica = replayLogOnFollower();
        consensus.isolateNode("c");
        replica.getStore()
                .applyEntry(new CommandBatch(0, List.of(new Control.SetBudget(2, "nobody"))), transition -> {});

        replica.finishReplay();
        loop.advanceTime(5_000);

        assertThat(readBudget("b")).isCompletedExceptionally();
        assertThat(readBudget("a")).isCompletedWithValue(1);
    }

    @Test
    void restartedReplicaThatHasDivergedStopsOnAnIdleQueue() {
        VirtualCluster.NODE_IDS.forEach(this::startNode);
        consensus.electLeader("a");
        loop.advanceTime(20_000);

        QueueReplica replica = startNode("b");
        replica.startReplay();
        loop.advanceTime(100);
        replica.getStore()
                .applyEntry(new CommandBatch(0, List.of(new Control.SetBudget(2, "nobody"))), transition -> {});
        replica.finishReplay();

        assertThatThrownBy(() -> loop.advanceTime(100)).hasMessageContaining("on a majority of the coordinators");
    }

    private QueueReplica replayLogOnFollower() {
        VirtualCluster.NODE_IDS.forEach(this::startNode);
        consensus.electLeader("a");
        loop.advanceTime(20_000);
        QueueReplica replica = startNode("b");
        replica.startReplay();
        loop.advanceTime(100);
        return replica;
    }

    private CompletableFuture<Integer> readBudget(String nodeId) {
        var budget = controllers
                .get(nodeId)
                .getQueueService()
                .readState(queue -> queue.getLedger().getBudget());
        loop.advanceTime(100);
        return budget;
    }

    private QueueReplica startNode(String nodeId) {
        Instant wallOrigin = Instant.parse("2030-01-01T00:00:00Z").plusSeconds(nodeId.equals("c") ? 3_600 : 0);
        QueueReplica replica = new QueueReplica(
                loop,
                loop,
                () -> wallOrigin.plusMillis(loop.getNowMs()),
                QueueStore.createInMemory(),
                Policy.SINGLE_PATH);
        Controller controller = new Controller(
                new ControlSettings(nodeId, 1, Policy.SINGLE_PATH, 60_000, 5_000, 10_000),
                loop,
                consensus.addNode(nodeId, replica),
                replica,
                peers::get);
        controllers.put(nodeId, controller);
        peers.put(nodeId, controller.getPeerService());
        controller.start();
        return replica;
    }
}

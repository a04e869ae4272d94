package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RulesVersionTest {
    private final Set<String> outdatedNodeIds = new HashSet<>();
    private CompletableFuture<Integer> outdatedAnswer =
            CompletableFuture.failedFuture(new UnsupportedOperationException());

    @Test
    void risesOnlyOnceEveryCoordinatorSupportsIt() {
        outdatedNodeIds.add("c");
        VirtualCluster cluster = new VirtualCluster(1, this::hideRulesVersion);
        cluster.submitChange("a", "x", 1);
        cluster.loop.advanceTime(10_000);
        assertThat(cluster.stores.values())
                .map(store -> store.getView().getRulesVersion())
                .containsOnly(RulesVersion.V4);

        outdatedNodeIds.clear();
        cluster.loop.advanceTime(2_000);
        assertThat(cluster.stores.values())
                .map(store -> store.getView().getRulesVersion())
                .containsOnly(RulesVersion.LATEST);
    }

    /** Otherwise a worker's or client's command can precede the budget, and {@code verify} does not recognize the event log. */
    @Test
    void newLogIsInitializedInTheEntryThatMakesItWritable() {
        VirtualCluster cluster = new VirtualCluster(1);
        cluster.loop.advanceTime(1_000);

        assertThat(cluster.consensus.getCommands(0))
                .containsExactly(
                        new Command.RaiseRulesVersion(RulesVersion.LATEST),
                        new Command.InitializeQueue(VirtualCluster.BUDGET));
    }

    @ParameterizedTest
    @ValueSource(ints = {RulesVersion.V1, RulesVersion.V2, RulesVersion.V3})
    void nothingIsCommittedWhileAPeerRunsAnUnsupportedRelease(int rulesVersion) {
        VirtualCluster cluster = createClusterWithOldLog(rulesVersion);
        outdatedNodeIds.add("c");
        outdatedAnswer = CompletableFuture.completedFuture(rulesVersion);
        cluster.restartNodes(this::hideRulesVersion);
        cluster.addWorker("worker", 1);

        var result = cluster.getService("b").executeCommand(VirtualCluster.createSubmission("new", "x", 1));
        cluster.loop.advanceTime(30_000);

        assertThatThrownBy(result::join).hasMessageContaining("runs release 0.4 or earlier, stop it, upgrade it");
        assertThat(cluster.consensus.getEntryCount()).isEqualTo(1);

        outdatedNodeIds.clear();
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.consensus.getCommands(1))
                .containsExactly(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        assertThat(cluster.getLandedCount()).isEqualTo(1);
    }

    @Test
    void oldLogBecomesWritableBesideADeadPeer() {
        VirtualCluster cluster = createClusterWithOldLog(RulesVersion.V3);
        outdatedNodeIds.add("b");
        cluster.restartNodes(this::hideRulesVersion);
        cluster.addWorker("worker", 1);
        cluster.loop.advanceTime(30_000);

        assertThat(cluster.consensus.getCommands(1)).containsExactly(new Command.RaiseRulesVersion(RulesVersion.V4));
        assertThat(cluster.getLandedCount()).isEqualTo(1);
    }

    @Test
    void recoveryOfAnOldLogRaisesTheVersionAfterItsPause() {
        VirtualCluster cluster = createClusterWithOldLog(RulesVersion.V3);
        cluster.consensus.lossTimeMs = Optional.of(1L);
        cluster.recoverFromEntries(1);
        cluster.loop.advanceTime(1_000);

        assertThat(cluster.consensus.getCommands(1))
                .<Class<?>>map(Command::getClass)
                .containsExactly(
                        Command.StartEpoch.class,
                        Control.PauseLanding.class,
                        Command.RaiseRulesVersion.class,
                        Control.RequireConfirmation.class);
        assertThat(cluster.stores
                        .get("c")
                        .getView()
                        .findUndecidedChange(new ChangeId("old"))
                        .isUnconfirmed())
                .isTrue();
    }

    @Test
    void replicaStopsAtRulesThatItDoesNotKnow() {
        CommandBatch entry = new CommandBatch(1, List.of(new Command.RaiseRulesVersion(RulesVersion.LATEST + 1)));

        assertThatThrownBy(() -> QueueStore.createInMemory().applyEntry(entry, transition -> {}))
                .hasMessageContaining("upgrade this coordinator");
    }

    @Test
    void replicaStopsWhenAMajorityHasAnotherState() {
        VirtualCluster cluster = new VirtualCluster(1);
        submitAndCompareDigests(cluster, "first");
        cluster.stores
                .get("b")
                .applyEntry(new CommandBatch(0, List.of(new Control.SetBudget(1, "nobody"))), transition -> {});

        assertThatThrownBy(() -> submitAndCompareDigests(cluster, "second"))
                .hasMessageContaining("on a majority of the coordinators");
    }

    private static VirtualCluster createClusterWithOldLog(int rulesVersion) {
        VirtualCluster cluster = new VirtualCluster(1);
        cluster.consensus.replaceLog(
                new Command.InitializeQueue(1),
                new Command.RaiseRulesVersion(rulesVersion),
                VirtualCluster.createSubmission("old", "x", 1));
        return cluster;
    }

    private static void submitAndCompareDigests(VirtualCluster cluster, String id) {
        cluster.loop.advanceTime(StateDigests.INTERVAL_MS);
        cluster.submitChange(id, "x", 1);
        cluster.loop.advanceTime(5_000);
    }

    private PeerService hideRulesVersion(String nodeId, PeerService service) {
        return Reflection.newProxy(
                PeerService.class,
                (proxy, method, arguments) ->
                        outdatedNodeIds.contains(nodeId) && method.getName().equals("readMaxRulesVersion")
                                ? outdatedAnswer
                                : method.invoke(service, arguments));
    }
}

package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergeq.coordinator.routing.PeerService;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.protocol.storage.CommandBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RulesVersionTest {
    private final Set<String> outdatedNodeIds = new HashSet<>();

    @Test
    void risesOnlyOnceEveryCoordinatorSupportsIt() {
        outdatedNodeIds.add("c");
        VirtualCluster cluster = new VirtualCluster(1, this::hideRulesVersion);
        cluster.submitChange("a", "x", 1);
        cluster.loop.advanceTime(10_000);
        assertThat(cluster.stores.values())
                .map(store -> store.getView().getRulesVersion())
                .containsOnly(RulesVersion.V1);

        outdatedNodeIds.clear();
        cluster.loop.advanceTime(2_000);
        assertThat(cluster.stores.values())
                .map(store -> store.getView().getRulesVersion())
                .containsOnly(RulesVersion.LATEST);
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
                                ? CompletableFuture.failedFuture(new UnsupportedOperationException())
                                : method.invoke(service, arguments));
    }
}

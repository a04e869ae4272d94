package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.mergeq.coordinator.routing.PeerService;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An open bug: see journal/bugs/k36-early-stamps-and-checkpoints.md. */
class EarlyStampTest {
    @Test
    void leaderStampsItsOwnTimeBesideASlowClockAndASilentPeer() {
        PeerService silentPeer =
                Reflection.newProxy(PeerService.class, (proxy, method, arguments) -> new CompletableFuture<>());
        VirtualCluster cluster = new VirtualCluster(1, (peerId, service) -> peerId.equals("c") ? silentPeer : service);

        cluster.loop.advanceTime(10_000);

        Instant stamp = Instant.ofEpochMilli(cluster.stores.get("a").getView().getTimeMs());
        assertThat(stamp).isAfter("2029-12-31T22:59:00Z");
        assertThatThrownBy(() -> assertThat(stamp).isAfterOrEqualTo("2030-01-01T00:00:00Z"))
                .as("expected to fail")
                .isInstanceOf(AssertionError.class);
    }
}

package io.mergeq.coordinator.http;

import com.google.common.base.Suppliers;
import io.mergeq.api.ApiException;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.CoordinatorList.Coordinator;
import io.mergeq.api.NodeStatus;
import io.mergeq.replication.Membership;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports the health of every coordinator, because the web page may contact only its own. It needs no quorum. */
record CoordinatorRoutes(PeerDirectory peers) {
    private static final long MAX_AGE_MS = 1_000;

    /** The cache limits this to one short-lived thread per coordinator. */
    private static final Executor EXECUTOR = task -> new Thread(task, "health-probe").start();

    void registerRoutes(ApiRouter router) {
        Supplier<CoordinatorList> coordinators =
                Suppliers.memoizeWithExpiration(this::probeCoordinators, MAX_AGE_MS, TimeUnit.MILLISECONDS);
        router.addGet("/v1/coordinators", call -> coordinators.get());
    }

    private CoordinatorList probeCoordinators() {
        Membership membership = peers.members().getMembership();
        List<CompletableFuture<Coordinator>> probes = membership.getMemberIds().stream()
                .map(id ->
                        CompletableFuture.supplyAsync(() -> probeCoordinator(id, membership.isFullVoter(id)), EXECUTOR))
                .toList();
        return new CoordinatorList(probes.stream().map(CompletableFuture::join).toList());
    }

    private Coordinator probeCoordinator(String nodeId, boolean voter) {
        Optional<URI> url = peers.findUrl(nodeId);
        return new Coordinator(
                nodeId,
                url.map(URI::toString).orElse(null),
                voter,
                url.map(this::findStatus).orElse(null));
    }

    private @Nullable NodeStatus findStatus(URI url) {
        try {
            return peers.createAnonymousClient(url).getNodeStatus(url);
        } catch (ApiException e) {
            return null;
        }
    }
}

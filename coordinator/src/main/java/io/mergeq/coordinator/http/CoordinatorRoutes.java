package io.mergeq.coordinator.http;

import com.google.common.base.Suppliers;
import io.mergeq.api.ApiException;
import io.mergeq.api.CoordinatorList;
import io.mergeq.api.CoordinatorList.Coordinator;
import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Peer;
import io.mergeq.config.ServerTls;
import io.mergeq.config.Token;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reports the health of every coordinator, because the web page may contact only its own. It needs no quorum. */
record CoordinatorRoutes(CoordinatorConfig config) {
    private static final long MAX_AGE_MS = 1_000;

    /** The cache limits this to one short-lived thread per coordinator. */
    private static final Executor EXECUTOR = task -> new Thread(task, "health-probe").start();

    void registerRoutes(ApiRouter router) {
        Supplier<CoordinatorList> coordinators =
                Suppliers.memoizeWithExpiration(this::probeCoordinators, MAX_AGE_MS, TimeUnit.MILLISECONDS);
        router.addGet("/v1/coordinators", call -> coordinators.get());
    }

    /** Returns a client for the routes of {@code peer} that ignore the token. Its token belongs to no user. */
    static QueueClient createAnonymousClient(CoordinatorConfig config, Peer peer) {
        return new QueueClient(
                new ClientConfig(
                        List.of(config.getHttpUrl(peer)),
                        Token.generate(),
                        config.tls().map(ServerTls::trust)),
                Duration.ZERO);
    }

    private CoordinatorList probeCoordinators() {
        List<CompletableFuture<Coordinator>> probes = config.peers().stream()
                .map(peer -> CompletableFuture.supplyAsync(() -> probeCoordinator(peer), EXECUTOR))
                .toList();
        return new CoordinatorList(probes.stream().map(CompletableFuture::join).toList());
    }

    private Coordinator probeCoordinator(Peer peer) {
        URI url = peer.getHttpUrl(config.tls().isPresent());

        try {
            return new Coordinator(
                    peer.id(),
                    url.toString(),
                    createAnonymousClient(config, peer).getNodeStatus(url));
        } catch (ApiException e) {
            return new Coordinator(peer.id(), url.toString(), null);
        }
    }
}

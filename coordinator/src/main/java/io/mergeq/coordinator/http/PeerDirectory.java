package io.mergeq.coordinator.http;

import io.mergeq.api.client.QueueClient;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.ServerTls;
import io.mergeq.config.Token;
import io.mergeq.replication.MembershipService;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The HTTP APIs of the current coordinators. */
record PeerDirectory(CoordinatorConfig config, MembershipService members) {
    /** Returns the configured URL, or else the announced one. A new coordinator has none until it starts. */
    Optional<URI> findUrl(String nodeId) {
        return config.peers().stream()
                .filter(peer -> peer.id().equals(nodeId))
                .findFirst()
                .map(config::getHttpUrl)
                .or(() -> members.findHttpUrl(nodeId));
    }

    /** Returns a client for the routes at {@code url} that ignore the token. Its token belongs to no user. */
    QueueClient createAnonymousClient(URI url) {
        return new QueueClient(
                new ClientConfig(List.of(url), Token.generate(), config.tls().map(ServerTls::trust)), Duration.ZERO);
    }
}

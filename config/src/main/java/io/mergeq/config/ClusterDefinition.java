package io.mergeq.config;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The identity, addresses and fresh credentials of a new cluster, from which each node's configuration is derived.
 *
 * @param serverTls the TLS material of each peer, in order; empty for a plaintext cluster on loopback
 */
public record ClusterDefinition(
        String clusterId,
        List<Peer> peers,
        int budget,
        int maxGroupSize,
        Optional<String> policy,
        Token peerToken,
        Token administratorToken,
        List<ServerTls> serverTls,
        Optional<RepositoryConfig> repository,
        Optional<BuildConfig> build) {
    public static final String ADMINISTRATOR_NAME = "admin";
    public static final int DEFAULT_MAX_GROUP_SIZE = 32;
    public static final int PORTS_PER_COORDINATOR = 2;

    /**
     * Defines a cluster with one coordinator for each element of {@code hosts}. A coordinator serves HTTP on {@code basePort}
     * and gRPC on the next port; further coordinators on the same host take the following pairs.
     */
    public static ClusterDefinition create(List<String> hosts, int basePort, int budget, Optional<String> policy) {
        List<Peer> peers = new ArrayList<>();
        Map<String, Integer> countsByHost = new HashMap<>();
        for (String host : hosts) {
            int httpPort = basePort + PORTS_PER_COORDINATOR * (countsByHost.merge(host, 1, Integer::sum) - 1);
            peers.add(new Peer(
                    "coordinator-" + (peers.size() + 1),
                    new HostPort(host, httpPort + 1),
                    new HostPort(host, httpPort)));
        }
        return new ClusterDefinition(
                UUID.randomUUID().toString(),
                List.copyOf(peers),
                budget,
                DEFAULT_MAX_GROUP_SIZE,
                policy,
                Token.generate(),
                Token.generate(),
                List.of(),
                Optional.empty(),
                Optional.empty());
    }

    public static ClusterDefinition createOnFreePorts(int coordinatorCount, int budget) {
        return create(
                Collections.nCopies(coordinatorCount, HostPort.LOOPBACK_HOST),
                LoopbackPorts.findFreeRange(PORTS_PER_COORDINATOR * coordinatorCount),
                budget,
                Optional.empty());
    }

    /** Generates a certificate authority, and writes each peer's TLS material to {@code directory/PEER_ID}. */
    public ClusterDefinition withTls(Path directory) throws IOException {
        CertificateAuthority authority = new CertificateAuthority();
        List<ServerTls> issued = new ArrayList<>();
        for (Peer peer : peers) {
            issued.add(authority.writeServerTls(
                    directory.resolve(peer.id()), peer.grpcAddress().host()));
        }
        return new ClusterDefinition(
                clusterId,
                peers,
                budget,
                maxGroupSize,
                policy,
                peerToken,
                administratorToken,
                List.copyOf(issued),
                repository,
                build);
    }

    public ClusterDefinition withMaxGroupSize(int newMaxGroupSize) {
        return new ClusterDefinition(
                clusterId,
                peers,
                budget,
                newMaxGroupSize,
                policy,
                peerToken,
                administratorToken,
                serverTls,
                repository,
                build);
    }

    /** Returns this cluster with real builds and landings instead of simulated ones. */
    public ClusterDefinition withRepository(RepositoryConfig repository, BuildConfig build) {
        return new ClusterDefinition(
                clusterId,
                peers,
                budget,
                maxGroupSize,
                policy,
                peerToken,
                administratorToken,
                serverTls,
                Optional.of(repository),
                Optional.of(build));
    }

    /** Returns the configuration of the peer at the zero-based {@code index}. */
    public CoordinatorConfig createCoordinatorConfig(int index, Path dataDirectory) {
        Peer self = peers.get(index);
        User administrator = new User(ADMINISTRATOR_NAME, Role.ADMINISTRATOR, administratorToken.computeHash());
        return new CoordinatorConfig(
                clusterId,
                self.id(),
                peers,
                self.getDefaultListenHost(),
                dataDirectory,
                budget,
                Optional.of(maxGroupSize),
                policy,
                Timings.DEFAULT,
                Limits.DEFAULT,
                Credentials.of(peerToken, List.of(administrator)),
                serverTls.isEmpty() ? Optional.empty() : Optional.of(serverTls.get(index)),
                repository);
    }

    /** Returns an initial token of {@code name}, which any revocation of that name covers. */
    public Token createToken(WorkerCredential.Kind kind, String name) {
        return new WorkerCredential(kind, name, 0).createToken(peerToken);
    }

    public WorkerConfig createWorkerConfig(String name, int slots, Path dataDirectory) {
        return new WorkerConfig(
                clusterId,
                name,
                slots,
                peers.stream().map(Peer::grpcAddress).toList(),
                dataDirectory,
                createToken(WorkerCredential.Kind.WORKER, name),
                findClientTls(),
                build,
                Labels.DEFAULT);
    }

    /** Returns the configuration of the user {@value #ADMINISTRATOR_NAME}. */
    public ClientConfig createClientConfig() {
        return new ClientConfig(
                peers.stream()
                        .map(peer -> peer.getHttpUrl(!serverTls.isEmpty()))
                        .toList(),
                administratorToken,
                findClientTls());
    }

    private Optional<ClientTls> findClientTls() {
        return serverTls.stream().findFirst().map(ServerTls::trust);
    }
}

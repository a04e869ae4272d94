package io.mergeq.coordinator;

import io.mergeq.config.ConfigException;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.Peer;
import io.mergeq.config.Timings;
import io.mergeq.planner.Policy;
import io.mergeq.protocol.transport.RpcAddress;
import io.mergeq.replication.RaftLogOptions;
import io.mergeq.replication.TransportOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Derives the options of a coordinator's parts from its configuration file. */
final class NodeOptions {
    private NodeOptions() {}

    static ControlSettings createControlSettings(CoordinatorConfig config) {
        Policy policy = config.policy()
                .map(name -> Policy.findByName(name)
                        .orElseThrow(() -> new ConfigException(
                                "policy must be one of " + List.of(Policy.values()) + ", but was '" + name + "'")))
                .orElse(Policy.DEFAULT);
        Timings timings = config.timings();
        return new ControlSettings(
                config.nodeId(),
                config.budget(),
                // The backup may be that of a cluster whose build script assumes one change.
                config.isRestored() ? 1 : config.maxGroupSize().orElse(1),
                policy,
                timings.leaseDuration().toMillis(),
                timings.leaseMargin().toMillis(),
                timings.suspicionTimeout().toMillis(),
                PendingLimits.create(config.limits()),
                config.repository().filter(repository -> !repository.isShadow()).isPresent());
    }

    static TransportOptions createTransportOptions(CoordinatorConfig config, Predicate<String> isWorkerToken) {
        Map<String, RpcAddress> members = config.peers().stream()
                .collect(Collectors.toMap(
                        Peer::id,
                        peer -> new RpcAddress(
                                peer.grpcAddress().host(), peer.grpcAddress().port())));
        return new TransportOptions(
                config.clusterId(),
                config.nodeId(),
                new RpcAddress(
                        config.listenHost(), config.getSelf().grpcAddress().port()),
                members,
                config.getHttpUrl(config.getSelf()),
                config.credentials().peerToken().value(),
                config.credentials().peerTokens()::acceptsToken,
                isWorkerToken,
                config.tls()
                        .map(tls -> new TransportOptions.TlsFiles(
                                tls.trust().trustedCertificate(), tls.certificate(), tls.privateKey()))
                        .orElse(null));
    }

    static Path getRaftDirectory(CoordinatorConfig config) {
        return config.dataDirectory().resolve("raft");
    }

    static RaftLogOptions createLogOptions(CoordinatorConfig config, boolean hasStarted) {
        RaftLogOptions defaults = RaftLogOptions.createDefault(getRaftDirectory(config));
        return new RaftLogOptions(
                defaults.directory(),
                config.timings().electionTimeout(),
                config.timings().snapshotInterval(),
                defaults.snapshotEntryCount(),
                defaults.demotionTimeout(),
                config.isRestored() || hasStarted);
    }
}

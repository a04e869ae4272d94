package io.mergeq.config;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One coordinator's configuration.
 *
 * @param peers every coordinator of the cluster, including this one
 * @param listenHost the interface to bind; the ports are those of {@link #getSelf}
 * @param budget the build budget of a new cluster; afterwards the budget is replicated state
 * @param maxGroupSize that of the default queue, until an operator sets the queue. The files of earlier releases lack it
 * @param policy the name of the planning policy; empty selects the default policy
 * @param tls if present, both HTTP and gRPC use TLS
 * @param repository the repository to land on; empty for a cluster with simulated builds
 */
public record CoordinatorConfig(
        String clusterId,
        String nodeId,
        List<Peer> peers,
        String listenHost,
        Path dataDirectory,
        int budget,
        Optional<Integer> maxGroupSize,
        Optional<String> policy,
        Timings timings,
        Limits limits,
        Credentials credentials,
        Optional<ServerTls> tls,
        Optional<RepositoryConfig> repository) {
    public static final int DEFAULT_BUDGET = 800;

    /** The numbers of coordinators that a new cluster can have. */
    public static final List<Integer> CLUSTER_SIZES = List.of(1, 3, 5);

    private static final int MAX_PEER_COUNT = 7;
    private static final int LINEAGE_LENGTH = 12;
    private static final String RESTORED_ID_PREFIX = "restored-";
    private static final String FORMAT = "mergeq-coordinator/1";

    public CoordinatorConfig {
        peers = List.copyOf(peers);
    }

    public static CoordinatorConfig load(Path file) {
        return load(file, Function.identity());
    }

    /** Loads {@code file}; {@code policyParser} throws {@link IllegalArgumentException} for an unknown policy name. */
    public static CoordinatorConfig load(Path file, Function<String, String> policyParser) {
        return YamlSection.readFile(file, FORMAT, section -> read(section, policyParser));
    }

    private static CoordinatorConfig read(YamlSection section, Function<String, String> policyParser) {
        CoordinatorConfig config = new CoordinatorConfig(
                section.requireValue("cluster_id", Values::parseName),
                section.requireValue("node_id", Values::parseName),
                section.requireSections("peers", Peer::read),
                section.findValue("listen_host", Function.identity()).orElse(HostPort.LOOPBACK_HOST),
                section.requirePath("data_directory"),
                section.findValue("budget", Values::parsePositiveInt).orElse(DEFAULT_BUDGET),
                section.findValue("max_group_size", Values::parsePositiveInt),
                section.findValue("policy", policyParser),
                section.findSection("timings", Timings::read).orElse(Timings.DEFAULT),
                section.findSection("limits", Limits::read).orElse(Limits.DEFAULT),
                section.requireSection("credentials", Credentials::read),
                section.findSection("tls", ServerTls::read),
                section.findSection("repository", RepositoryConfig::read));
        config.validatePeers(section);
        return config;
    }

    private void validatePeers(YamlSection section) {
        List<String> ids = peers.stream().map(Peer::id).toList();
        List<HostPort> addresses = peers.stream()
                .flatMap(peer -> Stream.of(peer.grpcAddress(), peer.httpAddress()))
                .toList();
        if (peers.size() > MAX_PEER_COUNT) {
            throw section.createFieldError(
                    "peers", "the peer count must be at most " + MAX_PEER_COUNT + ", but was " + peers.size());
        }
        if (Set.copyOf(ids).size() < ids.size() || Set.copyOf(addresses).size() < addresses.size()) {
            throw section.createFieldError(
                    "peers", "ids and addresses must be unique, but were " + ids + " and " + addresses);
        }
        if (!ids.contains(nodeId)) {
            throw section.createFieldError("node_id", "must be one of the peers " + ids + ", but was '" + nodeId + "'");
        }
        if (tls.isEmpty()) {
            PlaintextCheck.requireLoopback(
                    section,
                    Stream.concat(Stream.of(listenHost), addresses.stream().map(HostPort::host)));
        }
    }

    /** Writes a new {@code file}, and {@value UsersFile#FILE_NAME} beside it. {@link ConfigEditor} changes an existing one. */
    public void save(Path file) throws IOException {
        Path usersFile = file.resolveSibling(UsersFile.FILE_NAME);
        UsersFile.save(usersFile, credentials.users().getUsersByTokenHash().values());
        toYaml(usersFile).writeFile(file);
    }

    YamlDocument toYaml(Path usersFile) {
        return new YamlDocument()
                .putField("format", FORMAT)
                .putField("cluster_id", clusterId)
                .putField("node_id", nodeId)
                .putField("peers", peers.stream().map(Peer::toYaml).toList())
                .putField("listen_host", listenHost)
                .putField("data_directory", dataDirectory)
                .putField("budget", budget)
                .putFieldIfPresent("policy", policy)
                .putField("timings", timings.toYaml())
                .putFieldIfPresent("max_group_size", maxGroupSize)
                .putField("limits", limits.toYaml())
                .putField("credentials", credentials.toYaml(usersFile))
                .putFieldIfPresent("tls", tls.map(ServerTls::toYaml))
                .putFieldIfPresent("repository", repository.map(RepositoryConfig::toYaml));
    }

    /** Returns a new {@link #clusterId} for which {@link #isRestored} holds, with the lineage of {@code backupClusterId}. */
    public static String createRestoredClusterId(String backupClusterId) {
        return RESTORED_ID_PREFIX + getLineage(backupClusterId) + "-" + UUID.randomUUID();
    }

    /** Returns letters and digits that a cluster shares only with those that were restored from its backups, or from theirs. */
    public static String getLineage(String clusterId) {
        return clusterId.matches(RESTORED_ID_PREFIX + "\\w{" + LINEAGE_LENGTH + "}-.*")
                ? clusterId.substring(RESTORED_ID_PREFIX.length(), RESTORED_ID_PREFIX.length() + LINEAGE_LENGTH)
                : new Token(clusterId).computeHash().hex().substring(0, LINEAGE_LENGTH);
    }

    /** Returns whether the cluster began with a backup, and so must never start empty. */
    public boolean isRestored() {
        return clusterId.startsWith(RESTORED_ID_PREFIX);
    }

    public Peer getSelf() {
        return peers.stream()
                .filter(peer -> peer.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    public URI getHttpUrl(Peer peer) {
        return peer.getHttpUrl(tls.isPresent());
    }

    public CoordinatorConfig withDataDirectory(Path dataDirectory) {
        return new CoordinatorConfig(
                clusterId,
                nodeId,
                peers,
                listenHost,
                dataDirectory,
                budget,
                maxGroupSize,
                policy,
                timings,
                limits,
                credentials,
                tls,
                repository);
    }

    public CoordinatorConfig withTimings(Timings timings) {
        return new CoordinatorConfig(
                clusterId,
                nodeId,
                peers,
                listenHost,
                dataDirectory,
                budget,
                maxGroupSize,
                policy,
                timings,
                limits,
                credentials,
                tls,
                repository);
    }

    public CoordinatorConfig withPeerTokens(PeerTokens tokens) {
        return new CoordinatorConfig(
                clusterId,
                nodeId,
                peers,
                listenHost,
                dataDirectory,
                budget,
                maxGroupSize,
                policy,
                timings,
                limits,
                new Credentials(
                        tokens,
                        credentials.sharedWorkerTokenHash(),
                        credentials.users(),
                        credentials.revocationTimesMs()),
                tls,
                repository);
    }

    public CoordinatorConfig withRepository(RepositoryConfig newRepository) {
        return new CoordinatorConfig(
                clusterId,
                nodeId,
                peers,
                listenHost,
                dataDirectory,
                budget,
                maxGroupSize,
                policy,
                timings,
                limits,
                credentials,
                tls,
                Optional.of(newRepository));
    }
}

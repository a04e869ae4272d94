package io.mergeq.replication;

import io.mergeq.protocol.transport.RpcAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's identity, addresses and credentials.
 *
 * @param members the address of each known node by id, this one included. They are the members of a new cluster; afterwards the
 *     log names the members
 * @param httpUrl the URL that this node announces to its peers
 * @param peerToken what this node presents to its peers
 * @param tls required unless every address is loopback
 */
public record TransportOptions(
        String clusterId,
        String nodeId,
        RpcAddress listenAddress,
        Map<String, RpcAddress> members,
        @Nullable URI httpUrl,
        String peerToken,
        Predicate<String> isPeerToken,
        Predicate<String> isWorkerToken,
        @Nullable TlsFiles tls) {
    /** PEM files; the private key is in PKCS#8 format. */
    public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {}

    public TransportOptions {
        members = Map.copyOf(members);
        if (!members.containsKey(nodeId)) {
            throw new IllegalArgumentException(
                    "nodeId " + nodeId + " is not among the members " + new TreeSet<>(members.keySet()));
        }
        for (String memberId : members.keySet()) {
            if (!memberId.matches(Membership.ID_PATTERN)) {
                throw new IllegalArgumentException("member id '" + memberId + "' must match " + Membership.ID_PATTERN);
            }
        }
        if (tls == null && !listenAddress.isLoopback()) {
            throw new IllegalArgumentException(
                    "listenAddress " + listenAddress + " is not loopback, so it requires TLS");
        }
    }

    /** Omits the tokens. */
    @Override
    public String toString() {
        return "node " + nodeId + " of cluster " + clusterId + " on " + listenAddress;
    }
}

package io.mergeq.replication;

import io.mergeq.protocol.transport.RpcAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's identity, addresses and credentials.
 *
 * @param members the address of each of the 1, 3 or 5 nodes by id, this one included. Ids are permanent; addresses may
 *     change between restarts
 * @param tls required unless every address is loopback
 */
public record TransportOptions(
        String clusterId,
        String nodeId,
        RpcAddress listenAddress,
        Map<String, RpcAddress> members,
        String peerToken,
        Predicate<String> isWorkerToken,
        @Nullable TlsFiles tls) {
    private static final Set<Integer> MEMBER_COUNTS = Set.of(1, 3, 5);
    private static final String MEMBER_ID_PATTERN = "[A-Za-z0-9._-]+";

    /** PEM files; the private key is in PKCS#8 format. */
    public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {}

    public TransportOptions {
        members = Map.copyOf(members);
        if (!MEMBER_COUNTS.contains(members.size())) {
            throw new IllegalArgumentException("members must have 1, 3 or 5 entries, but has " + members.size());
        }
        if (!members.containsKey(nodeId)) {
            throw new IllegalArgumentException(
                    "nodeId " + nodeId + " is not among the members " + new TreeSet<>(members.keySet()));
        }
        for (String memberId : members.keySet()) {
            if (!memberId.matches(MEMBER_ID_PATTERN)) {
                throw new IllegalArgumentException("member id '" + memberId + "' must match " + MEMBER_ID_PATTERN);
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

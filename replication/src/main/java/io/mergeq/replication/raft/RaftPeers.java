package io.mergeq.replication.raft;

import io.mergeq.replication.NodeTransport;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The clients of the peers to which this node has sent Raft requests. Thread-safe. */
final class RaftPeers {
    private final NodeTransport transport;
    private final IncarnationTable incarnations;
    private final Map<String, RaftPeerClient> clients = new ConcurrentHashMap<>();

    RaftPeers(NodeTransport transport, IncarnationTable incarnations) {
        this.transport = transport;
        this.incarnations = incarnations;
    }

    RaftPeerClient getClient(String peerId) {
        return clients.computeIfAbsent(
                peerId, id -> new RaftPeerClient(id, transport.getPeerChannel(id), incarnations));
    }

    Map<String, RaftPeerClient> getClients() {
        return Collections.unmodifiableMap(clients);
    }
}

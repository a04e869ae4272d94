package io.mergeq.replication.raft;

import io.mergeq.replication.NodeTransport;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The clients of the peers to which this node has sent Raft requests. Thread-safe. */
final class RaftPeers {
    private final NodeTransport transport;
    private final IncarnationTable incarnations;
    private final DiskMonitor disk;
    private final Map<String, RaftPeerClient> clients = new ConcurrentHashMap<>();

    RaftPeers(NodeTransport transport, IncarnationTable incarnations, DiskMonitor disk) {
        this.disk = disk;
        this.transport = transport;
        this.incarnations = incarnations;
    }

    RaftPeerClient getClient(String peerId) {
        return clients.computeIfAbsent(
                peerId, id -> new RaftPeerClient(id, transport.getPeerChannel(id), incarnations, disk));
    }

    /** Applies the routes of {@link PollingRound#findRelayId}. */
    void observeRound(PollingRound round) {
        clients.forEach((peerId, client) -> client.setRelay(
                round.findRelayId(peerId).map(transport::getPeerChannel).orElse(null)));
    }

    Map<String, RaftPeerClient> getClients() {
        return Collections.unmodifiableMap(clients);
    }
}

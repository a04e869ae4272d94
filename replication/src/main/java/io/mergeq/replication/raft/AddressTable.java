package io.mergeq.replication.raft;

import com.google.common.collect.Maps;
import io.mergeq.protocol.raft.Addresses;
import io.mergeq.protocol.transport.RpcAddress;
import io.mergeq.replication.NodeTransport;
import io.mergeq.replication.TransportOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The addresses that each member announced at its latest start. Polls spread them, so a node reaches members that were added
 * after its configuration was written. Thread-safe.
 */
final class AddressTable {
    private final NodeTransport transport;
    private final IncarnationTable incarnations;
    private final StoredTable<Addresses> table;

    AddressTable(NodeTransport transport, IncarnationTable incarnations, Path directory) throws IOException {
        this.transport = transport;
        this.incarnations = incarnations;
        table = new StoredTable<>(directory.resolve("addresses"), Addresses.getDefaultInstance(), Addresses.parser());
        updateTransport();
    }

    /** Returns the known addresses, which include this process's once it has claimed its id. */
    Addresses getEntries() {
        if (!incarnations.isOwnIncarnationLatest()) {
            return table.getContent();
        }
        TransportOptions options = transport.getOptions();
        RpcAddress address = Objects.requireNonNull(options.members().get(options.nodeId()));
        return table.getContent().toBuilder()
                .putEntries(
                        options.nodeId(),
                        Addresses.Address.newBuilder()
                                .setIncarnation(incarnations.getOwnIncarnation())
                                .setGrpcHost(address.host())
                                .setGrpcPort(address.port())
                                .setHttpUrl(Objects.toString(options.httpUrl(), ""))
                                .build())
                .build();
    }

    Optional<URI> findHttpUrl(String memberId) {
        return Optional.ofNullable(getEntries().getEntriesMap().get(memberId))
                .map(Addresses.Address::getHttpUrl)
                .filter(url -> !url.isEmpty())
                .map(URI::create);
    }

    /** Keeps the address of each member's latest process. */
    synchronized void mergeEntries(Addresses others) {
        Map<String, Addresses.Address> merged = new TreeMap<>(table.getContent().getEntriesMap());
        others.getEntriesMap()
                .forEach((memberId, address) -> merged.merge(
                        memberId,
                        address,
                        (known, other) -> other.getIncarnation() > known.getIncarnation() ? other : known));
        table.replaceContent(Addresses.newBuilder().putAllEntries(merged).build());
        updateTransport();
    }

    /** Applies the known addresses and removals. */
    synchronized void updateTransport() {
        transport.updatePeers(
                Maps.transformValues(
                        table.getContent().getEntriesMap(),
                        address -> new RpcAddress(address.getGrpcHost(), address.getGrpcPort())),
                incarnations.getRemovedIds());
    }

    Optional<Throwable> findWriteFailure() {
        return table.findWriteFailure();
    }
}

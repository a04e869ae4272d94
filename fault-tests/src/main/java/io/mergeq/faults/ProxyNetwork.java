package io.mergeq.faults;

import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.config.HostPort;
import io.mergeq.config.Peer;
import io.mergeq.config.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Routes the traffic between nodes through proxies, so that each direction can be blocked or delayed without privileges. */
final class ProxyNetwork implements Closeable {
    private final Map<List<String>, Link> links = new ConcurrentHashMap<>();
    private final List<LinkProxy> proxies = new CopyOnWriteArrayList<>();
    private final int firstPort;

    ProxyNetwork(int firstPort) {
        this.firstPort = firstPort;
    }

    /** Starts a proxy from {@code node} to each other peer, and writes the proxies' addresses to the node's configuration. */
    void routeNode(LocalNode node, List<Peer> peers) throws IOException {
        Path configFile = node.getRole().getConfigFile(node.directory());
        String config = Files.readString(configFile);
        for (Peer peer : peers) {
            if (!peer.id().equals(node.name())) {
                HostPort address = new HostPort(HostPort.LOOPBACK_HOST, firstPort + proxies.size());
                proxies.add(new LinkProxy(
                        address.port(),
                        peer.grpcAddress().port(),
                        getLink(node.name(), peer.id()),
                        getLink(peer.id(), node.name())));
                config = config.replace(peer.grpcAddress().toString(), address.toString());
            }
        }
        PrivateFiles.replaceFile(configFile, config);
    }

    Link getLink(String source, String destination) {
        return links.computeIfAbsent(List.of(source, destination), unused -> new Link());
    }

    /** Closes the connections that use {@code selectedLinks}, which discards their undelivered data. */
    void resetConnections(List<Link> selectedLinks) throws IOException {
        for (LinkProxy proxy : proxies) {
            if (selectedLinks.stream().anyMatch(proxy::usesLink)) {
                proxy.resetConnections();
            }
        }
        selectedLinks.forEach(Link::recordReset);
    }

    @Override
    public void close() throws IOException {
        for (LinkProxy proxy : proxies) {
            proxy.close();
        }
    }
}

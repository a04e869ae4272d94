package io.mergeq.replication;

import com.google.common.collect.Maps;
import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.InsecureServerCredentials;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.ServerInterceptors;
import io.grpc.TlsServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.protocol.transport.EventLoops;
import io.mergeq.protocol.transport.RpcAddress;
import io.mergeq.replication.TransportOptions.TlsFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's one gRPC server and its channels to the other coordinators. One thread adds the services, starts the
 * Raft log and then calls {@link #start}.
 */
public final class NodeTransport implements AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    /** The parameters of a channel. {@code trustModifiedAtMs} is the modification time of the trusted certificates. */
    private record Route(RpcAddress address, long trustModifiedAtMs) {}

    private final TransportOptions options;
    private final NettyServerBuilder serverBuilder;
    private final ChannelFactory channelFactory;
    private final Map<String, PeerChannel> peerChannels = new ConcurrentHashMap<>();
    private final Map<String, Route> announcedRoutes = new HashMap<>();
    private final Map<String, Route> failedRoutes = new HashMap<>();
    private boolean closed;
    private @Nullable Server server;

    public NodeTransport(TransportOptions options) throws IOException {
        EventLoops.limitThreadCount();
        this.options = options;
        TlsFiles tls = options.tls();
        RpcAddress address = options.listenAddress();
        serverBuilder = NettyServerBuilder.forAddress(
                        new InetSocketAddress(address.host(), address.port()), loadCredentials(tls))
                .maxInboundMessageSize(ChannelFactory.MAX_MESSAGE_BYTES)
                .keepAliveTime(ChannelFactory.KEEPALIVE_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(ChannelFactory.KEEPALIVE_INTERVAL_SECONDS / 2, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true);
        channelFactory =
                new ChannelFactory(options.clusterId(), options.peerToken(), tls == null ? null : tls.caCertificate());
        options.members().forEach((memberId, memberAddress) -> {
            if (!memberId.equals(options.nodeId())) {
                getChannel(memberId).replaceDelegate(channelFactory.createChannel(memberAddress));
            }
        });
    }

    /** Serves {@code service} to callers that present the cluster id and a peer token. */
    public void addPeerService(BindableService service) {
        addService(service, options.isPeerToken());
    }

    /** Serves {@code service} to callers that present the cluster id and the worker token. */
    public void addWorkerService(BindableService service) {
        addService(service, options.isWorkerToken());
    }

    /** Returns the sorted ids of the other coordinators whose addresses are known. */
    public List<String> getPeerIds() {
        return Maps.filterValues(peerChannels, PeerChannel::hasAddress).keySet().stream()
                .sorted()
                .toList();
    }

    /** Returns the shared, authenticated channel to another coordinator. Its calls fail while that has no known address. */
    public Channel getPeerChannel(String peerId) {
        return getChannel(peerId);
    }

    /**
     * Connects to the {@code announcedAddresses} of the coordinators that the configuration does not name, and disconnects from
     * {@code removedIds}. A new coordinator may have a new authority, so its channel follows the trusted certificates on disk.
     */
    public synchronized void updatePeers(Map<String, RpcAddress> announcedAddresses, Set<String> removedIds) {
        TlsFiles tls = options.tls();
        long trustModifiedAtMs = tls == null ? 0 : tls.caCertificate().toFile().lastModified();
        removedIds.forEach(peerId -> getChannel(peerId).replaceDelegate(null));
        announcedAddresses.forEach((peerId, address) -> {
            Route route = new Route(address, trustModifiedAtMs);
            if (!closed
                    && !options.members().containsKey(peerId)
                    && !removedIds.contains(peerId)
                    && !route.equals(announcedRoutes.get(peerId))) {
                connectPeer(peerId, route);
            }
        });
    }

    public TransportOptions getOptions() {
        return options;
    }

    /** Binds the listen address. */
    public void start() throws IOException {
        server = serverBuilder.build().start();
    }

    /** Returns the port of the started server, which the system chooses if the listen address has port 0. */
    public int getListenPort() {
        return Objects.requireNonNull(server, "the server has not started").getPort();
    }

    @Override
    public void close() {
        closeChannels();
        if (server != null) {
            try {
                server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Leaves {@code route} unrecorded if the trusted certificates are unreadable, so that the next update tries again. */
    private void connectPeer(String peerId, Route route) {
        try {
            getChannel(peerId).replaceDelegate(channelFactory.createChannel(route.address()));
            announcedRoutes.put(peerId, route);
        } catch (RuntimeException e) {
            if (!route.equals(failedRoutes.put(peerId, route))) {
                LoggerFactory.getLogger(NodeTransport.class)
                        .error("Cannot create the channel to {}; retrying", peerId, e);
            }
        }
    }

    private synchronized void closeChannels() {
        closed = true;
        peerChannels.values().forEach(channel -> channel.replaceDelegate(null));
    }

    private PeerChannel getChannel(String peerId) {
        return peerChannels.computeIfAbsent(peerId, PeerChannel::new);
    }

    private void addService(BindableService service, Predicate<String> isValidToken) {
        if (server != null) {
            throw new IllegalStateException("services must be added before start()");
        }
        serverBuilder.addService(ServerInterceptors.intercept(
                service, new AuthenticationInterceptor(options.clusterId(), isValidToken)));
    }

    private static ServerCredentials loadCredentials(@Nullable TlsFiles tls) throws IOException {
        return tls == null
                ? InsecureServerCredentials.create()
                : TlsServerCredentials.create(
                        tls.certificate().toFile(), tls.privateKey().toFile());
    }
}

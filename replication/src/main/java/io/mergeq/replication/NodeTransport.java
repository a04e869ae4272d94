package io.mergeq.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.BindableService;
import io.grpc.Channel;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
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
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's one gRPC server and its channels to the other coordinators. One thread adds the services, starts the
 * Raft log and then calls {@link #start}.
 */
public final class NodeTransport implements AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final TransportOptions options;
    private final NettyServerBuilder serverBuilder;
    private final Map<String, ManagedChannel> peerChannels = new TreeMap<>();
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
        ChannelFactory channelFactory =
                new ChannelFactory(options.clusterId(), options.peerToken(), tls == null ? null : tls.caCertificate());
        options.members().forEach((memberId, memberAddress) -> {
            if (!memberId.equals(options.nodeId())) {
                peerChannels.put(memberId, channelFactory.createChannel(memberAddress));
            }
        });
    }

    /** Serves {@code service} to callers that present the cluster id and the peer token. */
    public void addPeerService(BindableService service) {
        addService(
                service,
                token -> MessageDigest.isEqual(
                        token.getBytes(UTF_8), options.peerToken().getBytes(UTF_8)));
    }

    /** Serves {@code service} to callers that present the cluster id and the worker token. */
    public void addWorkerService(BindableService service) {
        addService(service, options.isWorkerToken());
    }

    /** Returns the sorted ids of the other coordinators. */
    public List<String> getPeerIds() {
        return List.copyOf(peerChannels.keySet());
    }

    /** Returns the shared, authenticated channel to another coordinator. */
    public Channel getPeerChannel(String peerId) {
        Channel channel = peerChannels.get(peerId);
        if (channel == null) {
            throw new IllegalArgumentException("peerId " + peerId + " is not among " + peerChannels.keySet());
        }
        return channel;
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
        peerChannels.values().forEach(ManagedChannel::shutdownNow);
        if (server != null) {
            try {
                server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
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

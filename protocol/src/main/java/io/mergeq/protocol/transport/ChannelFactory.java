package io.mergeq.protocol.transport;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Creates channels that send the cluster id and a token with every call, and reconnect as soon as they are used. */
public final class ChannelFactory {
    /** The largest gRPC message that a server or channel accepts. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** The interval between pings on an idle connection; the lowest that gRPC allows. */
    public static final int KEEPALIVE_INTERVAL_SECONDS = 10;

    private static final int KEEPALIVE_TIMEOUT_SECONDS = 3;
    private static final int CONNECT_TIMEOUT_MS = 1000;

    private final String clusterId;
    private final String token;
    private final @Nullable Path caCertificateFile;

    /**
     * Creates a factory. With a PEM {@code caCertificateFile} every channel uses TLS; without one, only loopback
     * addresses are allowed.
     */
    public ChannelFactory(String clusterId, String token, @Nullable Path caCertificateFile) {
        this.clusterId = clusterId;
        this.token = token;
        this.caCertificateFile = caCertificateFile;
    }

    /**
     * Returns a new channel, which the caller shuts down.
     *
     * @throws IllegalArgumentException if {@code address} is not loopback and there is no CA certificate
     */
    public ManagedChannel createChannel(RpcAddress address) {
        EventLoops.limitThreadCount();
        ReconnectInterceptor reconnectInterceptor = new ReconnectInterceptor();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        address.host(), address.port(), loadCredentials(address))
                .proxyDetector(target -> null)
                .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .keepAliveTime(KEEPALIVE_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEPALIVE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .maxInboundMessageSize(MAX_MESSAGE_BYTES)
                .disableRetry()
                .intercept(
                        MetadataUtils.newAttachHeadersInterceptor(CredentialHeaders.createHeaders(clusterId, token)),
                        reconnectInterceptor)
                .build();
        reconnectInterceptor.setChannel(channel);
        return channel;
    }

    private ChannelCredentials loadCredentials(RpcAddress address) {
        if (caCertificateFile == null) {
            if (!address.isLoopback()) {
                throw new IllegalArgumentException(
                        "address " + address + " is not loopback, so it requires TLS: configure a CA certificate");
            }
            return InsecureChannelCredentials.create();
        }
        try {
            return TlsChannelCredentials.newBuilder()
                    .trustManager(caCertificateFile.toFile())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read CA certificate " + caCertificateFile, e);
        }
    }
}

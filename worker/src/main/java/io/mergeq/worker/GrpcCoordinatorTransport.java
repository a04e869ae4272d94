package io.mergeq.worker;

import com.google.common.base.Throwables;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.ClientTls;
import io.mergeq.config.WorkerConfig;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.CoordinatorMessageCodec;
import io.mergeq.protocol.session.SessionProto;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import io.mergeq.protocol.session.WorkerServiceGrpc;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.protocol.transport.RpcAddress;
import java.io.Closeable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Opens each stream on a gRPC channel of its own, so that a worker holds one connection and never reuses a stalled one. */
final class GrpcCoordinatorTransport implements CoordinatorTransport, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GrpcCoordinatorTransport.class);

    private final EventLoop loop;
    private final ChannelFactory channelFactory;
    private final List<RpcAddress> addresses;
    /** The last logged failure of each coordinator, so that retries do not repeat it. */
    private final Map<RpcAddress, Status.Code> loggedFailures = new HashMap<>();

    private @Nullable GrpcConnection latestConnection;
    private SessionProto.@Nullable EventWitness witness;

    GrpcCoordinatorTransport(EventLoop loop, WorkerConfig config) {
        this.loop = loop;
        this.channelFactory = createChannelFactory(config);
        this.addresses = listAddresses(config);
    }

    @Override
    public int getCoordinatorCount() {
        return addresses.size();
    }

    @Override
    public Connection openConnection(int coordinatorIndex, Consumer<CoordinatorMessage> onMessage, Runnable onClosed) {
        latestConnection = new GrpcConnection(addresses.get(coordinatorIndex), onMessage, onClosed);
        return latestConnection;
    }

    /** Returns a new channel to each coordinator, which connects on its first call. The caller shuts them down. */
    static List<ManagedChannel> createChannels(WorkerConfig config) {
        return listAddresses(config).stream()
                .map(createChannelFactory(config)::createChannel)
                .toList();
    }

    private static ChannelFactory createChannelFactory(WorkerConfig config) {
        return new ChannelFactory(
                config.clusterId(),
                config.token().value(),
                config.tls().map(ClientTls::trustedCertificate).orElse(null));
    }

    private static List<RpcAddress> listAddresses(WorkerConfig config) {
        return config.coordinators().stream()
                .map(address -> new RpcAddress(address.host(), address.port()))
                .toList();
    }

    /** Closes the open stream. The event loop must have stopped. */
    @Override
    public void close() {
        if (latestConnection != null) {
            latestConnection.close();
        }
    }

    private final class GrpcConnection implements Connection, StreamObserver<SessionProto.CoordinatorMessage> {
        private final RpcAddress address;
        private final Consumer<CoordinatorMessage> onMessage;
        private final Runnable onClosed;
        private final ManagedChannel channel;
        private final StreamObserver<SessionProto.WorkerMessage> requests;
        private boolean hasSentMessage;

        GrpcConnection(RpcAddress address, Consumer<CoordinatorMessage> onMessage, Runnable onClosed) {
            this.address = address;
            this.onMessage = onMessage;
            this.onClosed = onClosed;
            this.channel = channelFactory.createChannel(address);
            this.requests = WorkerServiceGrpc.newStub(channel).connect(this);
        }

        @Override
        public void sendMessage(WorkerMessage message) {
            SessionProto.WorkerMessage encoded = WorkerMessageCodec.encodeMessage(message);
            requests.onNext(
                    hasSentMessage || witness == null
                            ? encoded
                            : encoded.toBuilder().setWitness(witness).build());
            hasSentMessage = true;
        }

        @Override
        public void close() {
            channel.shutdownNow();
        }

        @Override
        public void onNext(SessionProto.CoordinatorMessage encoded) {
            CoordinatorMessage message = CoordinatorMessageCodec.decodeMessage(encoded);
            loop.execute(() -> {
                loggedFailures.remove(address);
                if (encoded.hasWitness()) {
                    witness = encoded.getWitness();
                }
                onMessage.accept(message);
            });
        }

        @Override
        public void onError(Throwable error) {
            Status status = Status.fromThrowable(error);
            loop.execute(() -> {
                if (loggedFailures.put(address, status.getCode()) != status.getCode()) {
                    LOGGER.atLevel(status.getCode() == Status.Code.UNAUTHENTICATED ? Level.WARN : Level.INFO)
                            .log(
                                    "The stream to coordinator {} closed: {}",
                                    address,
                                    channel.isShutdown()
                                            ? "closed by this worker"
                                            : Throwables.getRootCause(error).getMessage());
                }
                onClosed.run();
            });
        }

        @Override
        public void onCompleted() {
            loop.execute(onClosed);
        }
    }
}

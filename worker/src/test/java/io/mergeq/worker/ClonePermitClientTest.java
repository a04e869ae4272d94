package io.mergeq.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.mergeq.config.HostPort;
import io.mergeq.git.GitException;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitRequest;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitResponse;
import io.mergeq.protocol.session.ClonePermitServiceGrpc;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.protocol.transport.RpcAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ClonePermitClientTest {
    private final List<Server> servers = new ArrayList<>();
    private final AtomicInteger callCount = new AtomicInteger();

    @AfterEach
    void stopServers() {
        servers.forEach(Server::shutdownNow);
    }

    @Test
    void clonesWithoutAPermitIfNoAvailableCoordinatorSupportsThem() throws IOException {
        startServer((number, call) -> call.onError(Status.UNAVAILABLE.asException()));
        startServer((number, call) -> call.onError(Status.UNIMPLEMENTED.asException()));

        assertClonesAfterCalls(2);
    }

    @Test
    void asksTheNextCoordinatorIfOneFailsDuringTheWait() throws IOException {
        startServer((number, call) -> {
            call.onNext(AcquirePermitResponse.getDefaultInstance());
            call.onError(Status.UNAVAILABLE.asException());
        });
        startServer((number, call) -> grantPermit(call));

        assertClonesAfterCalls(2);
    }

    @Test
    void waitsWhileNoCoordinatorIsAvailable() throws IOException {
        startServer((number, call) -> {
            if (number < 3) {
                call.onError(Status.UNAVAILABLE.asException());
            } else {
                grantPermit(call);
            }
        });

        assertClonesAfterCalls(3);
    }

    private void assertClonesAfterCalls(int expectedCount) {
        assertThatThrownBy(() -> new ClonePermitClient(this::createChannels, "/remote.git").runClone(() -> {
                    throw new GitException("cloned after " + callCount + " calls");
                }))
                .hasMessage("cloned after " + expectedCount + " calls");
    }

    private List<ManagedChannel> createChannels() {
        return servers.stream()
                .map(server -> new ChannelFactory("cluster", "token", null)
                        .createChannel(new RpcAddress(HostPort.LOOPBACK_HOST, server.getPort())))
                .toList();
    }

    /** {@code handler} gets the number of the call among those of all servers. */
    private void startServer(BiConsumer<Integer, StreamObserver<AcquirePermitResponse>> handler) throws IOException {
        servers.add(NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(new ClonePermitServiceGrpc.ClonePermitServiceImplBase() {
                    @Override
                    public void acquirePermit(
                            AcquirePermitRequest request, StreamObserver<AcquirePermitResponse> call) {
                        handler.accept(callCount.incrementAndGet(), call);
                    }
                })
                .build()
                .start());
    }

    private static void grantPermit(StreamObserver<AcquirePermitResponse> call) {
        call.onNext(AcquirePermitResponse.newBuilder().setIsGranted(true).build());
    }
}

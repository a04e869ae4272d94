package io.mergeq.coordinator.rpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.coordinator.lease.WorkerGateway;
import io.mergeq.coordinator.lease.WorkerStream;
import io.mergeq.loop.EventLoop;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.CoordinatorMessageCodec;
import io.mergeq.protocol.session.SessionProto;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import io.mergeq.protocol.session.WorkerServiceGrpc;

/** Serves worker streams. Flow control bounds the messages of one stream that wait for the event loop. */
public final class WorkerEndpoint extends WorkerServiceGrpc.WorkerServiceImplBase {
    private static final int MAX_QUEUED_MESSAGES = 256;
    /** Beyond this many unsent bytes, messages are dropped; the next heartbeat repairs the loss. */
    private static final int MAX_UNSENT_BYTES = 8 << 20;

    private final EventLoop loop;
    private final WorkerGateway gateway;

    public WorkerEndpoint(EventLoop loop, WorkerGateway gateway) {
        this.loop = loop;
        this.gateway = gateway;
    }

    @Override
    public StreamObserver<SessionProto.WorkerMessage> connect(
            StreamObserver<SessionProto.CoordinatorMessage> observer) {
        var call = (ServerCallStreamObserver<SessionProto.CoordinatorMessage>) observer;
        // Without a cancel handler, gRPC throws from onNext once the worker has disconnected.
        call.setOnCancelHandler(() -> {});
        call.setOnReadyThreshold(MAX_UNSENT_BYTES);
        call.disableAutoRequest();
        call.request(MAX_QUEUED_MESSAGES);
        return new WorkerCall(call);
    }

    private final class WorkerCall implements StreamObserver<SessionProto.WorkerMessage>, WorkerStream {
        private final ServerCallStreamObserver<SessionProto.CoordinatorMessage> call;

        WorkerCall(ServerCallStreamObserver<SessionProto.CoordinatorMessage> call) {
            this.call = call;
        }

        @Override
        public void sendMessage(CoordinatorMessage message) {
            if (call.isReady()) {
                call.onNext(CoordinatorMessageCodec.encodeMessage(message));
            }
        }

        @Override
        public void onNext(SessionProto.WorkerMessage encoded) {
            WorkerMessage message = WorkerMessageCodec.decodeMessage(encoded);
            loop.execute(() -> {
                gateway.receiveMessage(this, message);
                call.request(1);
            });
        }

        @Override
        public void onError(Throwable error) {
            loop.execute(() -> gateway.removeStream(this));
        }

        @Override
        public void onCompleted() {
            loop.execute(() -> {
                gateway.removeStream(this);
                call.onCompleted();
            });
        }
    }
}

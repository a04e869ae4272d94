package io.mergeq.replication.raft;

import io.grpc.stub.StreamObserver;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.protocol.raft.RaftRelayGrpc;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.replication.NodeTransport;
import org.jspecify.annotations.Nullable;

/**
 * Forwards calls between two peers whose link has failed. It keeps and changes no message, so a relayed call equals a delayed
 * direct one. The caller's deadline and cancellation reach the forwarded call through gRPC's context.
 */
final class RelayService extends RaftRelayGrpc.RaftRelayImplBase {
    private final NodeTransport transport;

    RelayService(NodeTransport transport) {
        this.transport = transport;
    }

    @Override
    public void getPeerState(PeerStateRequest request, StreamObserver<PeerStateResponse> responses) {
        RaftService.ignoreCancellation(responses);
        createStub(request.getRecipientId()).getPeerState(request, responses);
    }

    @Override
    public void call(RaftRequest request, StreamObserver<RaftResponse> responses) {
        RaftService.ignoreCancellation(responses);
        createStub(request.getRecipientId()).call(request, responses);
    }

    @Override
    public StreamObserver<RaftRequest> callInOrder(StreamObserver<RaftResponse> responses) {
        RaftService.ignoreCancellation(responses);
        return new StreamObserver<>() {
            private @Nullable StreamObserver<RaftRequest> forwardedRequests;

            @Override
            public void onNext(RaftRequest request) {
                if (forwardedRequests == null) {
                    forwardedRequests = createStub(request.getRecipientId()).callInOrder(responses);
                }
                forwardedRequests.onNext(request);
            }

            @Override
            public void onError(Throwable cause) {
                // The cancellation of this call's context ends the forwarded call.
            }

            @Override
            public void onCompleted() {
                (forwardedRequests == null ? responses : forwardedRequests).onCompleted();
            }
        };
    }

    private RaftTransportGrpc.RaftTransportStub createStub(String recipientId) {
        return RaftTransportGrpc.newStub(transport.getPeerChannel(recipientId));
    }
}

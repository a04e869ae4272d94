package io.mergeq.replication.raft;

import com.google.common.base.Strings;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.mergeq.protocol.raft.ChangeMembersRequest;
import io.mergeq.protocol.raft.Members;
import io.mergeq.protocol.raft.PeerStateRequest;
import io.mergeq.protocol.raft.PeerStateResponse;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import io.mergeq.protocol.raft.RaftTransportGrpc;
import io.mergeq.protocol.raft.ReadLogRequest;
import io.mergeq.protocol.raft.ReadLogResponse;
import io.mergeq.replication.MembershipException;
import io.mergeq.replication.ReplicationException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;

/** The server side of the Raft transport. */
final class RaftService extends RaftTransportGrpc.RaftTransportImplBase {
    private final String nodeId;
    private final IncarnationFilter dispatcher;
    private final PeerStateReporter stateReporter;
    private final LogReader logReader;
    private final MembershipManager members;
    private final DiskMonitor disk;

    RaftService(
            String nodeId,
            IncarnationFilter dispatcher,
            PeerStateReporter stateReporter,
            LogReader logReader,
            MembershipManager members,
            DiskMonitor disk) {
        this.disk = disk;
        this.nodeId = nodeId;
        this.dispatcher = dispatcher;
        this.stateReporter = stateReporter;
        this.logReader = logReader;
        this.members = members;
    }

    @Override
    public void call(RaftRequest request, StreamObserver<RaftResponse> responses) {
        ignoreCancellation(responses);
        if (checkRecipient(request.getRecipientId(), responses)) {
            dispatcher.dispatchRequest(request, response -> {
                responses.onNext(response);
                responses.onCompleted();
            });
        }
    }

    @Override
    public StreamObserver<RaftRequest> callInOrder(StreamObserver<RaftResponse> responses) {
        ignoreCancellation(responses);
        return new OrderedRequestObserver(responses);
    }

    @Override
    public void getPeerState(PeerStateRequest request, StreamObserver<PeerStateResponse> responses) {
        answerCall(request.getRecipientId(), responses, () -> stateReporter.reportState(request));
    }

    @Override
    public void readLog(ReadLogRequest request, StreamObserver<ReadLogResponse> responses) {
        answerCall(request.getRecipientId(), responses, () -> logReader.readLog(request.getPreviousIndex()));
    }

    @Override
    public void changeMembers(ChangeMembersRequest request, StreamObserver<Members> responses) {
        answerCall(
                request.getRecipientId(),
                responses,
                () -> MembershipCodec.encodeMessage(members.changeMembers(
                        Strings.emptyToNull(request.getAddedId()), Strings.emptyToNull(request.getRemovedId()))));
    }

    private <R> void answerCall(String recipientId, StreamObserver<R> responses, Supplier<R> handler) {
        ignoreCancellation(responses);
        if (!checkRecipient(recipientId, responses)) {
            return;
        }
        try {
            responses.onNext(handler.get());
            responses.onCompleted();
        } catch (MembershipException e) {
            responses.onError(
                    Status.INVALID_ARGUMENT.withDescription(e.getMessage()).asException());
        } catch (UncheckedIOException | ReplicationException e) {
            responses.onError(Status.UNAVAILABLE.withDescription(e.getMessage()).asException());
        }
    }

    /** Returns whether the request is for this node and its disk works, and otherwise ends the call. */
    private boolean checkRecipient(String recipientId, StreamObserver<?> responses) {
        if (disk.isStalled()) {
            responses.onError(Status.UNAVAILABLE
                    .withDescription(DiskMonitor.STALL_MESSAGE)
                    .asException());
            return false;
        }
        if (recipientId.equals(nodeId)) {
            return true;
        }
        responses.onError(Status.FAILED_PRECONDITION
                .withDescription("the address of node " + recipientId + " belongs to node " + nodeId)
                .asException());
        return false;
    }

    /** Without a cancellation handler, gRPC throws when a response is sent to a caller that has timed out. */
    static void ignoreCancellation(StreamObserver<?> responses) {
        ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> {});
    }

    private final class OrderedRequestObserver implements StreamObserver<RaftRequest> {
        private final StreamObserver<RaftResponse> responses;
        private boolean open = true;

        OrderedRequestObserver(StreamObserver<RaftResponse> responses) {
            this.responses = responses;
        }

        @Override
        public void onNext(RaftRequest request) {
            if (acceptRequest(request)) {
                dispatcher.dispatchRequest(request, this::sendResponse);
            }
        }

        @Override
        public synchronized void onError(Throwable cause) {
            open = false;
        }

        @Override
        public synchronized void onCompleted() {
            if (open) {
                open = false;
                responses.onCompleted();
            }
        }

        private synchronized boolean acceptRequest(RaftRequest request) {
            open = open && checkRecipient(request.getRecipientId(), responses);
            return open;
        }

        private synchronized void sendResponse(RaftResponse response) {
            if (open) {
                responses.onNext(response);
            }
        }
    }
}

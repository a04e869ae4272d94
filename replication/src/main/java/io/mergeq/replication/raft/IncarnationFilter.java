package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import java.util.function.Consumer;

/** Refuses the Raft requests of a process that has been replaced or fenced. */
record IncarnationFilter(IncarnationTable incarnations, RequestDispatcher dispatcher) {
    private static final ErrorResponse REPLACED = ErrorResponse.newBuilder()
            .setErrorCode(RaftError.EPERM.getNumber())
            .setErrorMsg("a later process has the sender's id")
            .build();

    private static final ErrorResponse FENCED = ErrorResponse.newBuilder()
            .setErrorCode(RaftError.EPERM.getNumber())
            .setErrorMsg("a voter has started without an answer from the sender")
            .build();

    /** See {@link RequestDispatcher#dispatchRequest}. */
    void dispatchRequest(RaftRequest request, Consumer<RaftResponse> responder) {
        incarnations.mergeEntries(request.getIncarnations());
        if (!isAccepted(request)) {
            responder.accept(createRefusal(request));
            return;
        }
        if (request.getType() == RaftRequest.Type.APPEND_ENTRIES) {
            incarnations.recordActivity(request.getSenderId());
        }
        // A replacement that registers while the request is handled may not see its effect, so the check is repeated.
        dispatcher.dispatchRequest(
                request,
                response -> responder.accept(
                        isAccepted(request)
                                ? response.toBuilder()
                                        .setIncarnations(incarnations.getEntries())
                                        .setRecipientIncarnation(incarnations.getOwnIncarnation())
                                        .build()
                                : createRefusal(request)));
    }

    private boolean isAccepted(RaftRequest request) {
        return isFromLatestProcess(request)
                && !incarnations.isFenced(request.getSenderId(), request.getSenderIncarnation());
    }

    private boolean isFromLatestProcess(RaftRequest request) {
        return incarnations.isLatest(request.getSenderId(), request.getSenderIncarnation());
    }

    private RaftResponse createRefusal(RaftRequest request) {
        boolean replaced = !isFromLatestProcess(request);
        return RaftMessages.encodeResponse(request.getRequestId(), replaced ? REPLACED : FENCED).toBuilder()
                .setSenderReplaced(replaced)
                .setIncarnations(incarnations.getEntries())
                .build();
    }
}

package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import java.util.List;

/** Converts between SOFAJRaft's messages and the transport's envelopes. No other message type is ever parsed. */
final class RaftMessages {
    private record Signature(RaftRequest.Type type, Message request, Message response) {}

    private static final List<Signature> SIGNATURES = List.of(
            new Signature(
                    RaftRequest.Type.APPEND_ENTRIES,
                    AppendEntriesRequest.getDefaultInstance(),
                    AppendEntriesResponse.getDefaultInstance()),
            new Signature(
                    RaftRequest.Type.READ_INDEX,
                    ReadIndexRequest.getDefaultInstance(),
                    ReadIndexResponse.getDefaultInstance()),
            new Signature(
                    RaftRequest.Type.REQUEST_VOTE,
                    RequestVoteRequest.getDefaultInstance(),
                    RequestVoteResponse.getDefaultInstance()),
            new Signature(
                    RaftRequest.Type.INSTALL_SNAPSHOT,
                    InstallSnapshotRequest.getDefaultInstance(),
                    InstallSnapshotResponse.getDefaultInstance()),
            new Signature(
                    RaftRequest.Type.GET_FILE,
                    GetFileRequest.getDefaultInstance(),
                    GetFileResponse.getDefaultInstance()),
            new Signature(
                    RaftRequest.Type.TIMEOUT_NOW,
                    TimeoutNowRequest.getDefaultInstance(),
                    TimeoutNowResponse.getDefaultInstance()));

    private RaftMessages() {}

    static RaftRequest encodeRequest(String recipientId, Message request) {
        for (Signature signature : SIGNATURES) {
            if (signature.request().getClass().isInstance(request)) {
                return RaftRequest.newBuilder()
                        .setRecipientId(recipientId)
                        .setType(signature.type())
                        .setPayload(request.toByteString())
                        .build();
            }
        }
        throw new IllegalArgumentException(
                "unsupported request " + request.getClass().getName());
    }

    static Message decodeRequest(RaftRequest request) throws InvalidProtocolBufferException {
        return getSignature(request.getType()).request().getParserForType().parseFrom(request.getPayload());
    }

    static RaftResponse encodeResponse(long requestId, Message response) {
        return RaftResponse.newBuilder()
                .setRequestId(requestId)
                .setIsError(response instanceof ErrorResponse)
                .setPayload(response.toByteString())
                .build();
    }

    static Message decodeResponse(RaftRequest.Type type, RaftResponse response) throws InvalidProtocolBufferException {
        Message prototype = response.getIsError()
                ? ErrorResponse.getDefaultInstance()
                : getSignature(type).response();
        return prototype.getParserForType().parseFrom(response.getPayload());
    }

    private static Signature getSignature(RaftRequest.Type type) throws InvalidProtocolBufferException {
        for (Signature signature : SIGNATURES) {
            if (signature.type() == type) {
                return signature;
            }
        }
        throw new InvalidProtocolBufferException("unsupported request type " + type);
    }
}

package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.Context;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** SOFAJRaft's outgoing calls, over the node's authenticated channels. An endpoint's host is a member id. */
final class GrpcRpcClient implements RpcClient {
    private volatile @Nullable RaftNodeOptions options;

    @Override
    public boolean init(RpcOptions options) {
        this.options = (RaftNodeOptions) options;
        return true;
    }

    @Override
    public void invokeAsync(
            Endpoint endpoint, Object request, InvokeContext context, InvokeCallback callback, long timeoutMs) {
        RaftNodeOptions dependencies = Objects.requireNonNull(options);
        Message refusal =
                request instanceof RequestVoteRequest vote ? dependencies.gateFilter.findCandidacyRefusal(vote) : null;
        if (refusal != null) {
            callback.executor().execute(() -> callback.complete(refusal, null));
            return;
        }
        RaftPeerClient peer = dependencies.peers.getClient(endpoint.getIp());
        RaftRequest envelope = RaftMessages.encodeRequest(endpoint.getIp(), (Message) request);
        RaftRequest.Type type = envelope.getType();
        // Heartbeats have no data field. They must not wait behind entries.
        boolean ordered = request instanceof AppendEntriesRequest append && append.hasData();
        // SOFAJRaft gives a heartbeat half an election timeout, which would fail every read on a slow but working
        // cluster.
        long callTimeoutMs = Math.max(timeoutMs, dependencies.getLeaderLeaseTimeoutMs());
        // In a request handler's context, gRPC would cancel this call when the handled call ends.
        Context.ROOT.run(() -> {
            var call =
                    ordered ? peer.sendOrdered(envelope, callTimeoutMs) : peer.sendUnordered(envelope, callTimeoutMs);
            var unused = call.whenCompleteAsync(
                    (response, error) -> runCallback(callback, type, response, error), callback.executor());
        });
    }

    /** Always true. On false, SOFAJRaft would ping the peer synchronously while it holds the node's lock. */
    @Override
    public boolean checkConnection(Endpoint endpoint) {
        return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
        return true;
    }

    @Override
    public Object invokeSync(Endpoint endpoint, Object request, InvokeContext context, long timeoutMs) {
        throw new UnsupportedOperationException("SOFAJRaft calls invokeSync only after checkConnection returns false");
    }

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {
        // Replicators retry at every heartbeat interval.
    }

    @Override
    public void closeConnection(Endpoint endpoint) {
        // NodeTransport owns the channels.
    }

    @Override
    public void shutdown() {
        // NodeTransport owns the channels.
    }

    private static void runCallback(
            InvokeCallback callback,
            RaftRequest.Type type,
            @Nullable RaftResponse response,
            @Nullable Throwable error) {
        try {
            callback.complete(response == null ? null : RaftMessages.decodeResponse(type, response), error);
        } catch (InvalidProtocolBufferException e) {
            callback.complete(null, e);
        }
    }
}

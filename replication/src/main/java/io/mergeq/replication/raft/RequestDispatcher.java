package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.mergeq.protocol.raft.RaftRequest;
import io.mergeq.protocol.raft.RaftResponse;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a peer's request through the gate to the matching SOFAJRaft handler. */
record RequestDispatcher(RaftNode node, GateFilter gateFilter, SnapshotScrubber scrubber, SnapshotScheduler scheduler) {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);

    /** Calls {@code responder} at most once, possibly later and on another thread. */
    void dispatchRequest(RaftRequest envelope, Consumer<RaftResponse> responder) {
        RpcRequestClosure reply =
                new Reply(response -> responder.accept(RaftMessages.encodeResponse(envelope.getRequestId(), response)));
        try {
            Message request = RaftMessages.decodeRequest(envelope);
            Message refusal = gateFilter.findRefusal(request);
            Message response = refusal == null ? callHandler(request, reply) : refusal;
            if (response != null) {
                reply.sendResponse(response);
            }
        } catch (InvalidProtocolBufferException | RuntimeException e) {
            if (node.getNodeState().isActive()) {
                LOG.warn("Cannot handle a request of type {}", envelope.getType(), e);
            }
            reply.run(new Status(RaftError.EINTERNAL, "%s", e.getClass().getName()));
        }
    }

    /** Returns the response, or null if the handler answers through {@code reply}. */
    private @Nullable Message callHandler(Message request, RpcRequestClosure reply) {
        if (request instanceof AppendEntriesRequest append) {
            return node.handleAppendEntriesRequest(append, reply);
        } else if (request instanceof RequestVoteRequest vote) {
            return vote.getPreVote() ? node.handlePreVoteRequest(vote) : node.handleRequestVoteRequest(vote);
        } else if (request instanceof InstallSnapshotRequest install) {
            return node.handleInstallSnapshot(install, reply);
        } else if (request instanceof GetFileRequest getFile) {
            return readSnapshotFile(getFile, reply);
        } else if (request instanceof TimeoutNowRequest timeoutNow) {
            return node.handleTimeoutNowRequest(timeoutNow, reply);
        }
        node.handleReadIndexRequest((ReadIndexRequest) request, new RpcResponseClosureAdapter<>() {
            @Override
            public void run(Status status) {
                if (status.isOk()) {
                    reply.sendResponse(getResponse());
                } else {
                    reply.run(status);
                }
            }
        });
        return null;
    }

    private Message readSnapshotFile(GetFileRequest request, RpcRequestClosure reply) {
        scheduler.recordDownloadRequest();
        if (request.getFilename().equals(Snapshot.JRAFT_SNAPSHOT_META_FILE)) {
            scrubber.requestVerification();
        }
        Message response = FileService.getInstance().handleGetFile(request, reply);
        // The peer would take EIO for a failure of its own disk, and stop.
        return response instanceof GetFileResponse file
                        && file.getErrorResponse().getErrorCode() == RaftError.EIO.getNumber()
                ? file.getErrorResponse().toBuilder()
                        .setErrorCode(RaftError.EINTERNAL.getNumber())
                        .build()
                : response;
    }
}

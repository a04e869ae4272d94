package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link RestartGate} to Raft requests. The node's own vote requests pass through it too, because a candidate
 * votes for itself. A refusal carries the bound's term, which Raft then adopts on a sender whose term is lower.
 */
final class GateFilter {
    private static final ErrorResponse STARTING = ErrorResponse.newBuilder()
            .setErrorCode(RaftError.EBUSY.getNumber())
            .setErrorMsg("the node has not passed its restart gate")
            .build();

    private final RestartGate gate;
    private final RaftNode node;

    GateFilter(RestartGate gate, RaftNode node) {
        this.gate = gate;
        this.node = node;
    }

    /** Returns the response that refuses {@code request}, or null if Raft may handle it. */
    @Nullable
    Message findRefusal(Message request) {
        if (!gate.hasBound() || (request instanceof TimeoutNowRequest && !gate.hasPassed())) {
            return STARTING;
        }
        if (request instanceof AppendEntriesRequest append && !gate.allowsLeader(append.getTerm())) {
            return AppendEntriesResponse.newBuilder()
                    .setTerm(gate.getBoundTerm())
                    .setSuccess(false)
                    .build();
        }
        if (request instanceof InstallSnapshotRequest install && !gate.allowsLeader(install.getTerm())) {
            return InstallSnapshotResponse.newBuilder()
                    .setTerm(gate.getBoundTerm())
                    .setSuccess(false)
                    .build();
        }
        if (request instanceof RequestVoteRequest vote
                && !gate.allowsVote(vote.getTerm(), node.getPeerState().logPosition())) {
            return createVoteRefusal();
        }
        return null;
    }

    /** Returns the response that refuses this node's own {@code request}, or null if it may be sent. */
    @Nullable
    Message findCandidacyRefusal(RequestVoteRequest request) {
        return allowsCandidacy(request.getTerm()) ? null : createVoteRefusal();
    }

    boolean allowsCandidacy(long term) {
        PeerState state = node.getPeerState();
        return gate.allowsCandidacy(node.getMemberId(), term, state.logPosition(), node.getEffectiveMembership());
    }

    private Message createVoteRefusal() {
        return RequestVoteResponse.newBuilder()
                .setTerm(gate.getBoundTerm())
                .setGranted(false)
                .build();
    }
}

package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus;
import io.mergeq.replication.ReplicationStatus.Role;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/** SOFAJRaft's node, with consistent views of its state. This is the only class that uses its non-public members. */
final class RaftNode extends NodeImpl {
    private static final Field CURRENT_TERM = findField("currTerm");
    private static final Field LOG_MANAGER = findField("logManager");
    private static final Field LAST_LEADER_CONTACT_MS = findField("lastLeaderTimestamp");

    private final String memberId;
    private final RestartGate gate;
    private boolean wasCandidate;

    RaftNode(String groupId, String memberId, RestartGate gate) {
        super(groupId, RaftSettings.createPeerId(memberId));
        this.memberId = memberId;
        this.gate = gate;
        // init requires that a server has registered the endpoint.
        NodeManager.getInstance().addAddress(getServerId().getEndpoint());
    }

    /** A leader refuses every pre-vote. SOFAJRaft's would grant one if any follower within its lease has stopped responding. */
    @Override
    public Message handlePreVoteRequest(RequestVoteRequest request) {
        return isLeader()
                ? RequestVoteResponse.newBuilder()
                        .setTerm(readLocked(this::getTerm))
                        .setGranted(false)
                        .build()
                : super.handlePreVoteRequest(request);
    }

    boolean isLeaderInTerm(long term) {
        return readLocked(() -> isLeader(false) && getTerm() == term);
    }

    /** Returns whether this node leads and has not applied all committed entries of earlier terms. */
    boolean isReplayingLeader() {
        return readLocked(() -> {
            if (!isLeader(false)) {
                return false;
            }
            long nextIndex = getLastAppliedLogIndex() + 1;
            return nextIndex <= getLastCommittedIndex() && getLogManager().getTerm(nextIndex) < getTerm();
        });
    }

    Optional<String> findLeaderId() {
        return Optional.ofNullable(getLeaderId()).map(PeerId::getIp);
    }

    /**
     * Returns this node's term, log position and readiness.
     *
     * @throws ReplicationException if the node has stopped or cannot read its last entry
     */
    PeerState getPeerState() {
        return readLocked(() -> {
            if (!getNodeState().isActive()) {
                throw new ReplicationException(Reason.UNAVAILABLE, "node " + memberId + " has stopped");
            }
            LogId lastId = getLogManager().getLastLogId(false);
            LogPosition position = new LogPosition(lastId.getTerm(), lastId.getIndex());
            if (position.term() == 0 && position.index() > 0) {
                throw new ReplicationException(
                        Reason.UNAVAILABLE, "node " + memberId + " cannot read log entry " + position.index());
            }
            return new PeerState(getTerm(), position, isReady());
        });
    }

    /** Blocks until the entries that are in the log now are on disk. */
    void syncLog() {
        getLogManager().getLastLogId(true);
    }

    ReplicationStatus getStatus() {
        return readLocked(() -> {
            Role role = switch (getNodeState()) {
                case STATE_LEADER, STATE_TRANSFERRING -> Role.LEADER;
                case STATE_CANDIDATE -> Role.CANDIDATE;
                case STATE_FOLLOWER -> Role.FOLLOWER;
                default -> Role.STOPPED;
            };
            if (role == Role.STOPPED) {
                return new ReplicationStatus(memberId, role, getTerm(), Optional.empty(), 0, 0, 0, false, List.of());
            }
            return new ReplicationStatus(
                    memberId,
                    role,
                    getTerm(),
                    findLeaderId(),
                    getLastLogIndex(),
                    getLastCommittedIndex(),
                    getLastAppliedLogIndex(),
                    isReady(),
                    gate.getAwaitedPeerIds());
        });
    }

    /**
     * Makes a node that was a candidate at this call and the previous one a follower, so that it needs a pre-vote to raise
     * its term again. Replaces {@code stepDownWhenVoteTimedout}, which leaks the node's lock if stepping down throws.
     */
    void abandonStalledElection() throws ReflectiveOperationException {
        boolean stalled = wasCandidate && getNodeState() == State.STATE_CANDIDATE;
        wasCandidate = !stalled && getNodeState() == State.STATE_CANDIDATE;
        if (!stalled) {
            return;
        }
        writeLock.lock();
        try {
            if (getNodeState() == State.STATE_CANDIDATE) {
                MethodUtils.invokeMethod(
                        this, true, "increaseTermTo", getTerm(), new Status(RaftError.ETIMEDOUT, "vote timeout"));
            }
        } finally {
            writeLock.unlock();
        }
    }

    private boolean isReady() {
        long sinceContactMs = Utils.monotonicMs() - (long) readField(LAST_LEADER_CONTACT_MS);
        return gate.hasPassed()
                && (isLeader(false)
                        || (getLeaderId() != null
                                && sinceContactMs < ((RaftNodeOptions) getOptions()).getConfiguredElectionTimeoutMs()));
    }

    private long getTerm() {
        return (long) readField(CURRENT_TERM);
    }

    private LogManager getLogManager() {
        return (LogManager) readField(LOG_MANAGER);
    }

    private <T> T readLocked(Supplier<T> reader) {
        readLock.lock();
        try {
            return reader.get();
        } finally {
            readLock.unlock();
        }
    }

    private Object readField(Field field) {
        try {
            return field.get(this);
        } catch (IllegalAccessException e) {
            throw new LinkageError("cannot read " + field, e);
        }
    }

    private static Field findField(String name) {
        return Objects.requireNonNull(FieldUtils.getDeclaredField(NodeImpl.class, name, true), name);
    }
}

package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.util.Utils;
import com.google.protobuf.Message;
import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicatedLog;
import io.mergeq.replication.ReplicationException;
import io.mergeq.replication.ReplicationException.Reason;
import io.mergeq.replication.ReplicationStatus;
import io.mergeq.replication.ReplicationStatus.Role;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.commons.lang3.reflect.MethodUtils;

/** SOFAJRaft's node, with consistent views of its state. */
final class RaftNode extends NodeImpl {

    private final String memberId;
    private final RestartGate gate;
    private final Membership configuredMembership;
    private boolean wasCandidate;
    private volatile ProposalPause pause = new ProposalPause(0, 0);

    private record ProposalPause(long term, long endMs) {}

    RaftNode(String groupId, String memberId, RestartGate gate, Membership configuredMembership) {
        super(groupId, RaftSettings.createPeerId(memberId));
        this.memberId = memberId;
        this.gate = gate;
        this.configuredMembership = configuredMembership;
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

    String getMemberId() {
        return memberId;
    }

    boolean isLeaderInTerm(long term) {
        return readLocked(() -> isLeader(false) && getTerm() == term);
    }

    /** Makes {@link #areProposalsPaused} true for {@code term} until the monotonic time {@code endMs}. */
    void pauseProposals(long term, long endMs) {
        pause = new ProposalPause(term, endMs);
    }

    boolean areProposalsPaused(long term) {
        ProposalPause current = pause;
        return current.term == term && Utils.monotonicMs() < current.endMs;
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
            return new PeerState(getTerm(), position, isReady(), isLeader(false), getMembership());
        });
    }

    /** See {@link ReplicatedLog#getMembership}. */
    Membership getMembership() {
        ConfigurationEntry entry = readLog(log -> log.getConfiguration(Long.MAX_VALUE));
        return entry.isEmpty() ? configuredMembership : MembershipCodec.decodeConfiguration(entry);
    }

    /** Differs from {@link #getMembership} only from {@link #overrideMembership} until the next election. */
    Membership getEffectiveMembership() {
        return MembershipCodec.decodeConfiguration(readLocked(this::getConfigurationEntry));
    }

    /** Commits {@code next} through a joint consensus, if this node leads and its membership is still {@code expected}. */
    CompletableFuture<Status> changeMembership(Membership expected, Membership next) {
        CompletableFuture<Status> result = new CompletableFuture<>();
        return writeLocked(() -> {
            if (getMembership().equals(expected)) {
                changePeers(MembershipCodec.encodeConfiguration(next), result::complete);
            } else {
                result.complete(new Status(RaftError.EBUSY, "another change came first"));
            }
            return result;
        });
    }

    /**
     * Replaces the membership {@code expected} in memory, without a commit, and returns whether it did. SOFAJRaft's
     * {@code resetPeers} would also change the membership that the log reports.
     */
    boolean overrideMembership(Membership expected, Membership replacement) {
        return writeLocked(() -> {
            if (!isLeaderlessFollower(getTerm()) || !getEffectiveMembership().equals(expected)) {
                return false;
            }
            ConfigurationEntry entry = new ConfigurationEntry();
            entry.setId(getConfigurationEntry().getId());
            entry.setConf(MembershipCodec.encodeConfiguration(replacement));
            NodeField.CONFIGURATION.writeValue(this, entry);
            return true;
        });
    }

    boolean isLeaderlessFollower(long term) {
        return readLocked(() -> getNodeState() == State.STATE_FOLLOWER && getLeaderId() == null && getTerm() == term);
    }

    /** Raises the term to at least {@code minTerm}, and returns it. */
    long raiseTerm(long minTerm) {
        return writeLocked(() -> {
            if (minTerm > getTerm()) {
                stepDown(minTerm, "a peer has a higher term");
            }
            return getTerm();
        });
    }

    /** Ends this node's candidacy or leadership, with the votes and acknowledgements that it has counted. Returns its term. */
    long discardCountedResponses() {
        return writeLocked(() -> {
            stepDown(getTerm(), "this process is fenced");
            return getTerm();
        });
    }

    /** Returns the highest index that this process knows to be committed. The state machine may not have reached it. */
    long getKnownCommittedIndex() {
        return Math.max(
                getLastCommittedIndex(), ((BallotBox) NodeField.BALLOT_BOX.readValue(this)).getLastCommittedIndex());
    }

    /** Appends a peer's {@code entries} if they follow {@code previous} in this log too, and returns whether it did. */
    boolean appendCopiedEntries(long term, LogPosition previous, List<LogEntry> entries)
            throws InterruptedException, ExecutionException {
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        boolean appended = writeLocked(() -> {
            LogManager log = getLogManager();
            if (!isLeaderlessFollower(term)
                    || entries.isEmpty()
                    || previous.index() < getKnownCommittedIndex()
                    || log.getTerm(previous.index()) != previous.term()) {
                return false;
            }
            log.appendEntries(entries, new LogManager.StableClosure() {
                @Override
                public void run(Status status) {
                    synced.complete(status.isOk());
                }
            });
            updateConfigurationAfterInstallingSnapshot();
            return true;
        });
        return appended && synced.get();
    }

    /** Runs {@code reader} while no entry is appended or replaced. */
    <T> T readLog(Function<LogManager, T> reader) {
        return readLocked(() -> reader.apply(getLogManager()));
    }

    ReplicatorGroup getReplicators() {
        return (ReplicatorGroup) NodeField.REPLICATOR_GROUP.readValue(this);
    }

    SnapshotExecutor getSnapshotExecutor() {
        return (SnapshotExecutor) NodeField.SNAPSHOT_EXECUTOR.readValue(this);
    }

    /** After a failed {@link #init}, drops a log manager that has no thread, for whose end {@link #join} would wait. */
    void discardUnopenedLog() {
        Object logManager = NodeField.LOG_MANAGER.readValue(this);
        try {
            if (logManager != null && FieldUtils.readField(logManager, "diskQueue", true) == null) {
                FieldUtils.writeField(this, "logManager", null, true);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("cannot discard the log of " + memberId, e);
        }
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
    void abandonStalledElection() {
        boolean stalled = wasCandidate && getNodeState() == State.STATE_CANDIDATE;
        wasCandidate = !stalled && getNodeState() == State.STATE_CANDIDATE;
        if (!stalled) {
            return;
        }
        writeLocked(() -> {
            if (getNodeState() == State.STATE_CANDIDATE) {
                stepDown(getTerm(), "vote timeout");
            }
            return getTerm();
        });
    }

    private ConfigurationEntry getConfigurationEntry() {
        return (ConfigurationEntry) NodeField.CONFIGURATION.readValue(this);
    }

    private boolean isReady() {
        long sinceContactMs = Utils.monotonicMs() - (long) NodeField.LAST_LEADER_CONTACT_MS.readValue(this);
        return gate.hasPassed()
                && getEffectiveMembership().isFullVoter(memberId)
                && (isLeader(false)
                        || (getLeaderId() != null
                                && sinceContactMs < ((RaftNodeOptions) getOptions()).getConfiguredElectionTimeoutMs()));
    }

    private long getTerm() {
        return (long) NodeField.CURRENT_TERM.readValue(this);
    }

    private LogManager getLogManager() {
        return (LogManager) NodeField.LOG_MANAGER.readValue(this);
    }

    <T> T readLocked(Supplier<T> reader) {
        readLock.lock();
        try {
            return reader.get();
        } finally {
            readLock.unlock();
        }
    }

    <T> T writeLocked(Supplier<T> writer) {
        writeLock.lock();
        try {
            return writer.get();
        } finally {
            writeLock.unlock();
        }
    }

    /** Makes this node a follower in {@code term}, which is at least the current one. The caller holds the write lock. */
    private void stepDown(long term, String reason) {
        try {
            MethodUtils.invokeMethod(this, true, "increaseTermTo", term, new Status(RaftError.ETIMEDOUT, reason));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot step down to term " + term, e);
        }
    }
}

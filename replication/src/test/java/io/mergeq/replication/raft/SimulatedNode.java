package io.mergeq.replication.raft;

import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One node of the {@link RestartSimulation}. */
final class SimulatedNode {
    /** A log, as its last entry and the log before it. */
    static final class Log {
        final Log previous;
        final LogPosition position;
        final Membership membership;

        Log(Log previous, long term, Membership membership) {
            this.previous = previous;
            this.position = previous == null ? LogPosition.EMPTY : new LogPosition(term, previous.position.index() + 1);
            this.membership = membership;
        }

        boolean startsWith(Log prefix) {
            return position.index() > prefix.position.index() ? previous.startsWith(prefix) : equals(prefix);
        }
    }

    record Disk(long term, String votedId, Log log) {}

    final String id;
    final List<Disk> oldDisks = new ArrayList<>();
    final Set<String> voterIds = new HashSet<>();
    final Map<String, Log> acknowledgedLogs = new HashMap<>();
    /** The peers whose current process this node refuses. */
    final Set<String> fencedIds = new HashSet<>();

    Disk disk;
    RestartGate gate = new RestartGate(List.of());
    ReplicationStatus.Role role = ReplicationStatus.Role.FOLLOWER;

    /** The last entry that was committed with this node's acknowledgement. */
    Log promisedLog;

    boolean hasLostData;
    boolean isolated;
    /** The other end of a faulty link. */
    SimulatedNode unreachablePeer;

    SimulatedNode(String id, Log emptyLog) {
        this.id = id;
        disk = new Disk(0, null, emptyLog);
        promisedLog = emptyLog;
        oldDisks.add(disk);
    }

    boolean isLeader() {
        return role == ReplicationStatus.Role.LEADER;
    }

    PeerState getState(boolean ready) {
        return new PeerState(disk.term, disk.log.position, ready, isLeader(), disk.log.membership);
    }

    void raiseTerm(long term) {
        if (term > disk.term) {
            disk = new Disk(term, null, disk.log);
            role = ReplicationStatus.Role.FOLLOWER;
        }
    }

    void storeLog(Log log) {
        oldDisks.add(disk);
        disk = new Disk(disk.term, disk.votedId, log);
    }

    void appendEntry(Membership membership) {
        storeLog(new Log(disk.log, disk.term, membership));
    }

    /** Checks the gate whether or not a candidate asks now. */
    void checkVotingRight() {
        if (gate.allowsVote(Long.MAX_VALUE, disk.log.position) && !disk.log.startsWith(promisedLog)) {
            throw new AssertionError("[" + id + " votes only after it has caught up]");
        }
    }

    void grantVote(String candidateId) {
        oldDisks.add(disk);
        disk = new Disk(disk.term, candidateId, disk.log);
    }
}

package io.mergeq.replication;

import java.util.List;
import java.util.Optional;

/**
 * A node's local view, for health reports.
 *
 * @param ready whether the node has passed the restart gate, is a voter, has heard from a leader within an election timeout,
 *     and has not failed every read for seconds
 * @param awaitedPeerIds the peers whose answer the restart gate still needs
 */
public record ReplicationStatus(
        String nodeId,
        Role role,
        long term,
        Optional<String> leaderId,
        long lastLogIndex,
        long committedIndex,
        long appliedIndex,
        boolean ready,
        List<String> awaitedPeerIds) {
    /** The node's Raft role. */
    public enum Role {
        LEADER,
        CANDIDATE,
        FOLLOWER,
        STOPPED
    }

    public ReplicationStatus {
        awaitedPeerIds = List.copyOf(awaitedPeerIds);
    }

    public boolean isLeader() {
        return role == Role.LEADER;
    }

    public ReplicationStatus withoutReadiness() {
        return new ReplicationStatus(
                nodeId, role, term, leaderId, lastLogIndex, committedIndex, appliedIndex, false, awaitedPeerIds);
    }
}

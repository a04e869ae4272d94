package io.mergeq.replication.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a started node may do, given that its disk may have lost votes and entries that it had acknowledged.
 * Thread-safe; has no clock and does no I/O.
 *
 * <p>A forgotten vote is known to its candidate, and a forgotten entry to its leader, so the maximum term and log position
 * over <em>all</em> peers bound both. The node then acts as if it had voted in that term and held that log. The states are:
 *
 * <ol>
 *   <li>No bound: no polling round has had a usable answer from every peer. Everything is refused.
 *   <li>Bounded: the node follows leaders and votes, subject to the bound.
 *   <li>Passed: its log has reached the bound and a linearizable read has succeeded. Only the term bound remains.
 * </ol>
 */
final class RestartGate {
    private record Bound(long term, LogPosition logPosition) {}

    private final List<String> peerIds;
    private List<String> awaitedPeerIds;
    private @Nullable Bound bound;
    private boolean readyPeersFormMajority;
    private boolean passed;
    private long storedTerm;

    RestartGate(List<String> peerIds) {
        this.peerIds = List.copyOf(peerIds);
        awaitedPeerIds = this.peerIds;
        bound = peerIds.isEmpty() ? new Bound(0, LogPosition.EMPTY) : null;
    }

    /**
     * Records the term on the node's disk, before the first round. The node may have reached that term after it lost its vote in
     * it, and the peers that knew of the vote may have lost their disks since.
     */
    synchronized void recordStoredTerm(long term) {
        storedTerm = term;
    }

    /** Records one polling round; {@code states} holds the answers by peer id. */
    synchronized void recordRound(Map<String, PeerState> states) {
        int memberCount = peerIds.size() + 1;
        readyPeersFormMajority =
                states.values().stream().filter(PeerState::ready).count() > memberCount / 2;
        if (bound == null) {
            awaitedPeerIds = peerIds.stream()
                    .filter(peerId -> !states.containsKey(peerId))
                    .toList();
        }
        if (!states.keySet().containsAll(peerIds)) {
            return;
        }
        LogPosition maxPosition = states.values().stream()
                .map(PeerState::logPosition)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.EMPTY);
        if (bound == null) {
            bound = new Bound(
                    states.values().stream().mapToLong(PeerState::term).reduce(storedTerm, Math::max), maxPosition);
        } else if (!maxPosition.isAtLeast(bound.logPosition())) {
            // Every complete round gives a valid bound, so keep the lowest. A rising bound could stay ahead of the
            // local log under load, and a fixed one could name an uncommitted entry that no node holds any more.
            bound = new Bound(bound.term(), maxPosition);
        }
    }

    /** Records a linearizable read that started while {@link #allowsRead} was true, once its entries are synced. */
    synchronized void recordSuccessfulRead() {
        passed = true;
    }

    /** Returns whether the node may accept entries, heartbeats and snapshots from a leader of {@code term}. */
    synchronized boolean allowsLeader(long term) {
        return bound != null && term >= bound.term();
    }

    /** Returns whether the node may vote in {@code term} for a candidate, which may be the node itself. */
    synchronized boolean allowsVote(long term, LogPosition candidatePosition, LogPosition localPosition) {
        if (bound == null || term <= bound.term()) {
            return false;
        }
        if (passed) {
            return true;
        }
        return candidatePosition.isAtLeast(bound.logPosition())
                && (localPosition.isAtLeast(bound.logPosition()) || !readyPeersFormMajority);
    }

    synchronized boolean allowsRead(LogPosition localPosition) {
        return passed || (bound != null && localPosition.isAtLeast(bound.logPosition()));
    }

    synchronized boolean hasBound() {
        return bound != null;
    }

    synchronized boolean hasPassed() {
        return passed;
    }

    /** Returns the bound's term, or 0 while there is no bound. */
    synchronized long getBoundTerm() {
        return bound == null ? 0 : bound.term();
    }

    /** Returns the peers that did not answer the last round; empty once there is a bound. */
    synchronized List<String> getAwaitedPeerIds() {
        return awaitedPeerIds;
    }
}

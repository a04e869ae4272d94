package io.mergeq.replication.raft;

import io.mergeq.replication.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a started node may do, given that its disk may have lost votes and entries that it had acknowledged.
 * Thread-safe; has no clock and does no I/O.
 *
 * <p>A forgotten vote is known to its candidate, and a forgotten entry to its leader, so the maximum term and log position
 * over all voters bound both. The node acts as if it had voted in that term, and votes only once its log has reached that
 * position. The states are:
 *
 * <ol>
 *   <li>No bound: no {@link PollingRound} has been complete. Everything is refused.
 *   <li>Bounded: the node follows leaders, or copies a log if there is none, and votes subject to the bound.
 *   <li>Passed: its log has reached the bound and a linearizable read has succeeded. Only the term bound remains.
 * </ol>
 */
final class RestartGate {
    private record Bound(long term, LogPosition logPosition) {}

    private List<String> awaitedPeerIds;
    private @Nullable Bound bound;
    private boolean passed;
    private long storedTerm;

    RestartGate(List<String> peerIds) {
        awaitedPeerIds = List.copyOf(peerIds);
    }

    /**
     * Records the term on the node's disk, before the first round. The node may have reached that term after it lost its vote in
     * it, and the peers that knew of the vote may have lost their disks since.
     */
    synchronized void recordStoredTerm(long term) {
        storedTerm = term;
    }

    /** Returns to the state without a bound. The node must then step down, and record its stored term. */
    synchronized void discardBound() {
        bound = null;
        passed = false;
    }

    synchronized void recordRound(PollingRound round) {
        List<String> missingIds = round.getMissingIds();
        if (bound == null) {
            awaitedPeerIds = missingIds;
        }
        if (!missingIds.isEmpty()) {
            return;
        }
        LogPosition maxPosition = round.getMaxPeerPosition();
        if (bound == null) {
            bound = new Bound(Math.max(storedTerm, round.getMaxPeerTerm()), maxPosition);
        } else if (!maxPosition.isAtLeast(bound.logPosition())) {
            // Every complete round gives a valid bound, so keep the lowest. A rising bound could stay ahead of the
            // local log under load, and a fixed one could name an uncommitted entry that no node holds any more.
            bound = new Bound(bound.term(), maxPosition);
        }
    }

    /** Records a linearizable read that started while {@link #hasCaughtUp} was true, once its entries are synced. */
    synchronized void recordSuccessfulRead() {
        passed = true;
    }

    /** Returns whether the node may accept entries, heartbeats and snapshots from a leader of {@code term}. */
    synchronized boolean allowsLeader(long term) {
        return bound != null && term >= bound.term();
    }

    /** Returns whether the node, whose log ends at {@code localPosition}, may vote in {@code term}. */
    synchronized boolean allowsVote(long term, LogPosition localPosition) {
        return term > getBoundTerm() && hasCaughtUp(localPosition);
    }

    /** A node that is joining or leaving the voters starts no election, because a restarted peer need not poll it. */
    boolean allowsCandidacy(String nodeId, long term, LogPosition localPosition, Membership membership) {
        return membership.isFullVoter(nodeId) && allowsVote(term, localPosition);
    }

    /**
     * Returns whether the node must copy the most recent log within its reach, because no leader will send it. The round may be
     * incomplete: a voter can die after it has answered for the bound.
     */
    boolean needsCopy(PollingRound round) {
        return hasBound()
                && !round.withoutRelayedPeers().hasLeader()
                && !hasCaughtUp(round.ownState().logPosition());
    }

    /** Returns whether a log that ends at {@code localPosition} has every committed entry that the node may have acknowledged. */
    synchronized boolean hasCaughtUp(LogPosition localPosition) {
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

    /** Returns the voters that did not answer the last round; empty once there is a bound. */
    synchronized List<String> getAwaitedPeerIds() {
        return awaitedPeerIds;
    }
}

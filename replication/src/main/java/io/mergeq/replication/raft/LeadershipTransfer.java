package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.util.Utils;
import io.mergeq.protocol.raft.PeerStateResponse;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a leader that is still applying entries of earlier terms, and so proposes nothing, with a peer that has applied
 * them. An election cannot prefer that peer: after a restart of all nodes, the replay begins only when a leader commits.
 *
 * <p>Also replaces a leader that lacks the link to a running voter with a peer that has every link. That voter otherwise
 * serves no client and falls behind without limit. The {@link FitnessMonitor} requests further transfers.
 *
 * <p>The leader asks the peer to start an ordinary election, and leads until it sees the higher term. A lost request
 * therefore changes nothing. The successor has no earlier entries to apply, so it does not transfer the leadership again.
 */
final class LeadershipTransfer implements PeriodicTasks.Action {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipTransfer.class);

    private static final long LINK_FAULT_TIMEOUT_MS = 2_000;
    private static final long CATCH_UP_POLL_INTERVAL_MS = 10;

    private final RaftNode node;
    private final PeerPoller poller;
    private final RaftPeers peers;
    private final ElectionTimeout electionTimeout;

    /** A transfer needs a successor for one election timeout after this time, so that a short replay causes no election. */
    private long waitStartedAtMs = Utils.monotonicMs();

    /** The last round that gave no reason to leave the leadership to a better connected peer. */
    private long linksAcceptedAtMs = Utils.monotonicMs();

    LeadershipTransfer(RaftNode node, PeerPoller poller, RaftPeers peers, ElectionTimeout electionTimeout) {
        this.node = node;
        this.poller = poller;
        this.peers = peers;
        this.electionTimeout = electionTimeout;
    }

    @Override
    public void run() throws InterruptedException {
        long term = node.getStatus().term();
        Optional<String> successorId = node.isReplayingLeader() ? findSuccessorId() : Optional.empty();
        if (successorId.isEmpty()) {
            waitStartedAtMs = Utils.monotonicMs();
        } else if (Utils.monotonicMs() - waitStartedAtMs >= electionTimeout.getTimeoutMs()
                && node.isReplayingLeader()) {
            requestElection(successorId.get(), term, "is still replaying its log");
            waitStartedAtMs = Utils.monotonicMs();
        }
    }

    /** Calls must not overlap. */
    void observeRound(PollingRound round) {
        Optional<String> successorId =
                round.ownState().leading() ? round.findBetterConnectedPeerId() : Optional.empty();
        if (successorId.isEmpty()) {
            linksAcceptedAtMs = Utils.monotonicMs();
        } else if (Utils.monotonicMs() - linksAcceptedAtMs >= LINK_FAULT_TIMEOUT_MS) {
            requestElection(successorId.get(), round.ownState().term(), "lacks the link to a running voter");
            linksAcceptedAtMs = Utils.monotonicMs();
        }
    }

    /** Returns a ready peer that has applied this node's whole log. */
    private Optional<String> findSuccessorId() throws InterruptedException {
        PeerState leader = node.getPeerState();
        return poller.pollPeers().responses().entrySet().stream()
                .filter(peer -> peer.getValue().getReady()
                        && peer.getValue().getTerm() == leader.term()
                        && peer.getValue().getAppliedIndex()
                                == leader.logPosition().index())
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /**
     * Refuses proposals until {@code peerId} has the whole log and has had time to win. Under load it would otherwise lack entries
     * that the other voters have, and lose the election.
     */
    void requestElectionAfterCatchUp(String peerId, long term, String reason) throws InterruptedException {
        long deadlineMs = Utils.monotonicMs() + electionTimeout.getTimeoutMs();
        node.pauseProposals(term, deadlineMs + electionTimeout.getTimeoutMs());
        while (Utils.monotonicMs() < deadlineMs) {
            // Proposals that were accepted earlier may still be on their way to the log.
            Thread.sleep(CATCH_UP_POLL_INTERVAL_MS);
            PeerStateResponse peer = poller.pollPeers().responses().get(peerId);
            if (peer != null && peer.getLastLogIndex() >= node.getLastLogIndex()) {
                node.pauseProposals(term, Utils.monotonicMs() + electionTimeout.getTimeoutMs());
                requestElection(peerId, term, reason);
                return;
            }
        }
        node.pauseProposals(term, Utils.monotonicMs());
    }

    void requestElection(String peerId, long term, String reason) {
        LOG.info("Transferring the leadership to {}, because this node {}", peerId, reason);
        TimeoutNowRequest request = TimeoutNowRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(node.getServerId().toString())
                .setPeerId(RaftSettings.createPeerId(peerId).toString())
                .setTerm(term)
                .build();
        var unused = peers.getClient(peerId)
                .sendUnordered(RaftMessages.encodeRequest(peerId, request), electionTimeout.getTimeoutMs());
    }
}

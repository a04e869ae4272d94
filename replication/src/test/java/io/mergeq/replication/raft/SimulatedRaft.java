package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicationStatus;
import io.mergeq.replication.raft.SimulatedNode.Log;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * A model of Raft with joint consensus that runs the production {@link RestartGate}, {@link PollingRound} and
 * {@link MembershipPolicy}, and asserts their safety at each election and commit.
 */
final class SimulatedRaft {
    final List<SimulatedNode> nodes;
    final SimulatedNetwork network;
    private final SplittableRandom random;
    private final Set<Long> electedTerms = new HashSet<>();
    private Log committedLog;

    SimulatedRaft(SplittableRandom random, double faultProbability, int memberCount) {
        this.random = random;
        List<String> ids = IntStream.range(0, memberCount)
                .mapToObj(index -> "node-" + index)
                .toList();
        committedLog = new Log(null, 0, Membership.ofVoters(ids));
        nodes = ids.stream().map(id -> new SimulatedNode(id, committedLog)).toList();
        network = new SimulatedNetwork(random, faultProbability, nodes);
    }

    Set<String> getCommittedVoterIds() {
        return committedLog.membership.getAllVoterIds();
    }

    void runStep() {
        if (network.deliverMessage()) {
            return;
        }
        SimulatedNode node = network.drawElement(nodes);
        if (node.fencedIds.contains(node.id)) {
            startIncarnation(node);
        }
        if (!node.gate.hasPassed()) {
            pollPeers(node);
        }
        if (node.isLeader()) {
            leadTerm(node);
        } else if (random.nextInt(network.hasLeader(node) ? 200 : 8) == 0) {
            startElection(node);
        }
    }

    void restartNode(SimulatedNode node) {
        long lossCount = nodes.stream()
                .filter(other -> other.hasLostData || other.equals(node))
                .count();
        if (2 * lossCount < nodes.size() && random.nextInt(3) > 0) {
            node.disk = random.nextBoolean() ? Iterables.getLast(node.oldDisks) : network.drawElement(node.oldDisks);
            node.hasLostData = true;
            node.fencedIds.clear();
        }
        startIncarnation(node);
    }

    private void startIncarnation(SimulatedNode node) {
        nodes.forEach(other -> other.fencedIds.remove(node.id));
        // Incarnations fence the messages of the earlier process.
        network.dropMessagesFrom(node);
        node.role = ReplicationStatus.Role.FOLLOWER;
        node.gate = new RestartGate(List.of());
        node.gate.recordStoredTerm(node.disk.term());
    }

    PeerState getState(SimulatedNode node) {
        Log log = node.disk.log();
        boolean ready = node.gate.hasPassed()
                && log.membership.isFullVoter(node.id)
                && (network.hasLeader(node) || network.drawFault());
        return node.getState(ready);
    }

    /** May restart {@code node} at the worst moment: its response has been counted, and the majority may be incomplete. */
    private void restartAfterResponse(SimulatedNode node) {
        if (network.injectsFaults && random.nextInt(50) == 0) {
            restartNode(node);
            pollPeers(node);
        }
    }

    private void pollPeers(SimulatedNode node) {
        PollingRound round = fenceSilentVoters(node, collectRound(node));
        node.gate.recordRound(round);
        if (node.gate.needsCopy(round)) {
            node.raiseTerm(round.getMaxPeerTerm());
            round.withoutRelayedPeers()
                    .findMostRecentPeerId()
                    .ifPresent(id -> node.storeLog(network.getNode(id).disk.log()));
        }
    }

    /** Exchanges the fences with the peers that have answered. */
    private PollingRound fenceSilentVoters(SimulatedNode node, PollingRound round) {
        List<SimulatedNode> peers =
                round.peerStates().keySet().stream().map(network::getNode).toList();
        Set<String> fencedIds =
                round.findFenceableIds(network.collectIds(peer -> peers.contains(peer) && peer.gate.hasPassed()));
        node.fencedIds.addAll(fencedIds);
        peers.forEach(peer -> node.fencedIds.addAll(peer.fencedIds));
        peers.forEach(peer -> peer.fencedIds.addAll(node.fencedIds));
        return round.withFencedIds(fencedIds);
    }

    /** A process that is refused for a fence passes its gate again. */
    private void sendRequest(SimulatedNode sender, SimulatedNode peer, Runnable handler) {
        network.sendMessage(sender, peer, () -> {
            if (!peer.fencedIds.contains(sender.id)) {
                handler.run();
            } else {
                network.sendMessage(peer, sender, () -> sender.fencedIds.add(sender.id));
            }
        });
    }

    /** A fault loses an answer, or lets one through a partition. */
    private PollingRound collectRound(SimulatedNode node) {
        Map<String, PeerState> states = new TreeMap<>();
        for (SimulatedNode peer : network.listPeers(node)) {
            if (nodes.stream().anyMatch(relay -> network.areConnected(node, relay) && network.areConnected(relay, peer))
                    != network.drawFault()) {
                states.put(peer.id, getState(peer));
            }
        }
        return new PollingRound(node.id, getState(node), states, Set.of(), network.collectReachableIds());
    }

    private void startElection(SimulatedNode node) {
        long term = Math.max(node.disk.term(), node.gate.getBoundTerm()) + 1;
        Log log = node.disk.log();
        if (!node.gate.allowsCandidacy(node.id, term, log.position, log.membership)) {
            return;
        }
        node.raiseTerm(term);
        node.grantVote(node.id);
        node.role = ReplicationStatus.Role.CANDIDATE;
        node.voterIds.clear();
        node.voterIds.add(node.id);
        network.listPeers(node)
                .forEach(peer -> sendRequest(node, peer, () -> {
                    if (peer.gate.allowsVote(term, peer.disk.log().position)) {
                        peer.raiseTerm(term);
                        if (peer.disk.term() == term
                                && peer.disk.votedId() == null
                                && log.position.isAtLeast(peer.disk.log().position)) {
                            peer.grantVote(node.id);
                            network.sendMessage(peer, node, () -> {
                                countVote(node, peer, term);
                                restartAfterResponse(peer);
                            });
                        }
                    }
                }));
    }

    private void countVote(SimulatedNode node, SimulatedNode voter, long term) {
        if (node.role == ReplicationStatus.Role.CANDIDATE
                && node.disk.term() == term
                && node.voterIds.add(voter.id)
                && node.disk.log().membership.hasQuorum(node.voterIds)) {
            assertThat(electedTerms.add(term))
                    .as("term %d has one leader", term)
                    .isTrue();
            node.role = ReplicationStatus.Role.LEADER;
            node.acknowledgedLogs.clear();
            node.appendEntry(node.disk.log().membership);
        }
    }

    private void leadTerm(SimulatedNode leader) {
        if (!leader.disk.log().membership.hasQuorum(collectActiveIds(leader)) && random.nextInt(10) == 0) {
            leader.role = ReplicationStatus.Role.FOLLOWER;
            return;
        }
        if (committedLog.equals(leader.disk.log())) {
            passGates(leader);
            if (random.nextInt(20) == 0) {
                collectRound(leader)
                        .findBetterConnectedPeerId()
                        .map(network::getNode)
                        .ifPresent(this::startElection);
            }
            leader.appendEntry(chooseMembership(leader));
        }
        long term = leader.disk.term();
        Log log = leader.disk.log();
        network.listPeers(leader)
                .forEach(peer -> sendRequest(leader, peer, () -> {
                    if (peer.gate.allowsLeader(term) && term >= peer.disk.term()) {
                        peer.raiseTerm(term);
                        peer.role = ReplicationStatus.Role.FOLLOWER;
                        if (!peer.disk.log().startsWith(log)) {
                            peer.storeLog(log);
                        }
                        network.sendMessage(peer, leader, () -> {
                            countAcknowledgement(leader, peer, log);
                            restartAfterResponse(peer);
                        });
                    } else {
                        long peerTerm = Math.max(peer.disk.term(), peer.gate.getBoundTerm());
                        network.sendMessage(peer, leader, () -> leader.raiseTerm(peerTerm));
                    }
                }));
    }

    private Membership chooseMembership(SimulatedNode leader) {
        Membership current = leader.disk.log().membership;
        if (current.isJoint()) {
            return new Membership(current.voterIds(), current.learnerIds());
        }
        return new MembershipPolicy(current, collectActiveIds(leader), Set.of())
                .findAutomaticChange(
                        network.collectIds(node -> node.disk.log().equals(leader.disk.log())),
                        Set.copyOf(collectRound(leader).listUnresponsiveIds()))
                .map(next -> new Membership(next.voterIds(), current.voterIds(), next.learnerIds()))
                .orElse(current);
    }

    private void countAcknowledgement(SimulatedNode leader, SimulatedNode peer, Log log) {
        if (!leader.isLeader() || leader.disk.term() != log.position.term()) {
            return;
        }
        leader.acknowledgedLogs.put(peer.id, log);
        Set<String> holderIds =
                network.collectIds(node -> node.equals(leader) || log.equals(leader.acknowledgedLogs.get(node.id)));
        holderIds.retainAll(log.membership.getAllVoterIds());
        if (log.membership.hasQuorum(holderIds) && !committedLog.startsWith(log)) {
            assertThat(log.startsWith(committedLog))
                    .as("no committed entry is lost")
                    .isTrue();
            assertThat(2 * holderIds.size() >= nodes.size())
                    .as("a commit outlasts any minority of the disks")
                    .isTrue();
            committedLog = log;
            nodes.stream().filter(node -> holderIds.contains(node.id)).forEach(node -> node.promisedLog = log);
        }
    }

    /** Completes the linearizable read of each voter that has the leader's log. */
    private void passGates(SimulatedNode leader) {
        Set<String> followerIds = network.collectIds(node -> network.carriesRaft(leader, node)
                && node.gate.allowsLeader(leader.disk.term())
                && node.disk.term() == leader.disk.term());
        for (SimulatedNode node : nodes) {
            if (committedLog.membership.hasQuorum(followerIds)
                    && followerIds.contains(node.id)
                    && node.disk.log().equals(committedLog)
                    && committedLog.membership.getAllVoterIds().contains(node.id)
                    && node.gate.hasCaughtUp(committedLog.position)) {
                node.gate.recordSuccessfulRead();
                node.hasLostData = false;
            }
        }
    }

    private Set<String> collectActiveIds(SimulatedNode leader) {
        return network.collectIds(node -> network.carriesRaft(leader, node) && node.gate.hasBound());
    }
}

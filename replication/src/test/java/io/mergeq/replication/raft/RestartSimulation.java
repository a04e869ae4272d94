package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicationStatus;
import io.mergeq.replication.raft.SimulatedNode.Log;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A seeded simulation of the production {@link RestartGate}, {@link PollingRound} and {@link MembershipPolicy} on a model of
 * Raft with joint consensus. Requests and responses are lost, repeated and delayed without limit, and nodes restart on empty
 * and old disks. Links fail one at a time, and calls are relayed around them.
 */
final class RestartSimulation {
    private static final int FAULT_STEP_COUNT = 6_000;
    private static final int MAX_RECOVERY_STEP_COUNT = 100_000;
    private static final int MAX_MESSAGE_COUNT = 40;

    private record Delivery(SimulatedNode source, SimulatedNode destination, Runnable action) {}

    private final SplittableRandom random;
    private final double faultProbability;
    private final int stepsPerFault;
    private final List<SimulatedNode> nodes;
    private final List<Delivery> messages = new ArrayList<>();
    private final Set<Long> electedTerms = new HashSet<>();
    private Log committedLog;
    private boolean injectsFaults = true;

    RestartSimulation(long seed, int memberCount) {
        random = new SplittableRandom(seed);
        faultProbability = random.nextDouble(0.05, 0.4);
        stepsPerFault = drawElement(List.of(100, 300, 1_000));
        List<String> ids = IntStream.range(0, memberCount)
                .mapToObj(index -> "node-" + index)
                .toList();
        committedLog = new Log(null, 0, Membership.ofVoters(ids));
        nodes = ids.stream().map(id -> new SimulatedNode(id, committedLog)).toList();
    }

    /** Checks safety under random faults, and then that each node restarts beside a dead one. */
    void runScenario() {
        for (int step = 0; step < FAULT_STEP_COUNT; step++) {
            if (random.nextInt(stepsPerFault) == 0) {
                restartNode(drawElement(nodes));
            } else if (random.nextInt(stepsPerFault) == 0) {
                nodes.forEach(node -> node.isolated = random.nextInt(4) == 0);
                SimulatedNode end = drawElement(nodes);
                moveLinkFault(end, random.nextBoolean() ? end : drawElement(nodes));
            }
            runStep();
            nodes.forEach(SimulatedNode::checkVotingRight);
        }
        injectsFaults = false;
        nodes.forEach(node -> node.isolated = false);
        moveLinkFault(nodes.get(0), nodes.get(0));
        runUntil("every node serves", this::isServing);
        checkLinkFaultAndDeath();
        SimulatedNode dead = drawElement(nodes);
        if (nodes.size() == 5) {
            restartLearnerBesideDeadVoter(drawElement(listPeers(dead)), dead);
        }
        isolateUntilDemoted(dead);
        nodes.stream().filter(node -> !node.isolated).forEach(node -> {
            restartNode(node);
            runUntil("a node restarts beside a dead one", this::isServing);
        });
        dead.isolated = false;
        restartNode(dead);
        runUntil("the dead node returns", this::isServing);
    }

    /** A link fails, one of its ends may restart or be a learner, and then the other end dies. */
    private void checkLinkFaultAndDeath() {
        SimulatedNode dying = drawElement(nodes);
        SimulatedNode survivor = drawElement(listPeers(dying));
        moveLinkFault(dying, survivor);
        if (random.nextInt(3) == 0) {
            isolateUntilDemoted(survivor);
            survivor.isolated = false;
            runUntil("a learner is promoted beside a faulty link", this::isServing);
        }
        for (int step = random.nextInt(500); step > 0; step--) {
            runStep();
            assertThat(committedLog.membership.getAllVoterIds())
                    .as("a faulty link demotes nobody")
                    .contains(dying.id, survivor.id);
        }
        if (random.nextBoolean()) {
            restartNode(survivor);
            // The bound can name an entry that only the leader holds so far.
            runUntil(
                    "a node restarts beside a faulty link",
                    () -> listPeers(dying).stream()
                            .anyMatch(peer -> survivor.gate.hasCaughtUp(peer.disk.log().position)));
        }
        dying.isolated = true;
        runUntil("a faulty link and a death leave a majority that serves", this::isServing);
        dying.isolated = false;
        moveLinkFault(dying, dying);
        runUntil("every node serves", this::isServing);
    }

    /** Repairs every link, and then fails the one between the two nodes, unless they are equal. */
    private void moveLinkFault(SimulatedNode first, SimulatedNode second) {
        nodes.forEach(node -> node.unreachablePeer = null);
        if (!first.equals(second)) {
            first.unreachablePeer = second;
            second.unreachablePeer = first;
        }
    }

    /** Of five members only one can be a learner, so {@code dead} remains a voter. */
    private void restartLearnerBesideDeadVoter(SimulatedNode learner, SimulatedNode dead) {
        isolateUntilDemoted(learner);
        dead.isolated = true;
        learner.isolated = false;
        restartNode(learner);
        runUntil("a learner restarts beside a dead voter", this::isServing);
    }

    private void isolateUntilDemoted(SimulatedNode node) {
        node.isolated = true;
        runUntil(
                "a dead node is demoted",
                () -> !committedLog.membership.getAllVoterIds().contains(node.id));
    }

    private boolean isServing() {
        Set<String> liveIds = collectIds(node -> !node.isolated);
        return nodes.stream()
                .allMatch(node -> node.isolated
                        || (node.gate.hasPassed()
                                && hasLeader(node)
                                && liveIds.stream().allMatch(node.disk.log().membership::isFullVoter)));
    }

    private void runUntil(String goal, BooleanSupplier isReached) {
        for (int step = 0; step < MAX_RECOVERY_STEP_COUNT && !isReached.getAsBoolean(); step++) {
            runStep();
        }
        assertThat(isReached.getAsBoolean())
                .as(
                        "%s: %s",
                        goal,
                        nodes.stream()
                                .map(node -> node.role + " " + getState(node))
                                .toList())
                .isTrue();
    }

    private void runStep() {
        if (!messages.isEmpty() && random.nextInt(4) > 0) {
            int index = random.nextInt(messages.size());
            if (carriesRaft(messages.get(index).source, messages.get(index).destination)) {
                (random.nextInt(20) == 0 ? messages.get(index) : messages.remove(index)).action.run();
                return;
            }
        }
        SimulatedNode node = drawElement(nodes);
        if (!node.gate.hasPassed()) {
            pollPeers(node);
        }
        if (node.isLeader()) {
            leadTerm(node);
        } else if (random.nextInt(hasLeader(node) ? 200 : 8) == 0) {
            startElection(node);
        }
    }

    /** May restart {@code node} at the worst moment: its response has been counted, and the majority may be incomplete. */
    private void restartAfterResponse(SimulatedNode node) {
        if (injectsFaults && random.nextInt(50) == 0) {
            restartNode(node);
            pollPeers(node);
        }
    }

    private void restartNode(SimulatedNode node) {
        long lossCount = nodes.stream()
                .filter(other -> other.hasLostData || other.equals(node))
                .count();
        if (2 * lossCount < nodes.size() && random.nextInt(3) > 0) {
            node.disk = random.nextBoolean() ? Iterables.getLast(node.oldDisks) : drawElement(node.oldDisks);
            node.hasLostData = true;
        }
        // Incarnations fence the messages of the earlier process.
        messages.removeIf(message -> message.source.equals(node));
        node.role = ReplicationStatus.Role.FOLLOWER;
        node.gate = new RestartGate(List.of());
        node.gate.recordStoredTerm(node.disk.term());
    }

    private void pollPeers(SimulatedNode node) {
        PollingRound round = collectRound(node);
        node.gate.recordRound(round);
        if (node.gate.needsCopy(round)) {
            node.raiseTerm(round.getMaxPeerTerm());
            round.withoutRelayedPeers()
                    .findMostRecentPeerId()
                    .ifPresent(id -> node.storeLog(getNode(id).disk.log()));
        }
    }

    /** A fault loses an answer, or lets one through a partition. */
    private PollingRound collectRound(SimulatedNode node) {
        Map<String, PeerState> states = new TreeMap<>();
        for (SimulatedNode peer : listPeers(node)) {
            if (nodes.stream().anyMatch(relay -> areConnected(node, relay) && areConnected(relay, peer))
                    != drawFault()) {
                states.put(peer.id, getState(peer));
            }
        }
        return new PollingRound(node.id, getState(node), states, Set.of(), collectReachableIds());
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
        listPeers(node)
                .forEach(peer -> sendMessage(node, peer, () -> {
                    if (peer.gate.allowsVote(term, peer.disk.log().position)) {
                        peer.raiseTerm(term);
                        if (peer.disk.term() == term
                                && peer.disk.votedId() == null
                                && log.position.isAtLeast(peer.disk.log().position)) {
                            peer.grantVote(node.id);
                            sendMessage(peer, node, () -> {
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
                        .map(this::getNode)
                        .ifPresent(this::startElection);
            }
            leader.appendEntry(chooseMembership(leader));
        }
        long term = leader.disk.term();
        Log log = leader.disk.log();
        listPeers(leader)
                .forEach(peer -> sendMessage(leader, peer, () -> {
                    if (peer.gate.allowsLeader(term) && term >= peer.disk.term()) {
                        peer.raiseTerm(term);
                        peer.role = ReplicationStatus.Role.FOLLOWER;
                        if (!peer.disk.log().startsWith(log)) {
                            peer.storeLog(log);
                        }
                        sendMessage(peer, leader, () -> {
                            countAcknowledgement(leader, peer, log);
                            restartAfterResponse(peer);
                        });
                    } else {
                        long peerTerm = Math.max(peer.disk.term(), peer.gate.getBoundTerm());
                        sendMessage(peer, leader, () -> leader.raiseTerm(peerTerm));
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
                        collectIds(node -> node.disk.log().equals(leader.disk.log())),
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
                collectIds(node -> node.equals(leader) || log.equals(leader.acknowledgedLogs.get(node.id)));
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
        Set<String> followerIds = collectIds(node -> carriesRaft(leader, node)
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

    private void sendMessage(SimulatedNode source, SimulatedNode destination, Runnable action) {
        if (messages.size() == MAX_MESSAGE_COUNT) {
            messages.remove(random.nextInt(MAX_MESSAGE_COUNT));
        }
        if (carriesRaft(source, destination) && !drawFault()) {
            messages.add(new Delivery(source, destination, action));
        }
    }

    private PeerState getState(SimulatedNode node) {
        Log log = node.disk.log();
        boolean ready =
                node.gate.hasPassed() && log.membership.isFullVoter(node.id) && (hasLeader(node) || drawFault());
        return node.getState(ready);
    }

    private boolean hasLeader(SimulatedNode node) {
        return nodes.stream().anyMatch(other -> other.isLeader() && carriesRaft(node, other));
    }

    private boolean carriesRaft(SimulatedNode source, SimulatedNode destination) {
        if (!destination.equals(source.unreachablePeer)) {
            return areConnected(source, destination);
        }
        Map<String, PeerState> states = Maps.toMap(
                collectIds(peer -> !peer.equals(source) && areConnected(source, peer)),
                id -> getNode(id).getState(false));
        return new PollingRound(source.id, source.getState(false), states, Set.of(), collectReachableIds())
                .findRelayId(destination.id)
                .isPresent();
    }

    private Map<String, Set<String>> collectReachableIds() {
        return nodes.stream()
                .collect(Collectors.toMap(
                        source -> source.id, source -> collectIds(target -> areConnected(source, target))));
    }

    private static boolean areConnected(SimulatedNode first, SimulatedNode second) {
        return first.isolated == second.isolated && !second.equals(first.unreachablePeer);
    }

    private List<SimulatedNode> listPeers(SimulatedNode node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    private SimulatedNode getNode(String id) {
        return Iterables.find(nodes, node -> node.id.equals(id));
    }

    private Set<String> collectActiveIds(SimulatedNode leader) {
        return collectIds(node -> carriesRaft(leader, node) && node.gate.hasBound());
    }

    private Set<String> collectIds(Predicate<SimulatedNode> isSelected) {
        return nodes.stream().filter(isSelected).map(node -> node.id).collect(Collectors.toSet());
    }

    private boolean drawFault() {
        return injectsFaults && random.nextDouble() < faultProbability;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.mergeq.replication.Membership;
import io.mergeq.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.HashMap;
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
 * and old disks.
 */
final class RestartSimulation {
    private static final int FAULT_STEP_COUNT = 6_000;
    private static final int MAX_RECOVERY_STEP_COUNT = 100_000;
    private static final int MAX_MESSAGE_COUNT = 40;

    /** A log, as its last entry and the log before it. */
    private static final class Log {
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

    private record Disk(long term, String votedId, Log log) {}

    private record Delivery(Node source, Node destination, Runnable action) {}

    private static final class Node {
        final String id;
        final List<Disk> oldDisks = new ArrayList<>();
        final Set<String> voterIds = new HashSet<>();
        final Map<String, Log> acknowledgedLogs = new HashMap<>();
        Disk disk;
        RestartGate gate = new RestartGate(List.of());
        ReplicationStatus.Role role = ReplicationStatus.Role.FOLLOWER;

        /** The last entry that was committed with this node's acknowledgement. */
        Log promisedLog;

        boolean hasLostData;
        boolean isolated;

        Node(String id, Log emptyLog) {
            this.id = id;
            disk = new Disk(0, null, emptyLog);
            promisedLog = emptyLog;
            oldDisks.add(disk);
        }

        boolean isLeader() {
            return role == ReplicationStatus.Role.LEADER;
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

    private final SplittableRandom random;
    private final double faultProbability;
    private final int stepsPerFault;
    private final List<Node> nodes;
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
        nodes = ids.stream().map(id -> new Node(id, committedLog)).toList();
    }

    /** Checks safety under random faults, and then that each node restarts beside a dead one. */
    void runScenario() {
        for (int step = 0; step < FAULT_STEP_COUNT; step++) {
            if (random.nextInt(stepsPerFault) == 0) {
                restartNode(drawElement(nodes));
            } else if (random.nextInt(stepsPerFault) == 0) {
                nodes.forEach(node -> node.isolated = random.nextInt(4) == 0);
            }
            runStep();
            nodes.forEach(Node::checkVotingRight);
        }
        injectsFaults = false;
        nodes.forEach(node -> node.isolated = false);
        runUntil("every node serves", this::isServing);
        Node dead = drawElement(nodes);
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

    /** Of five members only one can be a learner, so {@code dead} remains a voter. */
    private void restartLearnerBesideDeadVoter(Node learner, Node dead) {
        isolateUntilDemoted(learner);
        dead.isolated = true;
        learner.isolated = false;
        restartNode(learner);
        runUntil("a learner restarts beside a dead voter", this::isServing);
    }

    private void isolateUntilDemoted(Node node) {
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
                                && liveIds.stream().allMatch(node.disk.log.membership::isFullVoter)));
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
            if (areConnected(messages.get(index).source, messages.get(index).destination)) {
                (random.nextInt(20) == 0 ? messages.get(index) : messages.remove(index)).action.run();
                return;
            }
        }
        Node node = drawElement(nodes);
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
    private void restartAfterResponse(Node node) {
        if (injectsFaults && random.nextInt(50) == 0) {
            restartNode(node);
            pollPeers(node);
        }
    }

    private void restartNode(Node node) {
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
        node.gate.recordStoredTerm(node.disk.term);
    }

    /** A fault loses an answer, or lets one through a partition. */
    private void pollPeers(Node node) {
        Map<String, Node> peers = new TreeMap<>();
        listPeers(node).stream()
                .filter(peer -> areConnected(node, peer) != drawFault())
                .forEach(peer -> peers.put(peer.id, peer));
        PollingRound round = new PollingRound(
                node.id, getState(node), new TreeMap<>(Maps.transformValues(peers, this::getState)), Set.of());
        node.gate.recordRound(round);
        if (node.gate.needsCopy(round)) {
            node.raiseTerm(round.getMaxPeerTerm());
            node.storeLog(peers.get(round.findMostRecentPeerId().orElseThrow()).disk.log);
        }
    }

    private void startElection(Node node) {
        long term = Math.max(node.disk.term, node.gate.getBoundTerm()) + 1;
        Log log = node.disk.log;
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
                    if (peer.gate.allowsVote(term, peer.disk.log.position)) {
                        peer.raiseTerm(term);
                        if (peer.disk.term == term
                                && peer.disk.votedId == null
                                && log.position.isAtLeast(peer.disk.log.position)) {
                            peer.grantVote(node.id);
                            sendMessage(peer, node, () -> {
                                countVote(node, peer, term);
                                restartAfterResponse(peer);
                            });
                        }
                    }
                }));
    }

    private void countVote(Node node, Node voter, long term) {
        if (node.role == ReplicationStatus.Role.CANDIDATE
                && node.disk.term == term
                && node.voterIds.add(voter.id)
                && node.disk.log.membership.hasQuorum(node.voterIds)) {
            assertThat(electedTerms.add(term))
                    .as("term %d has one leader", term)
                    .isTrue();
            node.role = ReplicationStatus.Role.LEADER;
            node.acknowledgedLogs.clear();
            node.appendEntry(node.disk.log.membership);
        }
    }

    private void leadTerm(Node leader) {
        if (!leader.disk.log.membership.hasQuorum(collectActiveIds(leader)) && random.nextInt(10) == 0) {
            leader.role = ReplicationStatus.Role.FOLLOWER;
            return;
        }
        if (committedLog.equals(leader.disk.log)) {
            passGates(leader);
            leader.appendEntry(chooseMembership(leader));
        }
        long term = leader.disk.term;
        Log log = leader.disk.log;
        listPeers(leader)
                .forEach(peer -> sendMessage(leader, peer, () -> {
                    if (peer.gate.allowsLeader(term) && term >= peer.disk.term) {
                        peer.raiseTerm(term);
                        peer.role = ReplicationStatus.Role.FOLLOWER;
                        if (!peer.disk.log.startsWith(log)) {
                            peer.storeLog(log);
                        }
                        sendMessage(peer, leader, () -> {
                            countAcknowledgement(leader, peer, log);
                            restartAfterResponse(peer);
                        });
                    } else {
                        long peerTerm = Math.max(peer.disk.term, peer.gate.getBoundTerm());
                        sendMessage(peer, leader, () -> leader.raiseTerm(peerTerm));
                    }
                }));
    }

    private Membership chooseMembership(Node leader) {
        Membership current = leader.disk.log.membership;
        if (current.isJoint()) {
            return new Membership(current.voterIds(), current.learnerIds());
        }
        return new MembershipPolicy(current, collectActiveIds(leader), Set.of())
                .findAutomaticChange(
                        collectIds(node -> node.disk.log.equals(leader.disk.log)),
                        collectIds(node -> !node.equals(leader) && (!areConnected(leader, node) || drawFault())))
                .map(next -> new Membership(next.voterIds(), current.voterIds(), next.learnerIds()))
                .orElse(current);
    }

    private void countAcknowledgement(Node leader, Node peer, Log log) {
        if (!leader.isLeader() || leader.disk.term != log.position.term()) {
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
    private void passGates(Node leader) {
        Set<String> followerIds = collectIds(node -> areConnected(leader, node)
                && node.gate.allowsLeader(leader.disk.term)
                && node.disk.term == leader.disk.term);
        for (Node node : nodes) {
            if (committedLog.membership.hasQuorum(followerIds)
                    && followerIds.contains(node.id)
                    && node.disk.log.equals(committedLog)
                    && committedLog.membership.getAllVoterIds().contains(node.id)
                    && node.gate.hasCaughtUp(committedLog.position)) {
                node.gate.recordSuccessfulRead();
                node.hasLostData = false;
            }
        }
    }

    private void sendMessage(Node source, Node destination, Runnable action) {
        if (messages.size() == MAX_MESSAGE_COUNT) {
            messages.remove(random.nextInt(MAX_MESSAGE_COUNT));
        }
        if (areConnected(source, destination) && !drawFault()) {
            messages.add(new Delivery(source, destination, action));
        }
    }

    private PeerState getState(Node node) {
        Log log = node.disk.log;
        boolean ready =
                node.gate.hasPassed() && log.membership.isFullVoter(node.id) && (hasLeader(node) || drawFault());
        return new PeerState(node.disk.term, log.position, ready, node.isLeader(), log.membership);
    }

    private boolean hasLeader(Node node) {
        return nodes.stream().anyMatch(other -> other.isLeader() && areConnected(node, other));
    }

    private static boolean areConnected(Node first, Node second) {
        return first.isolated == second.isolated;
    }

    private List<Node> listPeers(Node node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    private Set<String> collectActiveIds(Node leader) {
        return collectIds(node -> areConnected(leader, node) && node.gate.hasBound());
    }

    private Set<String> collectIds(Predicate<Node> isSelected) {
        return nodes.stream().filter(isSelected).map(node -> node.id).collect(Collectors.toSet());
    }

    private boolean drawFault() {
        return injectsFaults && random.nextDouble() < faultProbability;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

package io.mergeq.replication.raft;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The links between {@link SimulatedNode}s. Messages are lost, repeated and delayed without limit. */
final class SimulatedNetwork {
    private static final int MAX_MESSAGE_COUNT = 40;

    private record Delivery(SimulatedNode source, SimulatedNode destination, Runnable action) {}

    private final SplittableRandom random;
    private final double faultProbability;
    private final List<SimulatedNode> nodes;
    private final List<Delivery> messages = new ArrayList<>();
    boolean injectsFaults = true;

    SimulatedNetwork(SplittableRandom random, double faultProbability, List<SimulatedNode> nodes) {
        this.random = random;
        this.faultProbability = faultProbability;
        this.nodes = nodes;
    }

    /** May deliver a random message, and returns whether it did. */
    boolean deliverMessage() {
        if (messages.isEmpty() || random.nextInt(4) == 0) {
            return false;
        }
        int index = random.nextInt(messages.size());
        if (!carriesRaft(messages.get(index).source, messages.get(index).destination)) {
            return false;
        }
        (random.nextInt(20) == 0 ? messages.get(index) : messages.remove(index)).action.run();
        return true;
    }

    void dropMessagesFrom(SimulatedNode source) {
        messages.removeIf(message -> message.source.equals(source));
    }

    /** Repairs every link, and then fails the one between the two nodes, unless they are equal. */
    void moveLinkFault(SimulatedNode first, SimulatedNode second) {
        nodes.forEach(node -> node.unreachablePeer = null);
        if (!first.equals(second)) {
            first.unreachablePeer = second;
            second.unreachablePeer = first;
        }
    }

    void sendMessage(SimulatedNode source, SimulatedNode destination, Runnable action) {
        if (messages.size() == MAX_MESSAGE_COUNT) {
            messages.remove(random.nextInt(MAX_MESSAGE_COUNT));
        }
        if (carriesRaft(source, destination) && !drawFault()) {
            messages.add(new Delivery(source, destination, action));
        }
    }

    boolean hasLeader(SimulatedNode node) {
        return nodes.stream().anyMatch(other -> other.isLeader() && carriesRaft(node, other));
    }

    boolean carriesRaft(SimulatedNode source, SimulatedNode destination) {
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

    Map<String, Set<String>> collectReachableIds() {
        return nodes.stream()
                .collect(Collectors.toMap(
                        source -> source.id, source -> collectIds(target -> areConnected(source, target))));
    }

    boolean areConnected(SimulatedNode first, SimulatedNode second) {
        return first.isolated == second.isolated && !second.equals(first.unreachablePeer);
    }

    List<SimulatedNode> listPeers(SimulatedNode node) {
        return nodes.stream().filter(other -> !other.equals(node)).toList();
    }

    SimulatedNode getNode(String id) {
        return Iterables.find(nodes, node -> node.id.equals(id));
    }

    Set<String> collectIds(Predicate<SimulatedNode> isSelected) {
        return nodes.stream().filter(isSelected).map(node -> node.id).collect(Collectors.toSet());
    }

    boolean drawFault() {
        return injectsFaults && random.nextDouble() < faultProbability;
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}

package io.mergeq.coordinator.simulation;

import com.google.protobuf.ByteString;
import io.mergeq.coordinator.control.Proposal;
import io.mergeq.replication.Membership;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * What Raft guarantees, without its messages: one committed log, which only the latest leader extends, and only with a
 * quorum. It assumes that the restart gate keeps committed entries through the loss of a disk.
 */
final class Consensus {
    private static final long TICK_MS = 100;

    /** An appended entry, with its proposer's callbacks. */
    record Entry(Term term, ByteString data, Proposal context, CompletableFuture<Long> result) {}

    /** One leader's term, which starts after {@code startIndex} committed entries. */
    record Term(long number, SimulatedLog leader, int startIndex, Deque<Entry> uncommittedEntries) {}

    /** The state after {@code index} entries. */
    record Snapshot(int index, Path directory) {}

    final List<Entry> committedEntries = new ArrayList<>();
    final List<Snapshot> snapshots = new ArrayList<>();
    private final Map<String, SimulatedLog> nodes = new TreeMap<>();
    private final Environment environment;
    private final Network network;
    private final Consumer<ByteString> onCommitted;
    private Term term;

    Consensus(Environment environment, Network network, Consumer<ByteString> onCommitted) {
        this.environment = environment;
        this.network = network;
        this.onCommitted = onCommitted;
        environment.scheduleEvent(TICK_MS, this::handleTick);
    }

    void putNode(SimulatedLog node) {
        nodes.put(node.process.hostName, node);
    }

    Membership getMembership() {
        return Membership.ofVoters(nodes.keySet());
    }

    Optional<Term> findLatestTerm() {
        return Optional.ofNullable(term);
    }

    /** Returns the latest term if its leader has a quorum and {@code node} can reach that leader. */
    Optional<Term> findReachableTerm(SimulatedLog node) {
        return findLatestTerm()
                .filter(latest -> canExchangeMessages(node, latest.leader()) && hasQuorum(latest.leader()));
    }

    /** Elects a node that has a quorum. It commits any prefix of its predecessor's entries, and notifies no other node. */
    void electLeader() {
        List<SimulatedLog> candidates =
                nodes.values().stream().filter(this::hasQuorum).toList();
        if (candidates.isEmpty()) {
            return;
        }
        if (term != null) {
            commitEntries(environment.random.nextInt(term.uncommittedEntries().size() + 1));
        }
        SimulatedLog leader = environment.drawElement(candidates);
        term = new Term(term == null ? 1 : term.number() + 1, leader, committedEntries.size(), new ArrayDeque<>());
        environment.recordTrace(leader.process.hostName + " leads in term " + term.number());
        leader.startTerm(term);
    }

    void replicateEntries(int maxCount) {
        if (hasQuorum(term.leader())) {
            commitEntries(Math.min(maxCount, term.uncommittedEntries().size()));
        }
    }

    private void commitEntries(int count) {
        for (int index = 0; index < count; index++) {
            Entry entry = term.uncommittedEntries().remove();
            committedEntries.add(entry);
            onCommitted.accept(entry.data());
        }
        nodes.values().forEach(SimulatedLog::scheduleApply);
    }

    private void handleTick() {
        if (term != null && hasQuorum(term.leader())) {
            replicateEntries(Integer.MAX_VALUE);
        }
        if ((term == null || !hasQuorum(term.leader()) || !term.leader().isLeaderIn(term.number()))
                && environment.drawBoolean(0.3)) {
            electLeader();
        }
        nodes.values().forEach(SimulatedLog::updateKnownLeader);
        environment.scheduleEvent(TICK_MS, this::handleTick);
    }

    private boolean hasQuorum(SimulatedLog node) {
        int voterCount = 0;
        for (SimulatedLog peer : nodes.values()) {
            voterCount += canExchangeMessages(node, peer) ? 1 : 0;
        }
        return voterCount > nodes.size() / 2;
    }

    private boolean canExchangeMessages(SimulatedLog first, SimulatedLog second) {
        return first.process.isRunning()
                && second.process.isRunning()
                && network.areConnected(first.process, second.process);
    }
}

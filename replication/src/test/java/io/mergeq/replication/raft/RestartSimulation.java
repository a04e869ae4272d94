package io.mergeq.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * A seeded scenario on {@link SimulatedRaft}, in which nodes restart on empty and old disks. Links fail one at a time, and
 * calls are relayed around them.
 */
final class RestartSimulation {
    private static final int FAULT_STEP_COUNT = 6_000;
    private static final int MAX_RECOVERY_STEP_COUNT = 100_000;

    private final SplittableRandom random;
    private final int stepsPerFault;
    private final SimulatedRaft raft;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes;

    RestartSimulation(long seed, int memberCount) {
        random = new SplittableRandom(seed);
        raft = new SimulatedRaft(random, random.nextDouble(0.05, 0.4), memberCount);
        network = raft.network;
        nodes = raft.nodes;
        stepsPerFault = network.drawElement(List.of(100, 300, 1_000));
    }

    /** Checks safety under random faults, and then that each node restarts beside a dead one. */
    void runScenario() {
        for (int step = 0; step < FAULT_STEP_COUNT; step++) {
            if (random.nextInt(stepsPerFault) == 0) {
                raft.restartNode(network.drawElement(nodes));
            } else if (random.nextInt(stepsPerFault) == 0) {
                nodes.forEach(node -> node.isolated = random.nextInt(4) == 0);
                SimulatedNode end = network.drawElement(nodes);
                network.moveLinkFault(end, random.nextBoolean() ? end : network.drawElement(nodes));
            }
            raft.runStep();
            nodes.forEach(SimulatedNode::checkVotingRight);
        }
        network.injectsFaults = false;
        nodes.forEach(node -> node.isolated = false);
        network.moveLinkFault(nodes.get(0), nodes.get(0));
        runUntil("every node serves", this::isServing);
        checkLinkFaultAndDeath();
        SimulatedNode dead = network.drawElement(nodes);
        if (nodes.size() == 5) {
            restartLearnerBesideDeadVoter(network.drawElement(network.listPeers(dead)), dead);
        }
        isolateUntilDemoted(dead);
        nodes.stream().filter(node -> !node.isolated).forEach(node -> {
            raft.restartNode(node);
            runUntil("a node restarts beside a dead one", this::isServing);
        });
        dead.isolated = false;
        raft.restartNode(dead);
        runUntil("the dead node returns", this::isServing);
        if (nodes.size() == 5) {
            restartBesideTwoDeadNodes(dead, network.drawElement(network.listPeers(dead)));
        }
    }

    private void restartBesideTwoDeadNodes(SimulatedNode learner, SimulatedNode voter) {
        isolateUntilDemoted(learner);
        voter.isolated = true;
        nodes.stream().filter(node -> !node.isolated).forEach(node -> {
            raft.restartNode(node);
            runUntil("a node restarts beside two dead ones", this::isServing);
        });
    }

    /** A link fails, one of its ends may restart or be a learner, and then the other end dies. */
    private void checkLinkFaultAndDeath() {
        SimulatedNode dying = network.drawElement(nodes);
        SimulatedNode survivor = network.drawElement(network.listPeers(dying));
        network.moveLinkFault(dying, survivor);
        if (random.nextInt(3) == 0) {
            isolateUntilDemoted(survivor);
            survivor.isolated = false;
            runUntil("a learner is promoted beside a faulty link", this::isServing);
        }
        for (int step = random.nextInt(500); step > 0; step--) {
            raft.runStep();
            assertThat(raft.getCommittedVoterIds())
                    .as("a faulty link demotes nobody")
                    .contains(dying.id, survivor.id);
        }
        if (random.nextBoolean()) {
            raft.restartNode(survivor);
            // The bound can name an entry that only the leader holds so far.
            runUntil(
                    "a node restarts beside a faulty link",
                    () -> network.listPeers(dying).stream()
                            .anyMatch(peer -> survivor.gate.hasCaughtUp(peer.disk.log().position)));
        }
        dying.isolated = true;
        runUntil("a faulty link and a death leave a majority that serves", this::isServing);
        dying.isolated = false;
        network.moveLinkFault(dying, dying);
        runUntil("every node serves", this::isServing);
    }

    /** Of five members only one can be a learner, so {@code dead} remains a voter. */
    private void restartLearnerBesideDeadVoter(SimulatedNode learner, SimulatedNode dead) {
        isolateUntilDemoted(learner);
        dead.isolated = true;
        learner.isolated = false;
        raft.restartNode(learner);
        runUntil("a learner restarts beside a dead voter", this::isServing);
    }

    private void isolateUntilDemoted(SimulatedNode node) {
        node.isolated = true;
        runUntil("a dead node is demoted", () -> !raft.getCommittedVoterIds().contains(node.id));
    }

    private boolean isServing() {
        Set<String> liveIds = network.collectIds(node -> !node.isolated);
        return nodes.stream()
                .allMatch(node -> node.isolated
                        || (node.gate.hasPassed()
                                && network.hasLeader(node)
                                && liveIds.stream().allMatch(node.disk.log().membership::isFullVoter)));
    }

    private void runUntil(String goal, BooleanSupplier isReached) {
        for (int step = 0; step < MAX_RECOVERY_STEP_COUNT && !isReached.getAsBoolean(); step++) {
            raft.runStep();
        }
        assertThat(isReached.getAsBoolean())
                .as(
                        "%s: %s",
                        goal,
                        nodes.stream()
                                .map(node -> node.role + " " + raft.getState(node))
                                .toList())
                .isTrue();
    }
}

package io.mergeq.faults;

import io.mergeq.api.NodeStatus;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.cluster.LocalNode;
import io.mergeq.cli.cluster.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Applies a fault, keeps it in effect during an action, and then does what an operator would do to recover. */
public final class FaultInjector {
    private static final int MAX_DELAY_MS = 900;

    /** What runs while a fault is in effect. */
    public interface Action {
        void run() throws IOException, InterruptedException;
    }

    private final FaultCluster cluster;
    private final FaultLog log;

    public FaultInjector(FaultCluster cluster, FaultLog log) {
        this.cluster = cluster;
        this.log = log;
    }

    /** Returns when the fault is undone, and after a coordinator's fault, when every coordinator is ready. */
    public void injectFault(Fault fault, LocalNode target, Random random, Action action)
            throws IOException, InterruptedException {
        FaultCluster.requireRunning(target);
        List<LocalNode> coordinators = cluster.listNodes(NodeRole.COORDINATOR);
        List<LocalNode> peers = new ArrayList<>(coordinators);
        peers.remove(target);
        Collections.shuffle(peers, random);
        List<LocalNode> nodes = switch (fault) {
            case KILL_MAJORITY, PAUSE_MAJORITY -> peers;
            case KILL_ALL, PARTITION_ALL -> coordinators;
            case PARTIAL_PARTITION, OLD_DISK_IN_MAJORITY -> List.of(target, peers.get(0));
            default -> List.of(target);
        };
        Action recorded = () -> log.recordFault(fault, nodes, action);
        switch (fault) {
            case KILL, KILL_MAJORITY, KILL_ALL -> runWhileStopped(nodes, "KILL", recorded);
            case RESTART -> runWhileStopped(nodes, "TERM", recorded);
            case PAUSE, PAUSE_PAST_LEASE, PAUSE_MAJORITY -> runWhilePaused(nodes, recorded);
            case PARTITION -> runWithDelay(listLinks(target), Link.BLOCKED, random, recorded);
            case BLOCK_INBOUND ->
                runWithDelay(listLinks(cluster.listAllNodes(), nodes), Link.BLOCKED, random, recorded);
            case BLOCK_OUTBOUND ->
                runWithDelay(listLinks(nodes, cluster.listAllNodes()), Link.BLOCKED, random, recorded);
            case PARTIAL_PARTITION, PARTITION_ALL ->
                runWithDelay(listLinks(nodes, nodes), Link.BLOCKED, random, recorded);
            case DELAY -> runWithDelay(listLinks(target), random.nextInt(1, MAX_DELAY_MS), random, recorded);
            case EMPTY_DISK -> runWhileStopped(nodes, "KILL", recorded, () -> DiskFaults.eraseDisk(target));
            case OLD_DISK -> restoreOldDisk(target, nodes, recorded);
            case OLD_DISK_IN_MAJORITY ->
                runWithDelay(
                        listLinks(peers.get(1)), Link.BLOCKED, random, () -> restoreOldDisk(target, nodes, recorded));
            case CORRUPT_LOG -> corruptStorage(target, "log", ".*\\.(log|sst)|MANIFEST.*", random, recorded);
            case CORRUPT_SNAPSHOT -> corruptStorage(target, "snapshots", ".*", random, recorded);
            case FULL_DISK -> runWithFullDisk(target, recorded);
        }
        if (target.getRole() == NodeRole.COORDINATOR) {
            cluster.awaitLeader();
        }
    }

    /** Blocks the traffic from {@code source} to {@code destination} during {@code action}, and back if {@code bothWays}. */
    void blockLink(LocalNode source, LocalNode destination, boolean bothWays, Random random, Action action)
            throws IOException, InterruptedException {
        List<LocalNode> ends = List.of(source, destination);
        List<Link> links = bothWays ? listLinks(ends, ends) : listLinks(List.of(source), List.of(destination));
        runWithDelay(links, Link.BLOCKED, random, () -> log.recordFault(Fault.PARTIAL_PARTITION, ends, action));
    }

    private void runWhileStopped(List<LocalNode> nodes, String signal, Action... actions)
            throws IOException, InterruptedException {
        cluster.stopNodes(nodes, signal);
        for (Action action : actions) {
            action.run();
        }
        nodes.forEach(cluster::startNode);
    }

    private void runWhilePaused(List<LocalNode> nodes, Action action) throws IOException, InterruptedException {
        cluster.signalNodes(nodes, "STOP");
        try {
            action.run();
        } finally {
            cluster.signalNodes(nodes, "CONT");
        }
    }

    /** When blocked links recover, the data that they hold is either lost or delivered late. */
    private void runWithDelay(List<Link> links, long delayMs, Random random, Action action)
            throws IOException, InterruptedException {
        links.forEach(link -> link.addFault(delayMs));
        boolean discardsData = random.nextBoolean() && delayMs == Link.BLOCKED;
        try {
            action.run();
        } finally {
            if (discardsData) {
                cluster.getNetwork().resetConnections(links);
            }
            links.forEach(link -> link.removeFault(delayMs));
        }
    }

    private void restoreOldDisk(LocalNode target, List<LocalNode> restartedNodes, Action action)
            throws IOException, InterruptedException {
        runWhilePaused(List.of(target), () -> DiskFaults.saveCopy(target));
        action.run();
        runWhileStopped(restartedNodes, "KILL", () -> DiskFaults.restoreCopy(target));
    }

    private void corruptStorage(
            LocalNode target, String directoryName, String namePattern, Random random, Action action)
            throws IOException, InterruptedException {
        Path raftDirectory = target.dataDirectory().resolve("raft");
        runWhileStopped(
                List.of(target),
                "KILL",
                action,
                () -> DiskFaults.corruptFile(raftDirectory.resolve(directoryName), namePattern, random));
        FaultCluster.waitUntil(
                target.name() + " to recover or exit",
                () -> !target.isRunning() || cluster.hasStatus(target, NodeStatus::ready));
        if (!target.isRunning()) {
            Directories.deleteDirectory(raftDirectory);
            cluster.startNode(target);
        }
    }

    private void runWithFullDisk(LocalNode target, Action action) throws IOException, InterruptedException {
        if (!DiskFaults.setDiskFull(target, true)) {
            throw new CommandException(
                    ExitStatus.UNAVAILABLE, "prlimit failed to limit the file size of " + target.name());
        }
        action.run();
        DiskFaults.setDiskFull(target, false);
        cluster.awaitLeader(target);
    }

    /** Returns the links from and to {@code node}. */
    private List<Link> listLinks(LocalNode node) {
        return Stream.concat(
                        listLinks(List.of(node), cluster.listAllNodes()).stream(),
                        listLinks(cluster.listAllNodes(), List.of(node)).stream())
                .toList();
    }

    private List<Link> listLinks(List<LocalNode> sources, List<LocalNode> destinations) {
        return sources.stream()
                .flatMap(source -> destinations.stream()
                        .map(destination -> cluster.getNetwork().getLink(source.name(), destination.name())))
                .toList();
    }
}

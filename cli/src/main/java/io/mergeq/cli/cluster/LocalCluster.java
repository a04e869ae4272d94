package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.config.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The processes of a cluster on this machine. */
public final class LocalCluster {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final List<LocalNode> nodes;

    private LocalCluster(ClusterDirectory directory, List<LocalNode> nodes) {
        this.directory = directory;
        this.nodes = nodes;
    }

    public static LocalCluster load(ClusterDirectory directory) throws IOException {
        List<LocalNode> nodes = new ArrayList<>();
        for (NodeRole role : NodeRole.values()) {
            for (Path nodeDirectory : directory.listNodeDirectories(role)) {
                nodes.add(LocalNode.load(role, nodeDirectory));
            }
        }
        return new LocalCluster(directory, List.copyOf(nodes));
    }

    /** Starts the nodes that are down, and returns when all are ready. */
    public ClusterReport startNodes(NodeLifetime lifetime) {
        return new ClusterStarter(nodes, createInspector(), lifetime).startCluster();
    }

    ClusterReport inspectNodes() {
        return createInspector().inspectCluster();
    }

    /** Stops every node. Workers go first, so that they can still close their sessions. */
    void stopAllNodes() {
        stopNodes(listNodes(NodeRole.WORKER));
        stopNodes(listNodes(NodeRole.COORDINATOR));
    }

    /** Restarts those of {@code selected} that are running, one at a time, so that the queue keeps working. Returns their names. */
    List<String> restartNodes(List<LocalNode> selected) {
        List<LocalNode> coordinators = listNodes(NodeRole.COORDINATOR).stream()
                .filter(LocalNode::isRunning)
                .toList();
        List<LocalNode> running = selected.stream().filter(LocalNode::isRunning).toList();
        for (LocalNode node : running) {
            stopNodes(List.of(node));
            new LocalCluster(
                            directory,
                            Stream.concat(coordinators.stream(), Stream.of(node))
                                    .distinct()
                                    .toList())
                    .startNodes(NodeLifetime.DETACHED);
        }
        return running.stream().map(LocalNode::name).toList();
    }

    public List<LocalNode> listAllNodes() {
        return nodes;
    }

    public List<LocalNode> listNodes(NodeRole role) {
        return nodes.stream().filter(node -> node.getRole() == role).toList();
    }

    private ClusterInspector createInspector() {
        return new ClusterInspector(nodes, ClientConfig.load(directory.getClientConfigFile()));
    }

    static void stopNodes(List<LocalNode> selected) {
        if (!signalAndWait(selected, ProcessHandle::destroy)
                && !signalAndWait(selected, ProcessHandle::destroyForcibly)) {
            throw new CommandException(
                    ExitStatus.UNAVAILABLE,
                    "still running after SIGKILL: "
                            + selected.stream()
                                    .filter(LocalNode::isRunning)
                                    .map(LocalNode::name)
                                    .toList());
        }
    }

    private static boolean signalAndWait(List<LocalNode> selected, Consumer<ProcessHandle> signal) {
        selected.forEach(node -> node.findProcess().ifPresent(signal));
        return Polling.waitUntil(() -> selected.stream().noneMatch(LocalNode::isRunning), STOP_TIMEOUT);
    }
}

package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.ProgressReporter;
import io.mergeq.config.LoopbackPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One attempt to start the nodes that are down and to wait until the cluster is ready. */
final class ClusterStarter {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(1);

    private final List<LocalNode> nodes;
    private final ClusterInspector inspector;
    private final NodeLifetime lifetime;
    private final Map<LocalNode, Process> spawnedProcesses = new LinkedHashMap<>();
    private ClusterReport report = new ClusterReport(List.of());

    ClusterStarter(List<LocalNode> nodes, ClusterInspector inspector, NodeLifetime lifetime) {
        this.nodes = nodes;
        this.inspector = inspector;
        this.lifetime = lifetime;
    }

    /** On failure, the nodes that did start keep running. */
    ClusterReport startCluster() {
        try (ProgressReporter progress = ProgressReporter.forStandardError()) {
            if (!Polling.waitUntil(() -> advanceStartup(progress), READY_TIMEOUT)) {
                String states = report.listUnreadyNodes().stream()
                        .map(node -> node.name() + " is " + node.state())
                        .collect(Collectors.joining("; "));
                throw new CommandException(
                        ExitStatus.UNAVAILABLE,
                        "the cluster was not ready within %d s (%s); see %s"
                                .formatted(
                                        READY_TIMEOUT.toSeconds(),
                                        states,
                                        nodes.get(0).getLogFile()));
            }
        }
        return report;
    }

    private boolean advanceStartup(ProgressReporter progress) {
        try {
            checkSpawnedProcesses();
            // Repeated, because a process that was just killed holds its lock until it has exited.
            spawnStoppedNodes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        report = inspector.inspectCluster();
        int readyCount = nodes.size() - report.listUnreadyNodes().size();
        progress.showProgress("Starting: " + readyCount + " of " + nodes.size() + " nodes ready");
        return readyCount == nodes.size() && report.nodes().stream().anyMatch(NodeReport::leader);
    }

    private void spawnStoppedNodes() throws IOException {
        List<LocalNode> stoppedNodes = nodes.stream()
                .filter(node -> !spawnedProcesses.containsKey(node) && !node.isRunning())
                .toList();
        for (LocalNode node : stoppedNodes) {
            node.getPorts().forEach(port -> requireFreePort(port, node.name() + " needs it"));
        }
        for (LocalNode node : stoppedNodes) {
            spawnedProcesses.put(node, NodeSpawner.spawnNode(node, lifetime));
        }
    }

    static void requireFreePort(int port, String advice) {
        if (!Polling.waitUntil(() -> LoopbackPorts.isFree(port), PORT_RELEASE_TIMEOUT)) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR, "port " + port + " is in use by another process; " + advice);
        }
    }

    private void checkSpawnedProcesses() throws IOException {
        for (Map.Entry<LocalNode, Process> entry : spawnedProcesses.entrySet()) {
            LocalNode node = entry.getKey();
            if (!entry.getValue().isAlive()) {
                throw new CommandException(
                        ExitStatus.UNAVAILABLE,
                        "%s exited with status %d (log: %s): %s"
                                .formatted(
                                        node.name(),
                                        entry.getValue().exitValue(),
                                        node.getLogFile(),
                                        Files.readString(node.getConsoleFile()).strip()));
            }
        }
    }
}

package io.mergeq.cli.cluster;

import io.mergeq.cli.node.ProcessLock;
import io.mergeq.config.ConfigException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Stops the nodes of a local cluster, whatever has happened to their configuration files since they started. */
record ClusterStopper(ClusterDirectory directory) {
    /** Passes the error of each invalid configuration to {@code warningSink}. */
    ClusterReport stopAllNodes(Consumer<String> warningSink) throws IOException {
        List<LocalNode> validNodes = new ArrayList<>();
        List<NodeReport> reports = new ArrayList<>();
        for (NodeRole role : NodeRole.values()) {
            for (Path nodeDirectory : directory.listNodeDirectories(role)) {
                try {
                    LocalNode node = LocalNode.load(role, nodeDirectory);
                    validNodes.add(node);
                    reports.add(new NodeReport(
                            node.name(),
                            role.toString(),
                            null,
                            node.findUrl().orElse(null),
                            node.dataDirectory().toString(),
                            false,
                            NodeReport.DOWN));
                } catch (ConfigException e) {
                    warningSink.accept(String.valueOf(e.getMessage()));
                    reports.add(new NodeReport(
                            String.valueOf(nodeDirectory.getFileName()),
                            role.toString(),
                            null,
                            null,
                            ClusterDirectory.getDefaultDataDirectory(nodeDirectory)
                                    .toString(),
                            false,
                            NodeReport.DOWN));
                }
            }
        }
        LocalCluster cluster = LocalCluster.fromNodes(directory, validNodes);
        cluster.cancelRestarts();
        // Workers go first, so that they can still close their sessions.
        for (NodeRole role : List.of(NodeRole.WORKER, NodeRole.COORDINATOR)) {
            List<Path> nodeDirectories = directory.listNodeDirectories(role);
            LocalCluster.stopProcesses(() -> Stream.concat(
                            cluster.listNodes(role).stream().flatMap(node -> node.findProcess().stream()),
                            findProcesses(role, nodeDirectories))
                    .distinct()
                    .toList());
        }
        return new ClusterReport(reports);
    }

    /** Finds nodes by their default data directories, and by the arguments that {@link NodeSpawner} passes. */
    private static Stream<ProcessHandle> findProcesses(NodeRole role, List<Path> nodeDirectories) {
        return Stream.concat(
                nodeDirectories.stream()
                        .map(ClusterDirectory::getDefaultDataDirectory)
                        .flatMap(dataDirectory -> ProcessLock.findOwner(dataDirectory).stream()),
                ProcessHandle.allProcesses().filter(process -> {
                    List<String> arguments =
                            process.info().arguments().map(List::of).orElse(List.of());
                    return nodeDirectories.stream()
                            .map(nodeDirectory -> NodeSpawner.listNodeArguments(role, nodeDirectory))
                            .anyMatch(nodeArguments -> Collections.indexOfSubList(arguments, nodeArguments) >= 0);
                }));
    }
}

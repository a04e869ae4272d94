package io.mergeq.cli.cluster;

import io.mergeq.cli.node.ProcessLock;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.WorkerConfig;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One node of a cluster on this machine.
 *
 * @param directory holds the node's configuration and logs
 * @param coordinator the node's configuration if it is a coordinator
 * @param sharesDataDirectory whether another node has the same path, so that the two are meant for different machines
 */
public record LocalNode(
        String name,
        Path directory,
        Path dataDirectory,
        Optional<CoordinatorConfig> coordinator,
        boolean sharesDataDirectory) {
    static LocalNode load(NodeRole role, Path directory) {
        if (role == NodeRole.WORKER) {
            WorkerConfig config = WorkerConfig.load(role.getConfigFile(directory));
            return new LocalNode(config.name(), directory, config.dataDirectory(), Optional.empty(), false);
        }
        CoordinatorConfig config = CoordinatorConfig.load(role.getConfigFile(directory));
        return new LocalNode(config.nodeId(), directory, config.dataDirectory(), Optional.of(config), false);
    }

    LocalNode withSharedDataDirectory() {
        return new LocalNode(name, directory, dataDirectory, coordinator, true);
    }

    public NodeRole getRole() {
        return coordinator.isPresent() ? NodeRole.COORDINATOR : NodeRole.WORKER;
    }

    public Optional<URI> findUrl() {
        return coordinator.map(config -> config.getHttpUrl(config.getSelf()));
    }

    List<Integer> getPorts() {
        return coordinator
                .map(CoordinatorConfig::getSelf)
                .map(peer ->
                        List.of(peer.httpAddress().port(), peer.grpcAddress().port()))
                .orElse(List.of());
    }

    /** The owner of a shared data directory can be any of its nodes, and does not run from {@link #directory}. */
    public Optional<ProcessHandle> findProcess() {
        return sharesDataDirectory ? Optional.empty() : ProcessLock.findOwner(dataDirectory);
    }

    public boolean isRunning() {
        return findProcess().isPresent();
    }

    Path getLogFile() {
        return directory.resolve("node.log");
    }

    /** Returns the file with the standard output and error of the node's latest process. */
    public Path getConsoleFile() {
        return directory.resolve("console.log");
    }
}

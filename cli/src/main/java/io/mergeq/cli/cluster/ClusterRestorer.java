package io.mergeq.cli.cluster;

import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.node.ProcessLock;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.CoordinatorStorage;
import io.mergeq.coordinator.backup.RestoredQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts a new epoch of a stopped cluster from a backup. The epoch has a new cluster id, so the coordinators and workers of
 * the old one are refused. Each step leaves a directory on which the restore can be repeated.
 */
record ClusterRestorer(ClusterDirectory directory, Clock clock) {

    /**
     * What a restore recovered.
     *
     * @param lostSinceMs requests and verdicts after this time are lost
     * @param mainlineCommit the last commit of the mainline that the backup knows; null without a repository
     * @param archivedDirectories the previous state of the coordinators
     * @param stateDirectory holds the restored state, and must be the data directory of {@code stateCoordinator}
     */
    record Report(
            String clusterId,
            long lostSinceMs,
            @Nullable String mainlineCommit,
            List<String> pendingChanges,
            long finalChangeCount,
            int cancelledBuildCount,
            long fundingDelayMs,
            List<String> archivedDirectories,
            String stateCoordinator,
            String stateDirectory) {}

    Report restoreBackup(Path archive) throws IOException {
        requireStoppedNodes();
        try (RestoredQueue queue =
                RestoredQueue.loadBackup(archive, loadCoordinators().get(0))) {
            replaceClusterId(CoordinatorConfig.createRestoredClusterId(
                    queue.getMetadata().clusterId()));
            List<CoordinatorConfig> coordinators = loadCoordinators();
            CoordinatorConfig first = coordinators.get(0);
            String suffix = ".before-restore-" + clock.millis();
            List<String> archivedDirectories = new ArrayList<>();
            for (CoordinatorConfig coordinator : coordinators) {
                CoordinatorStorage.archiveStorage(coordinator, suffix)
                        .ifPresent(path -> archivedDirectories.add(path.toString()));
            }
            // Coordinators of different machines can have the same data directory, so all are archived first.
            CoordinatorStorage.createStorage(first, queue.getStore());
            return new Report(
                    first.clusterId(),
                    queue.getBackupTimeMs(),
                    queue.getStore().getView().getMainline().getCommit(),
                    queue.getStore().getView().getPendingAndHeldChanges().stream()
                            .map(change -> change.getId().value())
                            .toList(),
                    queue.getMetadata().finalChangeCount(),
                    queue.getCancelledBuildCount(),
                    queue.getLeaseMs() + first.timings().leaseMargin().toMillis(),
                    archivedDirectories,
                    first.nodeId(),
                    first.dataDirectory().toString());
        }
    }

    private void requireStoppedNodes() throws IOException {
        List<String> runningNames = LocalCluster.load(directory).listAllNodes().stream()
                .filter(node -> ProcessLock.findOwner(node.dataDirectory()).isPresent())
                .map(LocalNode::name)
                .toList();
        if (!runningNames.isEmpty()) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "nodes " + runningNames + " are running; stop them with 'mergeq cluster down'");
        }
    }

    private List<CoordinatorConfig> loadCoordinators() throws IOException {
        return LocalCluster.load(directory).listNodes(NodeRole.COORDINATOR).stream()
                .map(node -> node.coordinator().orElseThrow())
                .toList();
    }

    private void replaceClusterId(String clusterId) throws IOException {
        List<Path> files = new ArrayList<>(directory.listWorkerConfigFiles());
        directory
                .listNodeDirectories(NodeRole.COORDINATOR)
                .forEach(nodeDirectory -> files.add(NodeRole.COORDINATOR.getConfigFile(nodeDirectory)));
        for (Path file : files) {
            new ConfigEditor(file).setClusterId(clusterId);
        }
    }
}

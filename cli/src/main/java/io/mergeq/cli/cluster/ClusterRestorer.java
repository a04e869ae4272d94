package io.mergeq.cli.cluster;

import com.google.common.base.Joiner;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.node.ProcessLock;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.config.ConfigEditor;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.CoordinatorStorage;
import io.mergeq.coordinator.RestoredFence;
import io.mergeq.coordinator.backup.RestoredQueue;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.QueueView;
import io.mergeq.git.GitException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
     * @param fenceRefs the refs on the remote that now keep the old cluster from landing in the cluster's own repository
     * @param fenceErrors why the fence of each of these other queues could not be taken
     * @param disabledFiles the new paths of the configuration files that a test of the backup must not use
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
            String stateDirectory,
            List<String> fenceRefs,
            List<FenceError> fenceErrors,
            int queueCount,
            List<ReplacedPause> replacedPauses,
            List<String> disabledFiles) {}

    /** A pause of the backup, which ends together with that of the restore. */
    record ReplacedPause(String queue, String actor, String reason) {}

    record FenceError(String queue, String message) {}

    /** What happens to the queues of the repositories other than {@code repository.url}. */
    enum OtherRepositories {
        KEEP,
        REMOVE
    }

    /**
     * Without {@code otherRepositories}, it keeps them if {@code repository.url} is that of the backup, and otherwise throws.
     *
     * @param skippedQueues the further queues without whose fences the restore may continue
     */
    Report restoreBackup(Path archive, @Nullable OtherRepositories otherRepositories, Set<String> skippedQueues)
            throws IOException {
        requireStoppedNodes();
        try (RestoredQueue queue =
                RestoredQueue.loadBackup(archive, loadCoordinators().get(0))) {
            PredecessorGuard guard =
                    new PredecessorGuard(directory, loadCoordinators().get(0), queue.getMetadata());
            boolean mayBeTest = guard.hasOtherRepository() && otherRepositories != OtherRepositories.KEEP;
            if (!mayBeTest && loadCoordinators().get(0).repository().isPresent()) {
                guard.requireStoppedPredecessor();
            }
            if (otherRepositories == null) {
                requireUnambiguousRepositories(queue);
            } else if (otherRepositories == OtherRepositories.REMOVE) {
                queue.removeOtherRepositories();
            }
            List<String> fenceRefs = takeFences(queue);
            List<FenceError> fenceErrors = takeOtherFences(queue);
            requireFences(queue, fenceErrors, skippedQueues);
            String suffix = ".before-restore-" + clock.millis();
            List<String> disabledFiles = mayBeTest ? guard.disableOutboundFiles(suffix) : List.of();
            replaceClusterId(CoordinatorConfig.createRestoredClusterId(
                    queue.getMetadata().clusterId()));
            List<CoordinatorConfig> coordinators = loadCoordinators();
            CoordinatorConfig first = coordinators.get(0);
            List<String> archivedDirectories = new ArrayList<>();
            for (CoordinatorConfig coordinator : coordinators) {
                CoordinatorStorage.archiveStorage(coordinator, suffix)
                        .ifPresent(path -> archivedDirectories.add(path.toString()));
            }
            // Coordinators of different machines can have the same data directory, so all are archived first.
            CoordinatorStorage.createStorage(first, queue.getStore());
            Collection<QueueView> queues =
                    queue.getStore().getView().getCluster().getQueues();
            return new Report(
                    first.clusterId(),
                    queue.getBackupTimeMs(),
                    queue.getStore().getView().getMainline().getCommit(),
                    queues.stream()
                            .flatMap(view -> view.getPendingAndHeldChanges().stream())
                            .map(change -> change.getId().value())
                            .toList(),
                    queue.getMetadata().finalChangeCount(),
                    queue.getCancelledBuildCount(),
                    queue.getLeaseMs() + first.timings().leaseMargin().toMillis(),
                    archivedDirectories,
                    first.nodeId(),
                    first.dataDirectory().toString(),
                    fenceRefs,
                    fenceErrors,
                    queues.size(),
                    queue.getReplacedPauses().entrySet().stream()
                            .map(pause -> new ReplacedPause(
                                    pause.getKey().value(),
                                    pause.getValue().actor(),
                                    pause.getValue().reason()))
                            .toList(),
                    disabledFiles);
        }
    }

    /** The name of a pattern in {@code skippedQueues} stands for its queues. */
    private static void requireFences(RestoredQueue queue, List<FenceError> errors, Set<String> skippedQueues) {
        Map<String, String> messagesByName = new TreeMap<>();
        for (FenceError error : errors) {
            QueueView view = Objects.requireNonNull(
                    queue.getStore().getView().getCluster().findQueue(new QueueName(error.queue())));
            QueueName parent = view.getSettings().parent();
            if (!skippedQueues.contains(error.queue()) && (parent == null || !skippedQueues.contains(parent.value()))) {
                messagesByName.putIfAbsent(parent == null ? error.queue() : parent.value(), error.message());
            }
        }
        if (!messagesByName.isEmpty()) {
            throw new CommandException(
                    ExitStatus.UNAVAILABLE,
                    "nothing was restored, because the old cluster could still land in these queues, whose fences could not be taken:\n"
                            + Joiner.on("\n").withKeyValueSeparator(": ").join(messagesByName)
                            + "\nThe other fences are taken. Repeat the command once this machine can push to these repositories."
                            + " If every old coordinator is stopped for good, you can instead add --skip-fence "
                            + String.join(",", messagesByName.keySet()));
        }
    }

    private List<String> takeFences(RestoredQueue queue) throws IOException {
        try {
            return RestoredFence.takeFences(queue, loadCoordinators().get(0), clock);
        } catch (GitException | CodeHostException e) {
            throw new CommandException(
                    ExitStatus.UNAVAILABLE,
                    "nothing was restored, because the fence could not be taken, and the old cluster could still land: "
                            + e.getMessage()
                            + "\nThis machine must be able to push to repository.url. If the old cluster had a code host,"
                            + " run 'mergeq connect' on a new directory first.",
                    e);
        }
    }

    private List<FenceError> takeOtherFences(RestoredQueue queue) throws IOException {
        Path configFile = NodeRole.COORDINATOR.getConfigFile(
                directory.listNodeDirectories(NodeRole.COORDINATOR).get(0));
        return RestoredFence.takeOtherFences(queue, loadCoordinators().get(0), configFile, clock).entrySet().stream()
                .map(error -> new FenceError(error.getKey(), error.getValue()))
                .toList();
    }

    /** The test of a backup names a copy in {@code repository.url}, but the other queues still name the real repositories. */
    private void requireUnambiguousRepositories(RestoredQueue queue) throws IOException {
        List<QueueName> names = queue.listQueuesOfOtherRepositories();
        if (!names.isEmpty()
                && !queue.getMetadata().hasSameRepository(loadCoordinators().get(0))) {
            throw new CommandException(
                    ExitStatus.USAGE_ERROR,
                    "nothing was restored, because repository.url differs from that of the backup, but " + names.size()
                            + " of its queues, such as " + names.get(0)
                            + ", name other repositories, where a running cluster may land."
                            + "\nTo test the backup, add --other-repositories remove. To replace the old cluster, add --other-repositories keep.");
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

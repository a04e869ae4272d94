package io.mergeq.coordinator.backup;

import com.google.common.base.Verify;
import com.google.common.collect.Lists;
import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.coordinator.control.EpochCommands;
import io.mergeq.coordinator.control.QueueEnding;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import io.mergeq.protocol.storage.CommandBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first state of a new cluster epoch: a backup without its sessions and their builds. The backup does not know which
 * builds the old cluster started later, so the queue skips their ids and funds nothing until their leases have ended.
 * It does not know later cancellations or controls either, so landing is paused, and each change is held until somebody confirms it.
 */
public final class RestoredQueue implements Closeable {
    /** The actor of the pause with which a restored queue starts. */
    public static final String ACTOR = LandingPause.RESTORE_ACTOR;

    /** Replaces {@link #ACTOR} in a queue that an operator had paused in the backup. */
    private static final String BACKUP_PAUSE_ACTOR = LandingPause.BACKUP_ACTOR;

    private final ScratchDirectory directory;
    private final QueueStore store;
    private final BackupMetadata metadata;
    private final int cancelledBuildCount;
    private final long leaseMs;
    private final long queueTimeMs;
    private final Map<QueueName, LandingPause> replacedPauses = new LinkedHashMap<>();

    private RestoredQueue(ScratchDirectory directory, Path archive, CoordinatorConfig config) throws IOException {
        this.directory = directory;
        Path snapshotDirectory = Files.createDirectory(directory.path().resolve("snapshot"));
        metadata = BackupArchive.extractArchive(archive, snapshotDirectory);
        store = QueueStore.openOnDisk(directory.path().resolve("history"));
        try {
            store.loadSnapshot(snapshotDirectory);
            ClusterView cluster = store.getView().getCluster();
            cancelledBuildCount = cluster.getQueues().stream()
                    .mapToInt(queue -> queue.getLedger().getChargedBuilds().size())
                    .sum();
            leaseMs = EpochCommands.computeLeaseMs(
                    cluster.getLedger(), config.timings().leaseDuration().toMillis());
            // The local clock may be wrong, so the entry and its epoch follow from the backup alone.
            // The first leader starts a further epoch at the cluster's time, and that one skips the ids and cursors.
            queueTimeMs = store.getView().getTimeMs();
            long epoch = Math.max(store.getView().getCluster().getEpoch(), queueTimeMs) + 1;
            for (QueueView queue : cluster.getQueues()) {
                LandingPause own = queue.getControls().pauses().own();
                LandingPause previous =
                        own != null && !own.actor().equals(ACTOR) ? own : EpochCommands.findWidePause(queue);
                if (previous != null) {
                    replacedPauses.put(queue.getName(), previous);
                }
            }
            // The pause of a pattern covers its queues.
            List<Command> pauses = cluster.getQueues().stream()
                    .filter(queue -> queue.getSettings().parent() == null || queue.hasOwnPause())
                    .map(queue -> Command.InQueue.addressCommand(
                            queue.getName(), createPause(replacedPauses.get(queue.getName()))))
                    .toList();
            applyCommands(EpochCommands.createCommands(epoch, null, pauses, cluster, leaseMs));
            // A shadow queue follows the host's merges, and lands nothing.
            if (config.repository().filter(RepositoryConfig::isShadow).isEmpty()) {
                applyCommands(List.of(new Command.RaiseRulesVersion(RulesVersion.LATEST)));
                applyCommands(EpochCommands.addressQueues(
                        cluster, queue -> !queue.getSettings().isPattern(), new Control.RequireConfirmation(ACTOR)));
            }
        } catch (RuntimeException e) {
            store.close();
            throw new IOException("cannot load " + archive + ": " + e.getMessage(), e);
        }
    }

    private static Control createPause(@Nullable LandingPause previous) {
        if (previous == null) {
            return new Control.PauseLanding(
                    "restored from a backup; repeat the controls that followed the backup, then resume", ACTOR);
        }
        return new Control.PauseLanding(
                previous.actor().equals(BACKUP_PAUSE_ACTOR)
                        ? previous.reason()
                        : "restored from a backup with a pause by " + previous.actor() + ": " + previous.reason(),
                BACKUP_PAUSE_ACTOR);
    }

    /** Returns whether {@code queue} still has the pause with which a restore started it. */
    public static boolean hasRestorePause(QueueView queue) {
        return isPausedBy(queue, ACTOR) || isPausedBy(queue, BACKUP_PAUSE_ACTOR);
    }

    private static boolean isPausedBy(QueueView queue, String actor) {
        LandingPause pause = queue.getLandingPause();
        return pause != null && pause.actor().equals(actor);
    }

    /** Verifies and loads {@code archive}, in a temporary subdirectory of a coordinator's data directory. */
    public static RestoredQueue loadBackup(Path archive, CoordinatorConfig config) throws IOException {
        ScratchDirectory directory = ScratchDirectory.create(config.dataDirectory(), "restore");
        try {
            return new RestoredQueue(directory, archive, config);
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
    }

    /** Raises the epoch above {@code predecessorEpoch}, which a recovery or a restore after the backup may have started. */
    public void startEpochAfter(long predecessorEpoch) {
        if (predecessorEpoch >= store.getView().getCluster().getEpoch()) {
            applyCommands(List.of(new Command.StartEpoch(predecessorEpoch + 1, leaseMs)));
        }
    }

    /** Returns the queues whose repository is not the cluster's own, without the children of patterns. The backup holds their URLs. */
    public List<QueueName> listQueuesOfOtherRepositories() {
        return streamQueuesOfOtherRepositories()
                .filter(queue -> queue.getSettings().parent() == null)
                .map(QueueView::getName)
                .toList();
    }

    /** Cancels the changes of all queues of other repositories, and removes those queues, so that the cluster never contacts them. */
    public void removeOtherRepositories() {
        streamQueuesOfOtherRepositories().toList().forEach(queue -> {
            applyCommands(QueueEnding.createCommands(queue, ACTOR));
            replacedPauses.remove(queue.getName());
        });
        applyCommands(Lists.transform(listQueuesOfOtherRepositories(), name -> new Control.RemoveQueue(name, ACTOR)));
        List<QueueName> remainingNames = listQueuesOfOtherRepositories();
        Verify.verify(remainingNames.isEmpty(), "the queues %s could not be removed", remainingNames);
    }

    private Stream<QueueView> streamQueuesOfOtherRepositories() {
        return store.getView().getCluster().getQueues().stream()
                .filter(queue -> !queue.getSettings().repository().isEmpty());
    }

    private void applyCommands(List<Command> commands) {
        store.applyEntry(new CommandBatch(queueTimeMs, commands), transition -> {});
    }

    public QueueStore getStore() {
        return store;
    }

    public BackupMetadata getMetadata() {
        return metadata;
    }

    /** Returns the time of the backup's last entry. Release 0.4 wrote a coordinator's wall time into the metadata. */
    public long getBackupTimeMs() {
        return queueTimeMs;
    }

    /** Returns the pauses of the backup, which those of the restore continue. */
    public Map<QueueName, LandingPause> getReplacedPauses() {
        return replacedPauses;
    }

    /** Returns the number of builds that held a slot in the backup. */
    public int getCancelledBuildCount() {
        return cancelledBuildCount;
    }

    /** Returns the longest lease that a worker of the old cluster is assumed to hold. */
    public long getLeaseMs() {
        return leaseMs;
    }

    @Override
    public void close() throws IOException {
        store.close();
        directory.close();
    }
}

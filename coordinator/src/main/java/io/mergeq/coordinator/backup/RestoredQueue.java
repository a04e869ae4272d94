package io.mergeq.coordinator.backup;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.control.EpochCommands;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.protocol.storage.CommandBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The first state of a new cluster epoch: a backup without its sessions and their builds. The backup does not know which
 * builds the old cluster started later, so the queue skips their ids and funds nothing until their leases have ended.
 * It does not know later cancellations either, so landing is paused.
 */
public final class RestoredQueue implements Closeable {
    /** The actor of the pause with which a restored queue starts. */
    public static final String ACTOR = "restore";

    private final ScratchDirectory directory;
    private final QueueStore store;
    private final BackupMetadata metadata;
    private final int cancelledBuildCount;
    private final long leaseMs;
    private final long queueTimeMs;

    private RestoredQueue(ScratchDirectory directory, Path archive, long configuredLeaseMs) throws IOException {
        this.directory = directory;
        Path snapshotDirectory = Files.createDirectory(directory.path().resolve("snapshot"));
        metadata = BackupArchive.extractArchive(archive, snapshotDirectory);
        store = QueueStore.openOnDisk(directory.path().resolve("history"));
        try {
            store.loadSnapshot(snapshotDirectory);
            SlotLedger ledger = store.getView().getLedger();
            cancelledBuildCount = ledger.getChargedBuilds().size();
            leaseMs = EpochCommands.computeLeaseMs(ledger, configuredLeaseMs);
            // The local clock may be wrong, so the entry and its epoch follow from the backup alone.
            // The first leader starts a further epoch at the cluster's time, and that one skips the ids and cursors.
            queueTimeMs = store.getView().getTimeMs();
            long epoch = Math.max(store.getView().getControls().epoch(), queueTimeMs) + 1;
            Control.PauseLanding pause = new Control.PauseLanding(
                    "restored from a backup; cancel again what was cancelled after the backup, then resume", ACTOR);
            List<Command> commands = EpochCommands.createCommands(epoch, null, pause, ledger, leaseMs);
            store.applyEntry(new CommandBatch(queueTimeMs, commands), transition -> {});

        } catch (RuntimeException e) {
            store.close();
            throw new IOException("cannot load " + archive + ": " + e.getMessage(), e);
        }
    }

    /** Verifies and loads {@code archive}, in a temporary subdirectory of a coordinator's data directory. */
    public static RestoredQueue loadBackup(Path archive, CoordinatorConfig config) throws IOException {
        ScratchDirectory directory = ScratchDirectory.create(config.dataDirectory(), "restore");
        try {
            return new RestoredQueue(
                    directory, archive, config.timings().leaseDuration().toMillis());
        } catch (IOException | RuntimeException e) {
            directory.close();
            throw e;
        }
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

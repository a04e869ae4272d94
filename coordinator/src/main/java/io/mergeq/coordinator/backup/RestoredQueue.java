package io.mergeq.coordinator.backup;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.storage.QueueStore;
import io.mergeq.core.command.Command;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildReport;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.protocol.storage.CommandBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;

/**
 * The first state of a new cluster epoch: a backup without its sessions and their builds. The backup does not know which
 * builds the old cluster started later, so the queue skips their ids and funds nothing until their leases have ended.
 * It does not know later cancellations either, so landing is paused.
 */
public final class RestoredQueue implements Closeable {
    private final ScratchDirectory directory;
    private final QueueStore store;
    private final BackupMetadata metadata;
    private final int cancelledBuildCount;
    private final long leaseMs;

    private RestoredQueue(ScratchDirectory directory, Path archive, long configuredLeaseMs, long nowMs)
            throws IOException {
        this.directory = directory;
        Path snapshotDirectory = Files.createDirectory(directory.path().resolve("snapshot"));
        metadata = BackupArchive.extractArchive(archive, snapshotDirectory);
        store = QueueStore.openOnDisk(directory.path().resolve("history"));
        try {
            store.loadSnapshot(snapshotDirectory);
            SlotLedger ledger = store.getView().getLedger();
            cancelledBuildCount = ledger.getChargedBuilds().size();
            leaseMs = ledger.getSessions().stream()
                    .mapToLong(WorkerSession::leaseMs)
                    .reduce(configuredLeaseMs, Math::max);
            // No cluster funds a build every millisecond on average, so no earlier epoch has reached this id.
            store.startEpoch(Math.max(nowMs, store.getView().getTimeMs()));
            store.applyEntry(
                    new CommandBatch(
                            nowMs, createRestoreCommands(store.getView().getLedger(), leaseMs)),
                    transition -> {});
        } catch (RuntimeException e) {
            store.close();
            throw new IOException("cannot load " + archive + ": " + e.getMessage(), e);
        }
    }

    /** Verifies and loads {@code archive}, in a temporary subdirectory of a coordinator's data directory. */
    public static RestoredQueue loadBackup(Path archive, CoordinatorConfig config, Clock clock) throws IOException {
        ScratchDirectory directory =
                ScratchDirectory.create(config.dataDirectory().resolve("restore"));
        try {
            return new RestoredQueue(
                    directory, archive, config.timings().leaseDuration().toMillis(), clock.millis());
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

    /**
     * Opens the session that blocks funding first, because the state machine funds checks itself. Cancels the builds before it
     * closes their sessions, because a lost build can count against its change.
     */
    private static List<Command> createRestoreCommands(SlotLedger ledger, long leaseMs) {
        List<Command> commands = new ArrayList<>();
        SessionId placeholder = SessionId.PREVIOUS_EPOCH;
        commands.add(new Command.OpenSession(placeholder, placeholder.value(), 1, leaseMs));
        commands.add(new Command.SetSessionSuspected(placeholder, true));
        commands.add(new Command.PauseLanding(
                "restored from a backup; cancel again what was cancelled after the backup, then resume", "restore"));
        for (Build build : ledger.getChargedBuilds()) {
            commands.add(new Command.PreemptBuild(build.getId()));
            commands.add(new Command.FinishBuild(
                    build.getId(), build.getSpec().session(), BuildReport.of(BuildResult.CANCELLED)));
        }
        ledger.getSessions().stream()
                .filter(session -> !session.id().equals(placeholder))
                .forEach(session -> commands.add(new Command.CloseSession(session.id())));
        return commands;
    }
}

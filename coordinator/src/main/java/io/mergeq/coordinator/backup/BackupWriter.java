package io.mergeq.coordinator.backup;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Clock;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Writes backups of a running coordinator, one at a time. Thread-safe. */
public final class BackupWriter {
    private final QueueService service;
    private final CoordinatorConfig config;
    private final Clock clock;
    private final Semaphore permit = new Semaphore(1);

    /** Opens the destination of a backup. */
    public interface OutputOpener {
        OutputStream openOutput() throws IOException;
    }

    public BackupWriter(QueueService service, CoordinatorConfig config, Clock clock) {
        this.service = service;
        this.config = config;
        this.clock = clock;
    }

    /** Writes an archive with every command committed before this call. Opens the output only once the state is verified. */
    public void writeBackup(OutputOpener outputOpener) throws IOException {
        if (!permit.tryAcquire()) {
            throw new ServiceUnavailableException(
                    ServiceUnavailableException.Reason.OVERLOADED, "another backup is in progress");
        }
        try (ScratchDirectory directory =
                ScratchDirectory.create(config.dataDirectory().resolve("backup"))) {
            long createdAtMs = clock.millis();
            PreparedSnapshot snapshot = service.prepareSnapshot().join();
            List<String> fileNames = snapshot.writeVerifiedFiles(directory.path());
            BackupArchive.writeArchive(
                    new BackupMetadata(
                            BackupMetadata.FORMAT_VERSION,
                            config.clusterId(),
                            createdAtMs,
                            snapshot.getPendingChangeCount(),
                            snapshot.getFinalChangeCount(),
                            fileNames),
                    directory.path(),
                    outputOpener.openOutput());
        } finally {
            permit.release();
        }
    }
}

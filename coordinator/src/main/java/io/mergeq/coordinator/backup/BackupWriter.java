package io.mergeq.coordinator.backup;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.ServiceUnavailableException;
import io.mergeq.coordinator.storage.PreparedSnapshot;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Writes backups of a running coordinator, one at a time. Thread-safe. */
public final class BackupWriter {
    private final QueueService service;
    private final CoordinatorConfig config;

    private final Semaphore permit = new Semaphore(1);

    /** Opens the destination of a backup. */
    public interface OutputOpener {
        OutputStream openOutput() throws IOException;
    }

    public BackupWriter(QueueService service, CoordinatorConfig config) {
        this.service = service;
        this.config = config;
    }

    /** Writes an archive with every command committed before this call. Opens the output only once the state is verified. */
    public void writeBackup(OutputOpener outputOpener) throws IOException {
        if (!permit.tryAcquire()) {
            throw new ServiceUnavailableException(
                    ServiceUnavailableException.Reason.OVERLOADED, "another backup is in progress");
        }
        try (ScratchDirectory directory = ScratchDirectory.create(config.dataDirectory(), "backup")) {

            PreparedSnapshot snapshot = service.prepareSnapshot().join();
            List<String> fileNames = snapshot.writeVerifiedFiles(directory.path());
            BackupArchive.writeArchive(
                    new BackupMetadata(
                            BackupMetadata.FORMAT_VERSION,
                            config.clusterId(),
                            snapshot.getTimeMs(),
                            snapshot.getPendingChangeCount(),
                            snapshot.getFinalChangeCount(),
                            fileNames,
                            BackupMetadata.computeRepositoryKey(config),
                            config.peers().stream()
                                    .map(peer -> config.getHttpUrl(peer).toString())
                                    .toList()),
                    directory.path(),
                    outputOpener.openOutput());
        } finally {
            permit.release();
        }
    }
}

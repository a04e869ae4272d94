package io.mergeq.coordinator.logs;

import io.mergeq.core.ledger.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The build logs on this coordinator's disk. Failed builds have their own limit, so other logs never evict theirs. */
final class LocalLogStore {
    /** Names the format version. */
    private static final String DIRECTORY = "build-logs/v1";

    private final LogDirectory failedLogs;
    private final LogDirectory otherLogs;

    LocalLogStore(Path dataDirectory, long maxFailedBytes, long maxOtherBytes) throws IOException {
        failedLogs = new LogDirectory(dataDirectory.resolve(DIRECTORY).resolve("failed"), maxFailedBytes);
        otherLogs = new LogDirectory(dataDirectory.resolve(DIRECTORY).resolve("other"), maxOtherBytes);
    }

    void storeLog(BuildId build, boolean buildFailed, byte[] compressed) throws IOException {
        (buildFailed ? failedLogs : otherLogs).storeLog(build, compressed);
    }

    Optional<byte[]> findLog(BuildId build) {
        return failedLogs.findLog(build).or(() -> otherLogs.findLog(build));
    }
}

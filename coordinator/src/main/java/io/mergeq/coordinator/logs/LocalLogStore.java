package io.mergeq.coordinator.logs;

import io.mergeq.core.model.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The build logs and test reports on this coordinator's disk. Failed builds have their own limit, so other logs never evict theirs. */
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
        (buildFailed ? failedLogs : otherLogs).storeFile(BuildFile.forLog(build), compressed);
    }

    Optional<byte[]> findLog(BuildId build) {
        return findFile(BuildFile.forLog(build));
    }

    void storeTests(BuildId build, boolean buildFailed, byte[] compressed) throws IOException {
        (buildFailed ? failedLogs : otherLogs).storeFile(BuildFile.forTests(build), compressed);
    }

    /** Returns the JSON of the test reports. */
    Optional<byte[]> findTests(BuildId build) {
        return findFile(BuildFile.forTests(build));
    }

    private Optional<byte[]> findFile(BuildFile file) {
        return failedLogs.findFile(file).or(() -> otherLogs.findFile(file));
    }
}

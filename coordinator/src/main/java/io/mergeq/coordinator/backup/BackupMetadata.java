package io.mergeq.coordinator.backup;

import java.util.List;

/**
 * Describes a backup. It is the archive's first entry.
 *
 * @param createdAtMs the backup has every request that was acknowledged before this time, which is the queue's at its last entry
 * @param fileNames the archive's other entries, in order
 */
public record BackupMetadata(
        int formatVersion,
        String clusterId,
        long createdAtMs,
        int pendingChangeCount,
        long finalChangeCount,
        List<String> fileNames) {
    static final int FORMAT_VERSION = 1;
}

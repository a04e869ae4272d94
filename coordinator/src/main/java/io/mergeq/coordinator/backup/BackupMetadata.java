package io.mergeq.coordinator.backup;

import io.mergeq.config.CoordinatorConfig;
import io.mergeq.config.RepositoryUrls;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Describes a backup. It is the archive's first entry.
 *
 * @param createdAtMs the backup has every request that was acknowledged before this time, which is the queue's at its last entry
 * @param fileNames the archive's other entries, in order
 * @param repositoryKey the {@linkplain RepositoryUrls#computeKey key} of the cluster's own repository. It is null without
 *     one, and before release 0.6
 * @param coordinatorUrls the HTTP URLs of the cluster that wrote the backup; null before release 0.7
 */
public record BackupMetadata(
        int formatVersion,
        String clusterId,
        long createdAtMs,
        int pendingChangeCount,
        long finalChangeCount,
        List<String> fileNames,
        @Nullable String repositoryKey,
        @Nullable List<String> coordinatorUrls) {
    static final int FORMAT_VERSION = 1;

    static @Nullable String computeRepositoryKey(CoordinatorConfig config) {
        return config.repository()
                .map(repository -> RepositoryUrls.computeKey(repository.url()))
                .orElse(null);
    }

    /** Returns whether {@code config} names the repository of the cluster that wrote this backup, and not a copy or a new location. */
    public boolean hasSameRepository(CoordinatorConfig config) {
        return Objects.equals(repositoryKey, computeRepositoryKey(config));
    }
}

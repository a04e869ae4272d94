package io.mergeq.coordinator.queues;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.git.QueueRefs;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a coordinator keeps the files of each repository and queue. All of them can be fetched or computed again. Thread-safe. */
public final class NodeDirectories {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeDirectories.class);

    private final Path dataDirectory;
    private final Map<SandboxConfig, Sandbox> sandboxes = new HashMap<>();

    public NodeDirectories(Path dataDirectory) {
        this.dataDirectory = dataDirectory.toAbsolutePath();
    }

    /** Returns the mirror of the repository that a queue's settings call {@code repository}. */
    public Path getMirrorDirectory(String repository) {
        return (repository.isEmpty() ? dataDirectory : getRepositoryDirectory(repository)).resolve("mirror");
    }

    /** Returns the directory for the checkout and the cache of a queue's target command. */
    Path getQueueDirectory(QueueSettings settings) {
        return settings.hasSameMainline(QueueSettings.INITIAL)
                ? dataDirectory
                : getRepositoryDirectory(settings.repository())
                        .resolve("branches")
                        .resolve(QueueRefs.fromSettings(settings).encodeBranch());
    }

    /** Returns a sandbox that hides all of these directories. Opening one takes a trial run, so equal ones are shared. */
    synchronized Sandbox openSandbox(SandboxConfig config) {
        return sandboxes.computeIfAbsent(config, unused -> Sandbox.open(config, dataDirectory));
    }

    void deleteRepository(String repository) {
        deleteDirectory(getRepositoryDirectory(repository));
    }

    void deleteQueue(QueueSettings settings) {
        if (!settings.branch().isEmpty()) {
            deleteDirectory(getQueueDirectory(settings));
        }
    }

    /** The configuration may be in the data directory, so this name differs from that of the catalog. */
    private Path getRepositoryDirectory(String repository) {
        return dataDirectory
                .resolve("repository-data")
                .resolve(repository.isEmpty() ? "default" : RepositoryUrls.createFileName(repository));
    }

    private static void deleteDirectory(Path directory) {
        try {
            if (Files.exists(directory)) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}, which no queue uses any more: {}", directory, e.toString());
        }
    }
}

package io.mergeq.coordinator.queues;

import io.mergeq.config.RepositoryConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One repository on one coordinator: its queues, their share of the threads, and a mirror that opens when it is first needed. Thread-safe. */
final class ManagedRepository {
    private static final Logger LOGGER = LoggerFactory.getLogger(ManagedRepository.class);

    private final NodeContext node;
    private final String id;
    private final RepositoryConfig config;
    private final boolean hasFile;
    private final CompletableFuture<Void> predecessorsClosed;
    private final Executor stepExecutor;
    private final Executor requestExecutor;
    private final RepositoryWatcher watcher;
    private final PullRequestSupervisor pullRequests;
    private volatile List<ManagedQueue> queues = List.of();
    private @Nullable OpenRepository opened;
    private boolean isClosed;

    /** {@code id} is the {@code repository} of its queues' settings. */
    ManagedRepository(
            NodeContext node,
            String id,
            RepositoryConfig config,
            boolean hasFile,
            CompletableFuture<Void> predecessorsClosed) {
        this.hasFile = hasFile;
        this.node = node;
        this.id = id;
        this.config = config;
        this.predecessorsClosed = predecessorsClosed;
        this.stepExecutor = node.threads().createStepExecutor();
        this.requestExecutor = node.threads().createRequestExecutor();
        this.watcher = new RepositoryWatcher(node, this);
        this.pullRequests = new PullRequestSupervisor(node, this);
    }

    String getId() {
        return id;
    }

    RepositoryConfig getConfig() {
        return config;
    }

    /** Returns whether {@link #getConfig} comes from a file of this repository. */
    boolean hasFile() {
        return hasFile;
    }

    Executor getStepExecutor() {
        return stepExecutor;
    }

    Executor getRequestExecutor() {
        return requestExecutor;
    }

    RepositoryWatcher getWatcher() {
        return watcher;
    }

    PullRequestSupervisor getPullRequests() {
        return pullRequests;
    }

    List<ManagedQueue> getQueues() {
        return queues;
    }

    void setQueues(List<ManagedQueue> newQueues) {
        queues = List.copyOf(newQueues);
    }

    boolean hasWork() {
        return queues.stream().anyMatch(queue -> queue.getSummary().hasWork());
    }

    OpenRepository openRepository() throws IOException {
        queues.forEach(queue ->
                CodeHostRequirement.requireConfig(node, queue.getSummary().settings(), this));
        predecessorsClosed.join();
        synchronized (this) {
            if (isClosed) {
                throw new IOException("the repository's configuration is being replaced");
            }
            if (opened == null) {
                opened = new OpenRepository(node, config, node.directories().getMirrorDirectory(id));
            }
            return opened;
        }
    }

    /** Follows the end of its queues' services. */
    void closeRepository() {
        watcher.stopListings();
        pullRequests.close();
        synchronized (this) {
            isClosed = true;
            try {
                if (opened != null) {
                    opened.close();
                }
            } catch (IOException e) {
                LOGGER.warn("A repository did not close cleanly", e);
            }
        }
    }
}

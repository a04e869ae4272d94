package io.mergeq.coordinator.queues;

import io.mergeq.core.model.QueueName;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops services and deletes directories in the background, because that waits for running commands. The actions of one repository run in
 * order, and delay no other repository's. It is not thread-safe.
 */
final class RepositoryStops {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepositoryStops.class);

    private final Supplier<Executor> executors;
    private final Map<String, CompletableFuture<Void>> completionsByRepository = new HashMap<>();
    private final Map<QueueName, CompletableFuture<Void>> completionsByQueue = new HashMap<>();

    RepositoryStops(Supplier<Executor> executors) {
        this.executors = executors;
    }

    void addAction(String repository, Runnable action) {
        completionsByRepository.values().removeIf(CompletableFuture::isDone);
        completionsByRepository.put(
                repository,
                getCompletion(repository).thenRunAsync(action, executors.get()).exceptionally(error -> {
                    LOGGER.error("A queue did not stop cleanly", error);
                    return null;
                }));
    }

    void addQueueStop(String repository, QueueName queue, Runnable action) {
        addAction(repository, action);
        completionsByQueue.values().removeIf(CompletableFuture::isDone);
        completionsByQueue.put(queue, getCompletion(repository, queue));
    }

    /** Also waits for an earlier queue of that name in another repository, whose stop removes the health checks of the name. */
    CompletableFuture<Void> getCompletion(String repository, QueueName queue) {
        return CompletableFuture.allOf(
                getCompletion(repository), completionsByQueue.getOrDefault(queue, CompletableFuture.allOf()));
    }

    /** Returns a future that completes when the actions that {@code repository} has so far have ended. */
    CompletableFuture<Void> getCompletion(String repository) {
        return completionsByRepository.getOrDefault(repository, CompletableFuture.allOf());
    }

    void awaitAll() {
        completionsByRepository.values().forEach(CompletableFuture::join);
    }
}

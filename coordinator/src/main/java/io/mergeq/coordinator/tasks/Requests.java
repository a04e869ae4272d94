package io.mergeq.coordinator.tasks;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Waits for the requests of a task. */
public final class Requests {
    private Requests() {}

    /** Like {@link CompletableFuture#join}, but an interrupt ends the wait. */
    public static <T> T awaitResult(CompletableFuture<T> result) {
        try {
            return result.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        }
    }
}

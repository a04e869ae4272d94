package io.mergeq.loop;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A monotonic clock and a scheduler whose tasks never overlap. Tasks due at the same time run in submission order. */
public interface EventLoop extends Executor {
    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running, if it has not run yet. */
        void cancel();
    }

    /** Returns monotonic time from an arbitrary origin. It advances while the process is paused. */
    long getNowMs();

    /** Runs {@code task} after at least {@code delayMs}. */
    Timer scheduleTask(long delayMs, Runnable task);

    /** Runs one of the callbacks as a new task once {@code future} has completed. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stage only enqueues a task; the loop handles its exceptions.
    default <T> void handleCompletion(
            CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((value, error) -> execute(() -> {
            if (error == null) {
                onSuccess.accept(value);
            } else {
                Throwable cause = error.getCause();
                onFailure.accept(error instanceof CompletionException && cause != null ? cause : error);
            }
        }));
    }
}

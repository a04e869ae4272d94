package io.mergeq.loop;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * An event loop on one thread, in real time. Any thread may submit tasks. A task that throws stops the loop, because the
 * state that it was mutating may be inconsistent. A stopped loop discards its tasks.
 */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 30;

    private final ScheduledThreadPoolExecutor executor;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final LongSupplier nanoClock;
    private final long originNanos;

    public ThreadEventLoop(String threadName) {
        this(threadName, System::nanoTime);
    }

    /** {@link #getNowMs} reads the monotonic {@code nanoClock}. The delays of tasks still elapse on {@link System#nanoTime}. */
    public ThreadEventLoop(String threadName, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.originNanos = nanoClock.getAsLong();
        executor = new ScheduledThreadPoolExecutor(
                1, task -> new Thread(task, threadName), (task, unused) -> ((Future<?>) task).cancel(false));
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    @Override
    public long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - originNanos);
    }

    @Override
    public void execute(Runnable task) {
        scheduleTask(0, task);
    }

    @Override
    public Timer scheduleTask(long delayMs, Runnable task) {
        Future<?> future = executor.schedule(() -> runTask(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> future.cancel(false);
    }

    /**
     * Runs {@code task} on the loop and blocks the calling thread until it has returned.
     *
     * @throws IllegalStateException if the loop has stopped, for this task's exception or any other reason
     */
    public void executeAndWait(Runnable task) {
        try {
            if (!executor.submit(() -> runTask(task)).get()) {
                throw new IllegalStateException("the event loop has stopped");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the event loop", e);
        } catch (ExecutionException e) {
            throw new IllegalStateException("the event loop has failed", e);
        }
    }

    /** Returns a future that completes when the loop is closed, or fails with the error that stopped it. */
    public CompletableFuture<Void> getTermination() {
        return termination.copy();
    }

    /** Stops the loop as if a task had thrown {@code cause}. */
    public void stopWithError(Throwable cause) {
        termination.completeExceptionally(cause);
        executor.shutdown();
    }

    /** Stops the loop and waits for the running task. It must be called from another thread. */
    @Override
    public void close() {
        executor.shutdown();
        try {
            executor.awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        termination.complete(null);
    }

    private boolean runTask(Runnable task) {
        if (termination.isDone()) {
            return false;
        }
        try {
            task.run();
            return true;
        } catch (RuntimeException | Error e) {
            stopWithError(e);
            return false;
        }
    }
}

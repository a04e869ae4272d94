package io.mergeq.coordinator.simulation;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** Runs blocking code in a {@link SimulatedProcess}. Its thread runs only while the simulation's thread waits for it. */
final class Coroutine implements AutoCloseable {
    /** Unwinds the thread. It is an error so that the code under test does not catch it. */
    private static final class ClosedError extends Error {
        private static final long serialVersionUID = 1L;
    }

    private final SimulatedProcess process;
    private final Semaphore resumed = new Semaphore(0);
    private final Semaphore suspended = new Semaphore(0);
    private Throwable failure;
    private boolean closed;

    Coroutine(SimulatedProcess process) {
        this.process = process;
    }

    /** An exception from {@code body} fails the simulation. */
    void start(Runnable body) {
        Thread thread = new Thread(() -> runBody(body), "coroutine-" + process.hostName);
        thread.setDaemon(true);
        process.execute(() -> {
            thread.start();
            awaitSuspension();
        });
    }

    /** Suspends the body until the process has handled the completion of {@code future}. */
    <T> T awaitResult(CompletableFuture<T> future) {
        process.handleCompletion(future, result -> resumeBody(), error -> resumeBody());
        suspended.release();
        resumed.acquireUninterruptibly();
        if (closed) {
            throw new ClosedError();
        }
        return future.join();
    }

    void awaitDelay(long delayMs) {
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        process.scheduleTask(delayMs, () -> timer.complete(true));
        awaitResult(timer);
    }

    @Override
    public void close() {
        closed = true;
        resumed.release();
    }

    private void runBody(Runnable body) {
        try {
            body.run();
        } catch (RuntimeException | Error e) {
            failure = e;
        }
        suspended.release();
    }

    private void resumeBody() {
        resumed.release();
        awaitSuspension();
    }

    private void awaitSuspension() {
        suspended.acquireUninterruptibly();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
        }
    }
}

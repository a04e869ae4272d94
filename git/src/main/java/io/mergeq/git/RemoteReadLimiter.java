package io.mergeq.git;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the fetches and ref listings that reach a remote in any second. A request may arrive at any time while its git
 * process runs, so each holds a permit until one second after the process has ended. Thread-safe.
 */
final class RemoteReadLimiter {
    private static final Executor DELAYED_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, MoreExecutors.directExecutor());

    private final Semaphore permits;

    RemoteReadLimiter(int maxReadsPerSecond) {
        this.permits = new Semaphore(maxReadsPerSecond, true);
    }

    <T> T runRead(GitTask<T> read) throws GitException {
        try {
            permits.acquire();
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        }
        try {
            return read.run();
        } finally {
            DELAYED_EXECUTOR.execute(permits::release);
        }
    }
}

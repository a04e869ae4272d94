package io.mergeq.git;

import com.google.common.util.concurrent.MoreExecutors;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * Bounds the fetches and ref listings that reach a remote in any second. A request may arrive at any time while its git
 * process runs, so each holds a permit until one second after the process has ended. Thread-safe.
 */
final class RemoteReadLimiter {
    private static final Executor DELAYED_EXECUTOR =
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, MoreExecutors.directExecutor());

    /** Nothing signals the end of a restriction, so a waiting read checks for it at this interval. */
    private static final long RESTRICTION_POLL_INTERVAL_MS = 100;

    private final int maxReadsPerSecond;

    /** Admits the waiting reads in their order of arrival. */
    private final Lock admissionLock = new ReentrantLock(/* fair= */ true);

    private int usedPermitCount;
    private volatile BooleanSupplier isRestricted = () -> false;

    RemoteReadLimiter(int maxReadsPerSecond) {
        this.maxReadsPerSecond = maxReadsPerSecond;
    }

    /** Lowers the limit to one read a second while {@code condition} holds. */
    void restrictReadsWhile(BooleanSupplier condition) {
        isRestricted = condition;
    }

    <T> T runRead(GitTask<T> read) throws GitException {
        try {
            acquirePermit();
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        }
        try {
            return read.run();
        } finally {
            DELAYED_EXECUTOR.execute(this::releasePermit);
        }
    }

    private void acquirePermit() throws InterruptedException {
        admissionLock.lockInterruptibly();
        try {
            boolean isAcquired = false;
            while (!isAcquired) {
                isAcquired = tryAcquirePermit(isRestricted.getAsBoolean() ? 1 : maxReadsPerSecond);
            }
        } finally {
            admissionLock.unlock();
        }
    }

    /** If {@code limit} permits are in use, it waits briefly for a release, and returns false. */
    private synchronized boolean tryAcquirePermit(int limit) throws InterruptedException {
        if (usedPermitCount < limit) {
            usedPermitCount++;
            return true;
        }
        TimeUnit.MILLISECONDS.timedWait(this, RESTRICTION_POLL_INTERVAL_MS);
        return false;
    }

    private synchronized void releasePermit() {
        usedPermitCount--;
        notifyAll();
    }
}

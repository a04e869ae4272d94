package io.mergeq.git;

import com.google.common.base.Throwables;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;

/** A computation that runs git commands. An interrupt ends each wait with a {@link GitException}. */
@FunctionalInterface
public interface GitTask<T> {
    T run() throws GitException;

    /** Starts {@code task} on another thread, and returns a task that waits for its result. */
    static <T> GitTask<T> startTask(GitTask<T> task) {
        Future<T> result = GitProcess.THREADS.submit(task::run);
        return () -> awaitResult(result);
    }

    /** Waits for {@code result}, whose only checked exception is a {@link GitException}. */
    static <T> T awaitResult(Future<T> result) throws GitException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            Throwables.throwIfUnchecked(cause);
            throw (GitException) cause;
        } catch (InterruptedException e) {
            result.cancel(true);
            throw GitException.forInterrupt();
        }
    }

    static <T> T runWithLock(Lock lock, GitTask<T> task) throws GitException {
        try {
            lock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        }
        try {
            return task.run();
        } finally {
            lock.unlock();
        }
    }
}

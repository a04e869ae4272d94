package io.mergeq.git.submission;

import io.mergeq.git.GitException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests that arrive during two commands on the remote with a single further command. Under light load none waits. A command starts after each of its
 * requests was made, so it sees no older state than a command of its own would. Thread-safe.
 *
 * <p>One request can make a whole command fail. Each request of a failed batch is therefore repeated alone, and gets only its own error.
 */
final class RequestBatcher<T, R> {
    /** Bounds the delay that a large branch, a slow hook or a stalled connection causes for later requests. */
    static final Duration DEFAULT_MAX_WAIT = Duration.ofMillis(500);

    private static final int MAX_COMMAND_COUNT = 2;

    /** Returns one result for each request, in their order. It must be idempotent. */
    interface BatchTask<T, R> {
        List<R> run(List<T> requests) throws GitException;
    }

    private final class Batch {
        private final List<T> requests = new ArrayList<>();
        private final CountDownLatch ended = new CountDownLatch(1);
        private @Nullable List<R> results;
    }

    private final BatchTask<T, R> task;
    private final Duration maxWait;
    private @Nullable Batch openBatch;
    private final Semaphore commandPermits = new Semaphore(MAX_COMMAND_COUNT);

    RequestBatcher(BatchTask<T, R> task) {
        this(task, DEFAULT_MAX_WAIT);
    }

    RequestBatcher(BatchTask<T, R> task, Duration maxWait) {
        this.task = task;
        this.maxWait = maxWait;
    }

    R executeRequest(T request) throws GitException {
        Batch batch;
        int index;
        synchronized (this) {
            if (openBatch == null) {
                openBatch = new Batch();
            }
            batch = openBatch;
            index = batch.requests.size();
            batch.requests.add(request);
        }
        try {
            if (index == 0) {
                runBatch(batch);
            } else {
                batch.ended.await();
            }
        } catch (InterruptedException e) {
            throw GitException.forInterrupt();
        }
        return batch.results != null
                ? batch.results.get(index)
                : task.run(List.of(request)).get(0);
    }

    /** Leaves {@code batch} without results if it has several requests and fails. */
    private void runBatch(Batch batch) throws GitException, InterruptedException {
        boolean hasPermit = false;
        try {
            try {
                hasPermit = commandPermits.tryAcquire(maxWait.toNanos(), TimeUnit.NANOSECONDS);
            } finally {
                closeBatch();
            }
            batch.results = task.run(batch.requests);
        } catch (GitException | InvalidBranchException e) {
            if (batch.requests.size() == 1) {
                throw e;
            }
        } finally {
            if (hasPermit) {
                commandPermits.release();
            }
            batch.ended.countDown();
        }
    }

    private synchronized void closeBatch() {
        openBatch = null;
    }
}

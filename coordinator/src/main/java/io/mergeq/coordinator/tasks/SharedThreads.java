package io.mergeq.coordinator.tasks;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads and the timer of all queues of a coordinator. A thread ends soon after its last task. Each executor that this class creates
 * has at most one thread of its own, and all of its kind share {@value #SHARED_THREAD_COUNT} further ones.
 */
public final class SharedThreads implements AutoCloseable {
    static final int SHARED_THREAD_COUNT = 128;
    private static final int MAX_THREADS_PER_EXECUTOR = 32;
    private static final long KEEP_ALIVE_S = 10;

    private final Semaphore stepPermits = new Semaphore(SHARED_THREAD_COUNT);
    private final Semaphore requestPermits = new Semaphore(SHARED_THREAD_COUNT);
    private final Semaphore codeHostPermits = new Semaphore(SHARED_THREAD_COUNT);
    private final ThreadPoolExecutor pool = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            KEEP_ALIVE_S,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            createThreadFactory("mergeq-task-%d"),
            new ThreadPoolExecutor.DiscardPolicy());
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, createThreadFactory("mergeq-timer"), new ThreadPoolExecutor.DiscardPolicy());

    public SharedThreads() {
        timer.setRemoveOnCancelPolicy(true);
    }

    /** Creates an executor for the landings and periodic work of one repository. */
    public Executor createStepExecutor() {
        return new BoundedExecutor(pool, MAX_THREADS_PER_EXECUTOR, stepPermits);
    }

    /** Creates an executor for the submissions to one repository. They cannot take the threads of landings. */
    public Executor createRequestExecutor() {
        return new BoundedExecutor(pool, MAX_THREADS_PER_EXECUTOR, requestPermits);
    }

    /** Creates an executor for calls of one repository's code host, which wait for submissions and so need other threads. */
    public Executor createCodeHostExecutor() {
        return new BoundedExecutor(pool, MAX_THREADS_PER_EXECUTOR, codeHostPermits);
    }

    /** Creates a suspended group whose steps run on {@code executor}. */
    public TaskGroup createGroup(Executor executor) {
        return new TaskGroup(executor, timer);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        pool.shutdownNow();
    }

    private static ThreadFactory createThreadFactory(String nameFormat) {
        return new ThreadFactoryBuilder()
                .setNameFormat(nameFormat)
                .setDaemon(true)
                .build();
    }
}

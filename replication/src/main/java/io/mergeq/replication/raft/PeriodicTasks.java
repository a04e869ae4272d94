package io.mergeq.replication.raft;

import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's periodic tasks. A task that throws is logged and runs again. */
final class PeriodicTasks implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTasks.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    // A stalled disk can block every task but the ticks, so each task has a thread.
    private final ScheduledThreadPoolExecutor executor =
            new ScheduledThreadPoolExecutor(0, new NamedThreadFactory("raft-periodic-", true));

    /** A unit of periodic work. */
    interface Action {
        void run() throws Exception;
    }

    void scheduleTask(String name, Duration interval, Action action) {
        executor.setCorePoolSize(executor.getCorePoolSize() + 1);
        var unused = executor.scheduleWithFixedDelay(
                () -> runTask(name, action), 0, interval.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, SHUTDOWN_TIMEOUT)) {
            LOG.warn("A periodic task did not stop within {}", SHUTDOWN_TIMEOUT);
        }
    }

    private static void runTask(String name, Action action) {
        try {
            action.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (Exception e) {
            LOG.error("Periodic task '{}' failed", name, e);
        } catch (Error e) {
            // The executor would end the task silently.
            Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), e);
        }
    }
}

package io.mergeq.loop;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Schedules repeated work. An executor by itself would end a task that throws, and tell nobody. */
public final class PeriodicTask {
    private PeriodicTask() {}

    /** Runs {@code task} with a fixed delay. What it throws goes to the thread's handler, and the task is repeated. */
    public static void scheduleTask(
            ScheduledExecutorService executor, long initialDelayMs, long delayMs, Runnable task) {
        Future<?> unused = executor.scheduleWithFixedDelay(
                () -> {
                    try {
                        task.run();
                    } catch (RuntimeException | Error e) {
                        Thread thread = Thread.currentThread();
                        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
                    }
                },
                initialDelayMs,
                delayMs,
                TimeUnit.MILLISECONDS);
    }
}

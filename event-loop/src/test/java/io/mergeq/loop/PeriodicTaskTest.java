package io.mergeq.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
    @Test
    void reportsEachErrorToTheHandlerOfTheThread() throws InterruptedException {
        BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(task -> {
            Thread thread = new Thread(task);
            thread.setUncaughtExceptionHandler((unused, error) -> errors.add(error));
            return thread;
        });
        try {
            PeriodicTask.scheduleTask(executor, 0, 1, () -> {
                throw new StackOverflowError();
            });
            assertThat(errors.poll(60, TimeUnit.SECONDS)).isInstanceOf(StackOverflowError.class);
            assertThat(errors.poll(60, TimeUnit.SECONDS)).isInstanceOf(StackOverflowError.class);
        } finally {
            executor.shutdownNow();
        }
    }
}

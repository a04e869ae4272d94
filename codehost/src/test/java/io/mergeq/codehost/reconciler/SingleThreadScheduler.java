package io.mergeq.codehost.reconciler;

import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs all steps and actions of a loop on one thread. */
final class SingleThreadScheduler implements StepScheduler {
    private final ScheduledExecutorService thread =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());

    @Override
    public Task createTask(LongSupplier step) {
        return new Task() {
            private @Nullable ScheduledFuture<?> next;

            @Override
            public synchronized void requestStep(long delayMs) {
                if (delayMs != NO_DELAY_SET && (next == null || delayMs < next.getDelay(TimeUnit.MILLISECONDS))) {
                    if (next != null) {
                        next.cancel(false);
                    }
                    next = thread.schedule(this::runStep, delayMs, TimeUnit.MILLISECONDS);
                }
            }

            private void runStep() {
                synchronized (this) {
                    next = null;
                }
                requestStep(step.getAsLong());
            }
        };
    }

    @Override
    public Executor createExecutor(int maxRunningCount) {
        return thread;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}

package io.mergeq.faults;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Concurrent tasks that one thread starts and awaits. Closing the group interrupts those that still run. */
public final class TaskGroup implements AutoCloseable {
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
    private final List<Future<Boolean>> tasks = new ArrayList<>();

    public void startTask(FaultInjector.Action task) {
        tasks.add(completions.submit(() -> {
            task.run();
            return true;
        }));
    }

    /** Waits for every task, or throws the first failure. */
    public void awaitTasks() throws IOException, InterruptedException {
        for (int index = 0; index < tasks.size(); index++) {
            try {
                completions.take().get();
            } catch (ExecutionException e) {
                Throwable cause = Objects.requireNonNull(e.getCause());
                Throwables.throwIfInstanceOf(cause, IOException.class);
                Throwables.throwIfUnchecked(cause);
                throw new IllegalStateException(e);
            }
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}

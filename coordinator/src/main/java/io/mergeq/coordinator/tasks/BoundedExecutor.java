package io.mergeq.coordinator.tasks;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Passes tasks to a parent executor in order, at most {@code maxRunningCount} at a time. One task may always run. Each further one needs
 * one of {@code sharedPermits}, so stalled executors that hold all permits slow the others, but never stop them.
 */
final class BoundedExecutor implements Executor {
    private final Executor parent;
    private final int maxRunningCount;
    private final Semaphore sharedPermits;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int runningCount;

    BoundedExecutor(Executor parent, int maxRunningCount, Semaphore sharedPermits) {
        this.parent = parent;
        this.maxRunningCount = maxRunningCount;
        this.sharedPermits = sharedPermits;
    }

    @Override
    public synchronized void execute(Runnable task) {
        waitingTasks.add(task);
        startTasks();
    }

    private void startTasks() {
        while (!waitingTasks.isEmpty()
                && runningCount < maxRunningCount
                && (runningCount == 0 || sharedPermits.tryAcquire())) {
            runningCount++;
            Runnable task = waitingTasks.remove();
            parent.execute(() -> {
                try {
                    task.run();
                } finally {
                    finishTask();
                }
            });
        }
    }

    private synchronized void finishTask() {
        if (--runningCount > 0) {
            sharedPermits.release();
        }
        startTasks();
    }
}

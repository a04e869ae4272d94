package io.mergeq.coordinator.tasks;

import io.mergeq.coordinator.ServiceUnavailableException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The repeated work of one queue or repository. A task has no thread between its steps. While the group is suspended, a step that
 * becomes due waits without a timer. Thread-safe.
 */
public final class TaskGroup implements AutoCloseable {
    /** The result of a step after which only {@link Task#requestStep} starts another. */
    public static final long NO_DELAY_SET = Long.MAX_VALUE;

    private static final Logger LOGGER = LoggerFactory.getLogger(TaskGroup.class);
    private static final long RETRY_DELAY_MS = 1_000;

    /** The coordinators on which a task runs. */
    public enum Scope {
        ANY_NODE,
        LEADER
    }

    /** One step of a task. It may block, and an interrupt ends it. */
    public interface Step {
        /** Returns the delay before the next step in milliseconds, or {@link #NO_DELAY_SET}. */
        long runStep();
    }

    private final Executor executor;
    private final ScheduledExecutorService timer;
    private final List<Task> suspendedTasks = new ArrayList<>();
    private final Set<Thread> runningThreads = new HashSet<>();
    private boolean isActive;
    private boolean isLeader;
    private boolean isClosed;

    TaskGroup(Executor executor, ScheduledExecutorService timer) {
        this.executor = executor;
        this.timer = timer;
    }

    /** A sequence of steps that never overlap. */
    public final class Task {
        private final Scope scope;
        private final Step step;
        private @Nullable ScheduledFuture<?> alarm;

        /** True from when a step becomes due until it has ended. */
        private boolean isBusy;

        private long requestedDelayMs = NO_DELAY_SET;

        private Task(Scope scope, Step step) {
            this.scope = scope;
            this.step = step;
        }

        /** Starts a step at most {@code delayMs} from now, or from the end of the current step. */
        public void requestStep(long delayMs) {
            synchronized (TaskGroup.this) {
                if (isBusy) {
                    requestedDelayMs = Math.min(requestedDelayMs, delayMs);
                } else if (!isClosed
                        && delayMs != NO_DELAY_SET
                        && (alarm == null || delayMs < alarm.getDelay(TimeUnit.MILLISECONDS))) {
                    if (alarm != null) {
                        alarm.cancel(false);
                    }
                    alarm = timer.schedule(this::handleAlarm, delayMs, TimeUnit.MILLISECONDS);
                }
            }
        }

        private void handleAlarm() {
            synchronized (TaskGroup.this) {
                if (!isBusy) {
                    isBusy = true;
                    if (alarm != null) {
                        alarm.cancel(false);
                        alarm = null;
                    }
                    startOrSuspend();
                }
            }
        }

        private void startOrSuspend() {
            if (isActive && (isLeader || scope == Scope.ANY_NODE)) {
                requestedDelayMs = NO_DELAY_SET;
                executor.execute(() -> runInGroup(this::runStep));
            } else {
                suspendedTasks.add(this);
            }
        }

        private void runStep() {
            long delayMs = RETRY_DELAY_MS;
            try {
                delayMs = step.runStep();
            } catch (RuntimeException e) {
                if (!Thread.currentThread().isInterrupted() && !(e.getCause() instanceof ServiceUnavailableException)) {
                    LOGGER.error("A step failed and will be repeated", e);
                }
            } finally {
                synchronized (TaskGroup.this) {
                    isBusy = false;
                    requestStep(Math.min(delayMs, requestedDelayMs));
                }
            }
        }
    }

    /** Creates a task whose first step follows {@link Task#requestStep}. */
    public Task createTask(Scope scope, Step step) {
        return new Task(scope, step);
    }

    /** Runs {@code action} at once, and again {@code delayMs} after each run. */
    public void repeatAction(Scope scope, long delayMs, Runnable action) {
        createTask(scope, () -> {
                    action.run();
                    return delayMs;
                })
                .requestStep(0);
    }

    /** Returns an executor for at most {@code maxRunningCount} tasks of {@code parent} at a time. They ignore suspension, and end with this group. */
    public Executor createExecutor(Executor parent, int maxRunningCount) {
        Executor bounded = new BoundedExecutor(parent, maxRunningCount, new Semaphore(maxRunningCount));
        return task -> bounded.execute(() -> runInGroup(task));
    }

    /** Suspends or resumes the tasks. A running step continues. */
    public synchronized void setState(boolean active, boolean leads) {
        if (active != isActive || leads != isLeader) {
            isActive = active;
            isLeader = leads;
            List<Task> tasks = List.copyOf(suspendedTasks);
            suspendedTasks.clear();
            tasks.forEach(Task::startOrSuspend);
        }
    }

    /** Interrupts the running tasks and waits for their end. No other task starts. */
    @Override
    public synchronized void close() {
        isClosed = true;
        runningThreads.forEach(Thread::interrupt);
        boolean wasInterrupted = false;
        while (!runningThreads.isEmpty()) {
            try {
                wait();
            } catch (InterruptedException e) {
                wasInterrupted = true;
            }
        }
        if (wasInterrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private void runInGroup(Runnable action) {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            runningThreads.add(Thread.currentThread());
        }
        try {
            action.run();
        } finally {
            synchronized (this) {
                runningThreads.remove(Thread.currentThread());
                notifyAll();
            }
        }
    }
}

package io.mergeq.codehost.reconciler;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Runs the work of one {@link ReconcilerLoop} on threads that other repositories share. Thread-safe. */
public interface StepScheduler extends AutoCloseable {
    /** The result of a step after which only {@link Task#requestStep} starts another. */
    long NO_DELAY_SET = Long.MAX_VALUE;

    /** A sequence of steps that never overlap. */
    interface Task {
        /** Starts a step at most {@code delayMs} from now, or from the end of the current step. */
        void requestStep(long delayMs);
    }

    /** Creates a task whose first step follows a request. {@code step} returns the delay before the next one in milliseconds. */
    Task createTask(LongSupplier step);

    /** Returns an executor for at most {@code maxRunningCount} actions at a time, which cannot take the threads of the tasks. */
    Executor createExecutor(int maxRunningCount);

    /** Interrupts the running steps and actions, and starts no other. */
    @Override
    void close();
}

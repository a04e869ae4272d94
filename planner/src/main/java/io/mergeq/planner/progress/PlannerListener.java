package io.mergeq.planner.progress;

import io.mergeq.core.model.QueueName;
import org.jspecify.annotations.Nullable;

/** Receives the defects of the planners of queues, on the planner's thread. */
public interface PlannerListener {
    /** Rethrows every failure, for simulations and tests. */
    PlannerListener STRICT = new PlannerListener() {};

    /** The planner of {@code queue} has thrown {@code cause}, an unchecked exception or an error. It is rebuilt unless this throws. */
    default void observeFailure(QueueName queue, Throwable cause) {
        if (cause instanceof Error error) {
            throw error;
        }
        throw (RuntimeException) cause;
    }

    /** The {@link ProgressGuard} has overruled the policy of {@code queue} for one more overdue change. */
    default void observeActivation(QueueName queue, String message) {}

    /** Called in each round with a clause that says why {@code queue} is stalled, or with null if it is not. */
    default void setProblem(QueueName queue, @Nullable String message) {}
}

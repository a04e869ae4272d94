package io.mergeq.coordinator.storage;

import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import org.jspecify.annotations.Nullable;

/**
 * Selects final changes of one queue. A null component matches every change.
 *
 * @param queue excludes the changes of a removed queue that had the same name
 * @param removedQueue unless null, selects the changes of that lifetime of {@code queue} instead
 */
public record ChangeFilter(
        @Nullable FinalState state,
        @Nullable String author,
        QueueName queue,
        @Nullable QueueLifetime removedQueue) {
    public static final ChangeFilter ALL = new ChangeFilter(null, null);

    public ChangeFilter(@Nullable FinalState state, @Nullable String author, QueueName queue) {
        this(state, author, queue, null);
    }

    /** Selects changes of the default queue. */
    public ChangeFilter(@Nullable FinalState state, @Nullable String author) {
        this(state, author, QueueName.DEFAULT);
    }

    public ChangeFilter withQueue(QueueName newQueue) {
        return new ChangeFilter(state, author, newQueue);
    }
}

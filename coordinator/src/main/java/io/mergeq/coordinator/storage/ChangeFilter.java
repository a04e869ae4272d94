package io.mergeq.coordinator.storage;

import io.mergeq.core.queue.FinalState;
import org.jspecify.annotations.Nullable;

/** Selects final changes. A null component matches every change. */
public record ChangeFilter(
        @Nullable FinalState state, @Nullable String author) {
    public static final ChangeFilter ALL = new ChangeFilter(null, null);
}

package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/** Selects the changes that match every non-null component. */
public record ChangeFilter(
        @Nullable ChangeState state,
        @Nullable String author,
        @Nullable String target) {
    public static final ChangeFilter ALL = new ChangeFilter(null, null, null);
}

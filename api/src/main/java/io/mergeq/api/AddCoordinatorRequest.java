package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/** Adds the coordinator {@code name}, and removes the coordinator {@code replaces} in the same step. */
public record AddCoordinatorRequest(String name, @Nullable String replaces) {
    public AddCoordinatorRequest {
        TextChecks.checkId("name", name);
        if (replaces != null) {
            TextChecks.checkId("replaces", replaces);
        }
    }
}

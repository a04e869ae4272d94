package io.mergeq.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * New settings of a queue.
 *
 * @param reset the names of the fields of {@code options} that return to their defaults
 */
public record UpdateQueueRequest(
        @Nullable QueueOptions options, @Nullable List<String> reset) {
    public UpdateQueueRequest {
        for (String field : Objects.requireNonNullElse(reset, List.<String>of())) {
            if (field == null || !QueueOptions.listFieldNames().contains(field)) {
                throw ApiException.forField(
                        "reset", "must list fields of " + QueueOptions.listFieldNames() + ", got '" + field + "'");
            }
        }
    }
}

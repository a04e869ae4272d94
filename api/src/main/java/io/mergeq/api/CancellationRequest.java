package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes to cancel in this order. */
public record CancellationRequest(List<String> changes) {
    public CancellationRequest {
        changes = TextChecks.checkIds("changes", changes);
    }

    /** One result for each change of the request. */
    public record Response(List<Result> results) {}

    /** {@code error} is absent if the change is cancelled. See {@link ChangeDetail} for {@code labelPending}. */
    public record Result(
            String id, @Nullable ApiError error, @Nullable Boolean labelPending) {}
}

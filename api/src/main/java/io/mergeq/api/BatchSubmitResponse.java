package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One result for each change of a {@link BatchSubmitRequest}, in its order. */
public record BatchSubmitResponse(List<SubmitResult> results) {
    /** Change {@code id} is on disk on a quorum, unless {@code error} says why the queue rejected it. */
    public record SubmitResult(String id, @Nullable ApiError error) {}
}

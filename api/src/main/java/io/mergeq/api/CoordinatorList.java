package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every coordinator, as the answering one sees it. */
public record CoordinatorList(List<Coordinator> coordinators) {
    /** One coordinator. {@code url} is absent if it has never started, and {@code status} if it did not answer. */
    public record Coordinator(
            String name,
            @Nullable String url,
            boolean voter,
            @Nullable NodeStatus status) {}
}

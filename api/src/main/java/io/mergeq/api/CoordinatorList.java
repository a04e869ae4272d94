package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every coordinator, as the answering one sees it. */
public record CoordinatorList(List<Coordinator> coordinators) {
    /** One coordinator. {@code status} is absent if it did not answer. */
    public record Coordinator(
            String name, String url, @Nullable NodeStatus status) {}
}

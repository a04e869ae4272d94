package io.mergeq.core.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A fault that a coordinator has detected outside the queue's state.
 *
 * @param queue null if the problem concerns every queue
 */
public record ProblemReport(String kind, @Nullable String queue, String message, long sinceMs) {
    /** Returns whether both reports have the same kind and queue. The message and the time differ between coordinators. */
    public boolean isSameProblem(ProblemReport other) {
        return kind.equals(other.kind) && Objects.equals(queue, other.queue);
    }
}

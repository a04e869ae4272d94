package io.mergeq.verification.cluster;

import static io.mergeq.api.simulation.FieldChecks.requirePresent;

import io.mergeq.api.ApiError;
import io.mergeq.api.ChangeState;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.events.LogEntry;
import org.jspecify.annotations.Nullable;

/**
 * One line of a {@code client-history/1} file, which records what a client sent and got back. Ids are the cluster's.
 *
 * @param timeMs the client's wall clock
 * @param error why the request failed; absent in the response of a successful request
 * @param event the verdict that the client read, with the cluster's time
 * @param state the response to {@link Operation#READ_CHANGE}
 * @param queue the response to {@link Operation#READ_QUEUE}
 */
public record ClientHistoryEntry(
        Type type,
        long timeMs,
        @Nullable Operation operation,
        @Nullable String change,
        @Nullable ApiError error,
        @Nullable LogEntry event,
        @Nullable ChangeState state,
        @Nullable QueueSummary queue) {
    public static final String FORMAT = "client-history/1";

    public ClientHistoryEntry {
        if (requirePresent("type", type) == Type.VERDICT) {
            requirePresent("event", event);
        } else if (requirePresent("operation", operation) != Operation.READ_QUEUE) {
            requirePresent("change", change);
        }
    }

    /**
     * The first line of the file.
     *
     * @param eventCursor the cluster's event cursor before the first request
     */
    public record Header(
            String format, String workload, String idPrefix, double speedup, int budget, long eventCursor) {}

    /** A request spans all of its retries, and the next response for its change answers it. One without a response has an unknown outcome. */
    public enum Type {
        REQUEST,
        RESPONSE,
        VERDICT
    }

    /** What a request asks for. */
    public enum Operation {
        SUBMIT,
        CANCEL,
        READ_CHANGE,
        READ_QUEUE
    }
}

package io.mergeq.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receivers of notifications, without their URLs and secrets.
 *
 * @param coordinator the coordinator whose {@code notifications.yaml} this shows
 * @param fileError why that file is not in force
 * @param cursor identifies the latest notification, for a request that discards no later one. Release 0.6 omits it
 */
public record ReceiverList(
        String coordinator,
        List<Receiver> receivers,
        @Nullable String fileError,
        @Nullable String cursor) {
    /**
     * One receiver.
     *
     * @param queues empty for all queues
     */
    public record Receiver(
            String name, ReceiverState state, List<String> events, List<String> queues, boolean signed) {}

    /** Whether the file and the replicated state agree about a receiver. */
    public enum ReceiverState {
        /** Every new event reaches it. */
        ACTIVE,
        /** The leader's file lacks it so far, or a coordinator of an earlier release is not upgraded yet. */
        INACTIVE,
        /** The cluster keeps its notifications, but the file lacks it. */
        MISSING
    }
}

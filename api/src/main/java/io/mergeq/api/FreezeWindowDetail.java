package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * A pause of landing that recurs every week. See {@link ControlEndpoint.FreezeWindowRequest} for {@code from}, {@code to} and {@code zone}.
 *
 * @param inheritedFrom the queue with a pattern that the window belongs to; absent for the queue's own window
 * @param inEffect whether it stops changes now
 * @param startMs the start of the current or next occurrence that is not lifted for all changes
 * @param endMs the end of that occurrence
 * @param liftedUntilMs present while an administrator has lifted the window, for all changes or for urgent ones
 */
public record FreezeWindowDetail(
        String name,
        String from,
        String to,
        String zone,
        String reason,
        boolean allowUrgent,
        @Nullable String inheritedFrom,
        boolean inEffect,
        long startMs,
        long endMs,
        @Nullable Long liftedUntilMs) {}

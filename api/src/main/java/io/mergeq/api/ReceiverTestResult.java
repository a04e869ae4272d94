package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * The result of a test notification, which is sent once.
 *
 * @param coordinator the coordinator that sent it
 * @param error absent if the receiver answered with a status from 200 to 299
 */
public record ReceiverTestResult(
        String receiver, String coordinator, @Nullable String error) {}

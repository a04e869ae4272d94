package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/**
 * The body of every error response.
 *
 * @param field the JSON path or query parameter at fault
 * @param retryAfterMs the suggested delay before a retry; absent if a retry cannot succeed
 */
public record ApiError(
        ErrorCode code,
        String message,
        @Nullable String field,
        @Nullable Long retryAfterMs) {}

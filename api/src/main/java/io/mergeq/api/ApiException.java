package io.mergeq.api;

import org.jspecify.annotations.Nullable;

/** A failed request. The server turns it into a response, and the client turns the response back into it. */
public final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final long RETRY_AFTER_MS = 100;
    private static final long QUEUE_FULL_RETRY_AFTER_MS = 5_000;

    private final transient ApiError error;

    public ApiException(ApiError error) {
        super(error.message());
        this.error = error;
    }

    public ApiException(ErrorCode code, String message) {
        this(code, message, null);
    }

    public ApiException(ErrorCode code, String message, @Nullable String field) {
        this(new ApiError(code, message, field, getRetryAfterMs(code)));
    }

    /** Creates an error whose message is {@code field} followed by {@code problem}, such as "is required". */
    public static ApiException forField(String field, String problem) {
        return new ApiException(new ApiError(ErrorCode.INVALID_REQUEST, field + " " + problem, field, null));
    }

    /** Returns this error with {@code prefix}, such as "changes[2].", before its field. */
    public ApiException withFieldPrefix(String prefix) {
        return error.field() == null
                ? this
                : new ApiException(new ApiError(
                        error.code(), prefix + error.message(), prefix + error.field(), error.retryAfterMs()));
    }

    public ApiError getError() {
        return error;
    }

    public ErrorCode getCode() {
        return error.code();
    }

    private static @Nullable Long getRetryAfterMs(ErrorCode code) {
        if (code == ErrorCode.IN_PROGRESS) {
            return 0L;
        }
        if (!code.isRetryable()) {
            return null;
        }
        return code == ErrorCode.QUEUE_FULL ? QUEUE_FULL_RETRY_AFTER_MS : RETRY_AFTER_MS;
    }
}

package io.mergeq.coordinator.http;

import com.google.common.io.ByteStreams;
import io.javalin.http.ContentType;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.MethodNotAllowedResponse;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.ServiceUnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes JSON bodies, and maps every failure to an {@link ApiError}. */
final class Responses {
    private static final Logger LOG = LoggerFactory.getLogger(Responses.class);

    private static final long MAX_DISCARDED_BYTES = 64L << 20;

    private Responses() {}

    static void writeJson(Context context, Object body) {
        writeEncodedJson(context, encodeJson(body));
    }

    static byte[] encodeJson(Object body) {
        return (ApiJson.formatJson(body) + "\n").getBytes(StandardCharsets.UTF_8);
    }

    static void writeEncodedJson(Context context, byte[] json) {
        context.contentType(ContentType.JSON)
                .header("Cache-Control", "no-store")
                .header("X-Content-Type-Options", "nosniff")
                .result(json);
    }

    /** Like {@link #writeEncodedJson}, but returns only once the client has taken {@code json}, and keeps no copy. */
    static void sendEncodedJson(Context context, byte[] json) {
        writeEncodedJson(context, json);
        try {
            Objects.requireNonNull(context.resultInputStream()).transferTo(context.outputStream());
        } catch (IOException e) {
            LOG.debug("The client closed the connection during a response", e);
        }
        context.result(new byte[0]);
    }

    static void writeFailure(Exception failure, Context context) {
        ApiError error = convertFailure(failure, context).getError();
        Long retryAfterMs = error.retryAfterMs();
        if (retryAfterMs != null) {
            context.header("Retry-After", Long.toString((retryAfterMs + 999) / 1000));
        }
        if (error.code() == ErrorCode.UNAUTHENTICATED) {
            context.header("WWW-Authenticate", "Bearer");
        }
        if (failure instanceof MethodNotAllowedResponse response) {
            context.header("Allow", listAllowedMethods(response));
        }
        writeJson(context.status(error.code().getHttpStatus()), error);
    }

    /**
     * Sends {@code failure} at once, then reads the rest of the request. Closing the connection instead would fail the
     * write of a client that reads only after writing, which would then never see the response.
     */
    static void writeFailureAndDiscardBody(ApiException failure, Context context) {
        writeFailure(failure, context);
        try {
            byte[] body = Objects.requireNonNull(context.resultInputStream()).readAllBytes();
            InputStream request = context.req().getInputStream();
            context.res().setContentLength(body.length);
            context.res().getOutputStream().write(body);
            context.res().flushBuffer();
            ByteStreams.exhaust(ByteStreams.limit(request, MAX_DISCARDED_BYTES));
        } catch (IOException e) {
            LOG.debug("The client closed the connection before the end of its request", e);
        }
    }

    private static ApiException convertFailure(Throwable failure, Context context) {
        String route = context.method() + " " + context.path();
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return convertFailure(failure.getCause(), context);
        } else if (failure instanceof ApiException converted) {
            return converted;
        } else if (failure instanceof ServiceUnavailableException unavailable) {
            ErrorCode code = switch (unavailable.getReason()) {
                case UNAVAILABLE -> ErrorCode.UNAVAILABLE;
                case OVERLOADED -> ErrorCode.OVERLOADED;
            };
            return new ApiException(code, String.valueOf(unavailable.getMessage()));
        } else if (failure instanceof MethodNotAllowedResponse response) {
            return new ApiException(
                    ErrorCode.METHOD_NOT_ALLOWED,
                    "no route matches " + route + "; the path allows " + listAllowedMethods(response));
        } else if (failure instanceof HttpResponseException response) {
            return new ApiException(
                    ProtocolErrorHandler.getErrorCode(response.getStatus()), "no route matches " + route);
        }
        LOG.error("Request {} failed", route, failure);
        return new ApiException(ErrorCode.INTERNAL, "internal error; see the coordinator's log");
    }

    private static String listAllowedMethods(MethodNotAllowedResponse response) {
        return String.join(", ", response.getDetails().values());
    }
}

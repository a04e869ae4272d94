package io.mergeq.coordinator.http;

import io.javalin.http.ContentType;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiJson;
import io.mergeq.api.ErrorCode;
import java.io.IOException;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Gives the API's error body to requests that Jetty refuses before routing, such as those with a malformed URI. */
final class ProtocolErrorHandler extends ErrorHandler {
    static ErrorCode getErrorCode(int status) {
        return switch (status) {
            case HttpStatus.NOT_FOUND_404 -> ErrorCode.NOT_FOUND;
            case HttpStatus.METHOD_NOT_ALLOWED_405 -> ErrorCode.METHOD_NOT_ALLOWED;
            case HttpStatus.PAYLOAD_TOO_LARGE_413 -> ErrorCode.REQUEST_TOO_LARGE;
            case HttpStatus.SERVICE_UNAVAILABLE_503 -> ErrorCode.UNAVAILABLE;
            default -> HttpStatus.isClientError(status) ? ErrorCode.INVALID_REQUEST : ErrorCode.INTERNAL;
        };
    }

    @Override
    protected void generateResponse(
            Request request,
            Response response,
            int status,
            String message,
            @Nullable Throwable cause,
            Callback callback) {
        ApiException failure = new ApiException(getErrorCode(status), message);
        if (cause instanceof IOException && HttpStatus.isServerError(status)) {
            // Jetty fails the open requests in this way when it stops.
            failure = new ApiException(ErrorCode.UNAVAILABLE, "the connection is closing");
            response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
            response.getHeaders().put(HttpHeader.RETRY_AFTER, 1);
        }
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, ContentType.JSON);
        Content.Sink.write(response, true, ApiJson.formatJson(failure.getError()), callback);
    }
}

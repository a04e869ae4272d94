package io.mergeq.coordinator.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.Header;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.config.Credentials;
import io.mergeq.config.User;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Registers JSON routes behind authentication and the limits on concurrent requests. */
final class ApiRouter {
    private static final String BEARER_PREFIX = "Bearer ";

    private final RoutesConfig routes;
    private final Credentials credentials;
    private final RequestBodyReader bodyReader;
    private final Executor longPollExecutor;
    private final Semaphore requestPermits = new Semaphore(ApiLimits.MAX_REQUESTS_IN_FLIGHT);
    private final Semaphore longPollPermits = new Semaphore(ApiLimits.MAX_LONG_POLLS);

    /** Serves one route. It may block. */
    interface Handler {
        /** Returns the response body, or a {@link LongPoll}. */
        Object handleCall(ApiCall call);
    }

    ApiRouter(RoutesConfig routes, Credentials credentials, RequestBodyReader bodyReader, Executor longPollExecutor) {
        this.routes = routes;
        this.credentials = credentials;
        this.bodyReader = bodyReader;
        this.longPollExecutor = longPollExecutor;
    }

    void addGet(String path, Handler handler) {
        routes.get(path, context -> serveRequest(context, handler));
    }

    /** Adds a route with large responses, of which at most {@code maxCount} are in the heap, however slow the clients. */
    void addLargeGet(String path, int maxCount, Handler handler) {
        Semaphore permits = new Semaphore(maxCount);
        routes.get(path, context -> {
            acquirePermit(permits, maxCount + " requests for " + path);
            try {
                serveRequest(context, handler);
                Objects.requireNonNull(context.resultInputStream()).transferTo(context.outputStream());
            } finally {
                permits.release();
            }
        });
    }

    void addPost(String path, Handler handler) {
        routes.post(path, context -> serveRequest(context, handler));
    }

    private void serveRequest(Context context, Handler handler) {
        ApiCall call = new ApiCall(context, () -> authenticateUser(context), bodyReader);
        acquirePermit(requestPermits, ApiLimits.MAX_REQUESTS_IN_FLIGHT + " requests");
        try {
            Object result = handler.handleCall(call);
            if (result instanceof LongPoll poll) {
                context.future(() -> startLongPoll(context, poll));
            } else if (result instanceof StreamingResponse stream) {
                context.future(() -> stream.startStream(context.res()));
            } else {
                Responses.writeJson(context, result);
            }
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.REQUEST_TOO_LARGE && e.getCode() != ErrorCode.OVERLOADED) {
                throw e;
            }
            Responses.writeFailureAndDiscardBody(e, context);
        } finally {
            bodyReader.releaseBody(context);
            requestPermits.release();
        }
    }

    private CompletableFuture<Void> startLongPoll(Context context, LongPoll poll) {
        acquirePermit(longPollPermits, ApiLimits.MAX_LONG_POLLS + " long polls");
        return CompletableFuture.completedFuture(poll.trigger())
                .thenCompose(Supplier::get)
                .whenCompleteAsync((unused, failure) -> longPollPermits.release(), longPollExecutor)
                .thenRun(() -> Responses.writeJson(context, poll.response().get()));
    }

    private User authenticateUser(Context context) {
        String header = context.header(Header.AUTHORIZATION);
        if (header == null || !header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            throw new ApiException(ErrorCode.UNAUTHENTICATED, "the header 'Authorization: Bearer TOKEN' is required");
        }
        return credentials
                .findUser(header.substring(BEARER_PREFIX.length()).strip())
                .orElseThrow(() ->
                        new ApiException(ErrorCode.UNAUTHENTICATED, "the token belongs to no user of this cluster"));
    }

    private static void acquirePermit(Semaphore permits, String limit) {
        if (!permits.tryAcquire()) {
            throw new ApiException(ErrorCode.OVERLOADED, "the coordinator is at its limit of " + limit + " in flight");
        }
    }
}

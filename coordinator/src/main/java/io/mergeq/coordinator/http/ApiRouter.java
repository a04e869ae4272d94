package io.mergeq.coordinator.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.auth.Authenticator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Registers JSON routes behind authentication and the limits on concurrent requests. */
final class ApiRouter {
    private static final int MAX_ANONYMOUS_REQUESTS = 32;
    private static final int MAX_ANONYMOUS_BODY_BYTES = 1_024;

    private final RoutesConfig routes;
    private final Authenticator authenticator;
    private final RequestBodyReader bodyReader;
    private final Executor longPollExecutor;
    private final Semaphore requestPermits = new Semaphore(ApiLimits.MAX_REQUESTS_IN_FLIGHT);
    private final Semaphore anonymousPermits = new Semaphore(MAX_ANONYMOUS_REQUESTS);
    private final Semaphore longPollPermits = new Semaphore(ApiLimits.MAX_LONG_POLLS);

    /** Serves one route. It may block. */
    interface Handler {
        /** Returns the response body, or a {@link LongPoll}. */
        Object handleCall(ApiCall call);
    }

    ApiRouter(
            RoutesConfig routes, Authenticator authenticator, RequestBodyReader bodyReader, Executor longPollExecutor) {
        this.routes = routes;
        this.authenticator = authenticator;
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

    /** Adds a route that needs no token. It shares no limit with the others, and takes only small bodies. */
    void addAnonymous(HandlerType method, String path, Handler handler) {
        routes.addHttpHandler(method, path, context -> {
            acquirePermit(anonymousPermits, MAX_ANONYMOUS_REQUESTS + " anonymous requests");
            try {
                RequestBodyReader smallBodyReader = new RequestBodyReader(MAX_ANONYMOUS_BODY_BYTES, 0);
                Responses.writeJson(context, handler.handleCall(new ApiCall(context, authenticator, smallBodyReader)));
            } finally {
                anonymousPermits.release();
            }
        });
    }

    private void serveRequest(Context context, Handler handler) {
        ApiCall call = new ApiCall(context, authenticator, bodyReader);
        call.authenticateUser();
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

    private static void acquirePermit(Semaphore permits, String limit) {
        if (!permits.tryAcquire()) {
            throw new ApiException(ErrorCode.OVERLOADED, "the coordinator is at its limit of " + limit + " in flight");
        }
    }
}

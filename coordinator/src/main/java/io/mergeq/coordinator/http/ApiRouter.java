package io.mergeq.coordinator.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.mergeq.api.ApiException;
import io.mergeq.api.ApiLimits;
import io.mergeq.api.ErrorCode;
import io.mergeq.coordinator.auth.Authenticator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Registers JSON routes behind authentication and the limits on concurrent requests. */
final class ApiRouter {
    private static final int MAX_ANONYMOUS_REQUESTS = 32;
    private static final int MAX_ANONYMOUS_BODY_BYTES = 1_024;

    private final RoutesConfig routes;
    private final Authenticator authenticator;
    private final RequestBodyReader bodyReader;
    private final ReadExecutor reads;
    private final RequestLimit writes = new RequestLimit(ApiLimits.MAX_REQUESTS_IN_FLIGHT, "writes");
    private final RequestLimit blockingReads = new RequestLimit(ApiLimits.MAX_REQUESTS_IN_FLIGHT, "requests");
    private final RequestLimit anonymousRequests = new RequestLimit(MAX_ANONYMOUS_REQUESTS, "anonymous requests");
    private final WaitLimit waits = new WaitLimit();
    private final Semaphore discardPermits = new Semaphore(WaitLimit.MAX_COUNT_PER_SOURCE);
    private Runnable changeRouteCheck = () -> {};

    /** Serves one route. */
    interface Handler {
        /** Returns the response body, or a {@link DeferredResponse}. */
        Object handleCall(ApiCall call);
    }

    ApiRouter(RoutesConfig routes, Authenticator authenticator, RequestBodyReader bodyReader, ReadExecutor reads) {
        this.routes = routes;
        this.authenticator = authenticator;
        this.bodyReader = bodyReader;
        this.reads = reads;
    }

    /**
     * Adds a linearizable read of the queue. {@code handler} may wait for nothing but the read copy and the history, and may
     * also return a {@link LongPoll} or a future.
     */
    <T> void addRead(String path, Function<ApiCall, T> handler, String... parameterNames) {
        addAsyncGet(path, (call, context) -> reads.serveRead(context, () -> handler.apply(call)), parameterNames);
    }

    /** Adds a route whose {@code handler} may block, and may also return a {@link StreamingResponse}. */
    void addGet(String path, Handler handler, String... parameterNames) {
        routes.get(
                path,
                context -> serveRequest(context, authenticateCall(context), handler, blockingReads, parameterNames));
        routes.head(path, context -> {
            authenticateCall(context);
            context.header("Allow", "GET");
            throw new ApiException(ErrorCode.METHOD_NOT_ALLOWED, "the path " + path + " allows only GET");
        });
    }

    /** Adds a route whose {@code handler} returns at once, with a future that completes when it has written the response. */
    void addAsyncGet(
            String path, BiFunction<ApiCall, Context, CompletableFuture<Void>> handler, String... parameterNames) {
        // Javalin answers HEAD with status 200 unless a route handles it.
        for (HandlerType method : List.of(HandlerType.GET, HandlerType.HEAD)) {
            routes.addHttpHandler(method, path, context -> {
                ApiCall call = authenticateCall(context);
                call.checkParameters(parameterNames);
                context.future(() -> handler.apply(call, context));
            });
        }
    }

    /** Adds a route that takes only the query parameters {@code parameterNames}. */
    void addPost(String path, Handler handler, String... parameterNames) {
        routes.post(path, context -> serveRequest(context, authenticateCall(context), handler, writes, parameterNames));
    }

    /** Like {@link #addPost}, for the only routes that the role {@code reporter} may use. */
    void addUpload(String path, Handler handler, String... parameterNames) {
        routes.post(path, context -> {
            ApiCall call = new ApiCall(context, authenticator, bodyReader, waits);
            call.authenticateUser();
            serveRequest(context, call, handler, writes, parameterNames);
        });
    }

    /** Adds a route that needs no token. It shares no limit with the others, and takes only small bodies. */
    void addAnonymous(HandlerType method, String path, Handler handler) {
        routes.addHttpHandler(method, path, context -> {
            anonymousRequests.acquirePermit();
            try {
                RequestBodyReader smallBodyReader = new RequestBodyReader(MAX_ANONYMOUS_BODY_BYTES, 0);
                Responses.writeJson(
                        context, handler.handleCall(new ApiCall(context, authenticator, smallBodyReader, waits)));
            } finally {
                anonymousRequests.releasePermit();
            }
        });
    }

    /**
     * Runs {@code check} before each authenticated request that reads or modifies changes. The other routes let an operator find
     * and repair the cause of its exception.
     */
    void setChangeRouteCheck(Runnable check) {
        changeRouteCheck = check;
    }

    private ApiCall authenticateCall(Context context) {
        ApiCall call = new ApiCall(context, authenticator, bodyReader, waits);
        call.authenticateUser();
        if (call.isReporter()) {
            throw new ApiException(
                    ErrorCode.PERMISSION_DENIED,
                    "user " + call.getUserName() + " has the role reporter, which may only upload test reports");
        }
        if (call.concernsChanges()) {
            changeRouteCheck.run();
        }
        return call;
    }

    private void serveRequest(
            Context context, ApiCall call, Handler handler, RequestLimit limit, String... parameterNames) {
        limit.acquirePermit();
        ApiException refusal = null;
        try {
            call.checkParameters(parameterNames);
            Object result = handler.handleCall(call);
            if (result instanceof StreamingResponse stream) {
                context.future(() -> stream.startStream(context.res()));
            } else if (result instanceof DeferredResponse deferred) {
                context.future(() -> deferred.body().thenAccept(value -> Responses.writeJson(context, value)));
            } else {
                Responses.writeJson(context, result);
            }
        } catch (ApiException e) {
            if (e.getCode() != ErrorCode.REQUEST_TOO_LARGE && e.getCode() != ErrorCode.OVERLOADED) {
                throw e;
            }
            refusal = e;
        } finally {
            bodyReader.releaseBody(context);
            limit.releasePermit();
        }
        if (refusal != null) {
            writeRefusal(refusal, context);
        }
    }

    /** The rest of the body may stall, so its discard holds no permit of other requests. */
    private void writeRefusal(ApiException refusal, Context context) {
        if (!discardPermits.tryAcquire()) {
            throw refusal;
        }
        try {
            Responses.writeFailureAndDiscardBody(refusal, context);
        } finally {
            discardPermits.release();
        }
    }
}

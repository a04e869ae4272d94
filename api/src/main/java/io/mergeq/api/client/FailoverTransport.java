package io.mergeq.api.client;

import io.mergeq.api.ApiError;
import io.mergeq.api.ApiException;
import io.mergeq.api.ErrorCode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Retries a request on the coordinators in rotation, starting with the one that last answered. It is thread-safe.
 *
 * <p>The attempt timeout starts short, so that a paused coordinator costs little. It doubles whenever as many attempts
 * have timed out as there are coordinators, so that a request to a slow cluster still completes.
 */
final class FailoverTransport {
    private static final Duration INITIAL_ATTEMPT_TIMEOUT = Duration.ofMillis(800);
    private static final Duration MAX_ATTEMPT_TIMEOUT = INITIAL_ATTEMPT_TIMEOUT.multipliedBy(16);
    private static final long MIN_BACKOFF_MS = 50;

    private final List<URI> coordinators;
    private final HttpTransport transport;
    private final Duration retryTimeout;
    private volatile int preferredIndex;

    FailoverTransport(List<URI> coordinators, int preferredIndex, HttpTransport transport, Duration retryTimeout) {
        this.coordinators = List.copyOf(coordinators);
        this.preferredIndex = preferredIndex;
        this.transport = transport;
        this.retryTimeout = retryTimeout;
    }

    /** Returns the first successful response. Throws the first error that is not retryable, or else the last error. */
    <T> T sendRequest(ApiRequest request, Class<T> responseType) {
        long startNanos = System.nanoTime();
        Duration attemptTimeout = INITIAL_ATTEMPT_TIMEOUT;
        int timeoutCount = 0;
        boolean hasUnknownOutcome = false;
        Map<URI, ApiError> errors = new LinkedHashMap<>();
        // A coordinator that timed out is skipped for one attempt timeout, while the others elect a leader.
        long[] skipUntilNanos = new long[coordinators.size()];
        int firstIndex = preferredIndex;
        while (true) {
            long backoffMs = MIN_BACKOFF_MS;
            for (int offset = 0; offset < coordinators.size(); offset++) {
                int index = (firstIndex + offset) % coordinators.size();
                if (System.nanoTime() - startNanos < skipUntilNanos[index]) {
                    continue;
                }
                URI coordinator = coordinators.get(index);
                try {
                    Optional<T> response = sendAttempt(coordinator, request, attemptTimeout, responseType);
                    while (response.isEmpty()) {
                        // Work in progress postpones the retry timeout only until the first error.
                        if (errors.isEmpty()) {
                            startNanos = System.nanoTime();
                        }
                        response = sendAttempt(coordinator, request, attemptTimeout, responseType);
                    }
                    preferredIndex = index;
                    return response.get();
                } catch (ApiException e) {
                    if (!e.getCode().isRetryable() && e.getCode() != ErrorCode.INTERNAL) {
                        preferredIndex = index;
                        throw e;
                    }
                    errors.put(coordinator, e.getError());
                    hasUnknownOutcome |= !isRefusalForLoad(e.getCode());
                    backoffMs = Math.max(
                            backoffMs, Objects.requireNonNullElse(e.getError().retryAfterMs(), 0L));
                } catch (IOException e) {
                    errors.put(coordinator, convertFailure(e));
                    hasUnknownOutcome |= !(e instanceof ConnectException);
                    if (e instanceof SocketTimeoutException) {
                        skipUntilNanos[index] = System.nanoTime() - startNanos + INITIAL_ATTEMPT_TIMEOUT.toNanos();
                        if (++timeoutCount % coordinators.size() == 0
                                && attemptTimeout.compareTo(MAX_ATTEMPT_TIMEOUT) < 0) {
                            attemptTimeout = attemptTimeout.multipliedBy(2);
                        }
                    }
                }
            }
            if (isInternalErrorEverywhere(errors.values())) {
                throw new ApiException(errors.values().iterator().next());
            }
            if (Duration.ofNanos(System.nanoTime() - startNanos)
                            .plusMillis(backoffMs)
                            .compareTo(retryTimeout)
                    >= 0) {
                throw combineErrors(errors, hasUnknownOutcome && request.body() != null);
            }
            sleepWithJitter(backoffMs);
        }
    }

    /** Returns empty if {@code coordinator} is still working on {@code request}. */
    private <T> Optional<T> sendAttempt(URI coordinator, ApiRequest request, Duration timeout, Class<T> responseType)
            throws IOException {
        try {
            return Optional.of(transport
                    .sendRequest(coordinator, request, timeout.plus(request.serverWait()))
                    .parseBody(responseType));
        } catch (ApiException e) {
            if (e.getCode() == ErrorCode.IN_PROGRESS) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** An internal error may be local to one coordinator, such as a failed disk, unless all of them report one. */
    private static boolean isInternalErrorEverywhere(Collection<ApiError> errors) {
        return errors.stream().allMatch(error -> error.code() == ErrorCode.INTERNAL);
    }

    private static ApiError convertFailure(IOException failure) {
        return new ApiError(
                ErrorCode.UNAVAILABLE,
                Objects.requireNonNullElseGet(failure.getMessage(), failure::toString),
                null,
                null);
    }

    private static boolean isRefusalForLoad(ErrorCode code) {
        return code == ErrorCode.QUEUE_FULL || code == ErrorCode.OVERLOADED;
    }

    /** A refusal because of load says more than the unavailability of other coordinators, but it also denies any effect. */
    private static ApiException combineErrors(Map<URI, ApiError> errors, boolean mayTakeEffect) {
        StringJoiner message = new StringJoiner("; ", "no coordinator served the request (", ")");
        for (Map.Entry<URI, ApiError> entry : errors.entrySet()) {
            if (!mayTakeEffect && isRefusalForLoad(entry.getValue().code())) {
                return new ApiException(entry.getValue());
            }
            message.add(entry.getKey() + ": " + entry.getValue().message());
        }
        return new ApiException(ErrorCode.UNAVAILABLE, message.toString());
    }

    private static void sleepWithJitter(long delayMs) {
        try {
            Thread.sleep(delayMs + ThreadLocalRandom.current().nextLong(delayMs / 4));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, "the request was interrupted");
        }
    }

    /** Sends {@code request} with a query parameter, or without it if a coordinator of an earlier release does not know {@code name}. */
    <T> T sendWithNewParameter(ApiRequest request, String name, @Nullable Object value, Class<T> responseType) {
        try {
            return sendRequest(request.withParameter(name, value), responseType);
        } catch (ApiException e) {
            if (!String.valueOf(e.getMessage()).startsWith(name + " is not a known query parameter")) {
                throw e;
            }
            return sendRequest(request, responseType);
        }
    }
}

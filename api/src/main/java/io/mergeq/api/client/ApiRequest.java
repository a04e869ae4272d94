package io.mergeq.api.client;

import io.mergeq.api.ApiJson;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request. It must be idempotent, because the client may send it several times.
 *
 * @param target the encoded path and query
 * @param body the value to send as JSON
 * @param serverWait how long the server may delay its response by design
 */
record ApiRequest(String method, String target, @Nullable Object body, Duration serverWait) {
    static ApiRequest createGet(String path) {
        return new ApiRequest("GET", path, null, Duration.ZERO);
    }

    static ApiRequest createPost(String path, Object body) {
        return new ApiRequest("POST", path, body, Duration.ZERO);
    }

    /** Percent-encodes one path segment or query value. */
    static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Adds a query parameter, unless {@code value} is null. */
    ApiRequest withParameter(String name, @Nullable Object value) {
        if (value == null) {
            return this;
        }
        String text = value instanceof Enum<?> constant ? ApiJson.formatEnum(constant) : value.toString();
        String separator = target.contains("?") ? "&" : "?";
        return new ApiRequest(method, target + separator + name + "=" + encodeComponent(text), body, serverWait);
    }

    /** Gives the server {@code duration} more to compute its response. A repetition would only start that work again. */
    ApiRequest withComputationTime(Duration duration) {
        return new ApiRequest(method, target, body, duration);
    }

    /** Makes this request a long poll, unless {@code wait} is zero. */
    ApiRequest withServerWait(Duration wait) {
        return wait.isZero()
                ? this
                : new ApiRequest(method, target, body, wait).withParameter("wait_ms", wait.toMillis());
    }
}

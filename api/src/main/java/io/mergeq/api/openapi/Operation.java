package io.mergeq.api.openapi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One route. Path parameters follow from {@code path}, and paths under {@code /v1} need a token. A {@code requestType} of {@code String} is XML. */
record Operation(
        String method,
        String path,
        String id,
        String summary,
        @Nullable Class<?> requestType,
        Class<?> responseType,
        String mediaType,
        List<Parameter> parameters) {
    static final String JSON = "application/json";

    /** An optional parameter whose {@code location} is {@code query} or {@code header}. */
    record Parameter(String location, String name, Class<?> type, String description) {
        static Parameter createQuery(String name, Class<?> type, String description) {
            return new Parameter("query", name, type, description);
        }
    }

    static Operation createGet(String path, String id, String summary, Class<?> responseType, Parameter... parameters) {
        return new Operation("get", path, id, summary, null, responseType, JSON, List.of(parameters));
    }

    static Operation createPost(
            String path,
            String id,
            String summary,
            @Nullable Class<?> requestType,
            Class<?> responseType,
            Parameter... parameters) {
        return new Operation("post", path, id, summary, requestType, responseType, JSON, List.of(parameters));
    }

    /** Sets the media type of a successful response that is not JSON. */
    Operation withMediaType(String newMediaType) {
        return new Operation(method, path, id, summary, requestType, responseType, newMediaType, parameters);
    }
}

package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.Map;

/** Makes comments idempotent, with an invisible marker in their text. */
public final class Comments {
    private Comments() {}

    public static boolean containsKey(Iterable<JsonNode> comments, String key) {
        return Streams.stream(comments)
                .anyMatch(comment -> comment.path("body").asText().startsWith(formatMarker(key)));
    }

    /** Returns the body of the request that creates a comment. */
    public static Map<String, String> createRequestBody(String key, String markdown) {
        return Map.of("body", formatMarker(key) + "\n" + markdown);
    }

    private static String formatMarker(String key) {
        return "<!-- mergeq " + key + " -->";
    }
}

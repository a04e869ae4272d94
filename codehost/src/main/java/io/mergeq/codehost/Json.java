package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;

/** Reads the JSON documents of code hosts. */
public final class Json {
    public static final ObjectMapper MAPPER = new ObjectMapper();

    private Json() {}

    /** Returns the elements of {@code array}; none if it is null or missing. */
    public static Stream<JsonNode> streamElements(JsonNode array) {
        return Streams.stream(array.elements());
    }

    public static List<String> listTexts(JsonNode array) {
        return streamElements(array).map(JsonNode::asText).toList();
    }

    /** Returns whether the field {@code name} of one of {@code objects} equals {@code expectedName}. */
    public static boolean containsName(Iterable<JsonNode> objects, String expectedName) {
        return Streams.stream(objects)
                .anyMatch(element -> element.path("name").asText().equals(expectedName));
    }

    /** Returns the value at {@code pointer}, or throws a {@link CodeHostException} if it is absent. */
    public static JsonNode requireValue(JsonNode node, String pointer) {
        JsonNode value = node.at(pointer);
        if (value.isMissingNode() || value.isNull()) {
            throw new CodeHostException("the response of the code host has no value at " + pointer);
        }
        return value;
    }
}

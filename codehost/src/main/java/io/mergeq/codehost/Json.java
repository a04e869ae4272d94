package io.mergeq.codehost;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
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

    /** Returns the fields of {@code settings} that are neither false, zero nor empty, and that {@code knownNames} does not match. */
    public static List<String> listUnknownSettings(JsonNode settings, Pattern knownNames) {
        return settings.propertyStream()
                .filter(field -> !knownNames.matcher(field.getKey()).matches())
                .filter(field -> !Set.of("null", "false", "0", "\"\"", "[]", "{}")
                        .contains(field.getValue().toString()))
                .map(Map.Entry::getKey)
                .toList();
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

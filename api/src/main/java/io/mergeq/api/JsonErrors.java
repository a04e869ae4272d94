package io.mergeq.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes Jackson's mapping errors in terms of the JSON document, without Java class names. */
public final class JsonErrors {
    private JsonErrors() {}

    /** Returns the path of the value at fault, such as {@code defects[0].target}; empty for the root. */
    public static String formatPath(JsonMappingException exception) {
        return exception.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
    }

    /** Returns the JSON type that maps to {@code type}, as a phrase that can follow "must be". */
    public static String describeType(@Nullable Class<?> type) {
        return switch (type == null ? "" : type.getSimpleName()) {
            case "String" -> "a string";
            case "Double", "double" -> "a number";
            case "Integer", "int", "Long", "long" -> "an integer";
            case "Boolean", "boolean" -> "true or false";
            case "List", "ArrayList" -> "an array";
            default -> "an object";
        };
    }

    /** Returns the message of a syntax error, without Jackson's note on how to include the source text. */
    public static String describeSyntaxError(JsonProcessingException exception) {
        return String.valueOf(exception.getOriginalMessage()).replaceAll("\\[Source: REDACTED [^;]*; ", "[");
    }
}

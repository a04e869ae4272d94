package io.mergeq.coordinator;

import com.fasterxml.jackson.databind.JsonNode;

/** Compares responses with those of a release, to which a later release may add fields. */
final class ReleasedJson {
    private ReleasedJson() {}

    /** Removes from {@code actual} every field that {@code released} lacks, and returns it. */
    static JsonNode removeAddedFields(JsonNode actual, JsonNode released) {
        if (actual.isObject()) {
            actual.properties().removeIf(field -> !released.has(field.getKey()));
            actual.forEachEntry((name, value) -> removeAddedFields(value, released.get(name)));
        } else {
            for (int index = 0; index < actual.size(); index++) {
                removeAddedFields(actual.get(index), released.path(index));
            }
        }
        return actual;
    }
}

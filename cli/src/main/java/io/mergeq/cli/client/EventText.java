package io.mergeq.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.cli.TerminalText;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;

/** An event in the form that text output shows: its time, its type, and its other fields as {@code name=JSON}. */
record EventText(Instant time, String type, String details) {
    static EventText fromJson(ObjectNode event) {
        StringJoiner details = new StringJoiner(" ");
        event.deepCopy()
                .remove(List.of("time_s", "type"))
                .properties()
                .forEach(field -> details.add(field.getKey() + "=" + field.getValue()));
        return new EventText(
                Instant.ofEpochSecond(event.get("time_s").longValue()),
                event.get("type").asText(),
                TerminalText.sanitizeText(details.toString()));
    }
}

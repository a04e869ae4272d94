package io.mergeq.api.events;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.QueueNames;
import io.mergeq.api.simulation.FieldChecks;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One line of the event log. Its JSON form is flat: {@code time_s}, {@code type}, the fields of the event, and {@code queue}.
 *
 * @param timeS seconds of workload time, or of the queue's clock in a cluster's own log
 * @param queue the event's queue. The JSON form omits the default queue, which the cluster's own events also have
 */
public record LogEntry(double timeS, String queue, LogEvent event) {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .registerSubtypes(LogEvent.class.getPermittedSubclasses())
            .build();

    /** The fields that hold a change id or a list of them, in any type of event. */
    private static final List<String> CHANGE_ID_FIELDS = List.of(
            "change",
            "head",
            "parent",
            "before",
            "conflicts_with",
            "conflict_candidates",
            "hinted_changes",
            "members",
            "assumes_landed",
            "assumes_not_landed",
            "changes",
            "landed_changes");

    /** Creates an entry of the default queue. */
    public LogEntry(double timeS, LogEvent event) {
        this(timeS, QueueNames.DEFAULT, event);
    }

    static LogEvent mapChangeIds(LogEvent event, UnaryOperator<String> mapper) {
        ObjectNode json = MAPPER.valueToTree(event);
        for (String field : CHANGE_ID_FIELDS) {
            JsonNode value = json.path(field);
            if (value.isTextual()) {
                json.put(field, mapper.apply(value.textValue()));
            } else if (value.isArray()) {
                ArrayNode ids = json.putArray(field);
                value.forEach(id -> ids.add(mapper.apply(id.textValue())));
            }
        }
        return MAPPER.convertValue(json, LogEvent.class);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static LogEntry fromJson(ObjectNode json) throws JsonProcessingException {
        if (!json.path("time_s").isNumber()) {
            throw new IllegalArgumentException("time_s must be a number");
        }
        FieldChecks.requireText("type", json.path("type").textValue());
        return new LogEntry(
                json.path("time_s").doubleValue(),
                json.path("queue").asText(QueueNames.DEFAULT),
                MAPPER.treeToValue(json, LogEvent.class));
    }

    @JsonValue
    public ObjectNode toJson() {
        ObjectNode json = MAPPER.createObjectNode();
        json.set("time_s", DecimalNode.valueOf(BigDecimal.valueOf(Math.round(timeS * 1000), 3)));
        json.setAll(MAPPER.<ObjectNode>valueToTree(event));
        return queue.equals(QueueNames.DEFAULT) ? json : json.put("queue", queue);
    }
}

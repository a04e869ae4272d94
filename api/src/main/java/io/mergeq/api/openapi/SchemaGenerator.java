package io.mergeq.api.openapi;

import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.api.ApiJson;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives JSON Schemas from records, following the conventions of {@link ApiJson}. */
final class SchemaGenerator {
    /** The required components of the records whose JSON creators supply their own defaults. */
    private static final Map<Class<?>, Set<String>> REQUIRED_COMPONENTS =
            Map.of(SimulationSpec.class, Set.of("durationS"), SimulationEnvironment.class, Set.of());

    private final ObjectNode definitions;
    private final boolean describesRequests;

    /** Adds named schemas to {@code definitions}. In a request, a primitive component is optional. */
    SchemaGenerator(ObjectNode definitions, boolean describesRequests) {
        this.definitions = definitions;
        this.describesRequests = describesRequests;
    }

    /** Returns the schema of {@code type}, which for a record or an enum is a reference to its definition. */
    ObjectNode createSchema(Type type) {
        ObjectNode schema = definitions.objectNode();
        if (type instanceof ParameterizedType container) {
            Type[] arguments = container.getActualTypeArguments();
            return container.getRawType().equals(Map.class)
                    ? schema.put("type", "object").set("additionalProperties", createSchema(arguments[1]))
                    : schema.put("type", "array").set("items", createSchema(arguments[0]));
        }
        Class<?> valueClass = (Class<?>) type;
        return switch (valueClass.getSimpleName()) {
            case "String" -> schema.put("type", "string");
            case "boolean", "Boolean" -> schema.put("type", "boolean");
            case "int", "Integer" -> schema.put("type", "integer").put("format", "int32");
            case "long", "Long" -> schema.put("type", "integer").put("format", "int64");
            case "double", "Double" -> schema.put("type", "number").put("format", "double");
            case "Object" -> schema.put("type", "object");
            default -> schema.put("$ref", "#/components/schemas/" + defineType(valueClass));
        };
    }

    private String defineType(Class<?> type) {
        String name =
                type.getName().substring(type.getPackageName().length() + 1).replace("$", "");
        if (definitions.has(name)) {
            return name;
        }
        ObjectNode definition = definitions.putObject(name);
        if (type.isEnum()) {
            ArrayNode values = definition.put("type", "string").putArray("enum");
            for (Object constant : type.getEnumConstants()) {
                values.add(ApiJson.formatEnum((Enum<?>) constant));
            }
        } else if (type == LogEntry.class) {
            for (Class<?> eventType : LogEvent.class.getPermittedSubclasses()) {
                if (eventType != LogEvent.Unknown.class) {
                    definition.withArrayProperty("oneOf").add(createSchema(eventType));
                }
            }
        } else if (type.isRecord()) {
            defineRecord(type, definition.put("type", "object"));
        } else {
            throw new IllegalArgumentException("type must be a record or an enum, got " + type.getName());
        }
        return name;
    }

    private void defineRecord(Class<?> type, ObjectNode definition) {
        if (LogEvent.class.isAssignableFrom(type)) {
            addProperty(definition, "time_s", createSchema(double.class), true);
            addProperty(
                    definition,
                    "type",
                    createSchema(String.class)
                            .put("const", type.getAnnotation(JsonTypeName.class).value()),
                    true);
        }
        for (RecordComponent component : type.getRecordComponents()) {
            String name = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(component.getName());
            addProperty(definition, name, createSchema(component.getGenericType()), isRequired(component));
        }
    }

    private boolean isRequired(RecordComponent component) {
        Set<String> requiredNames = REQUIRED_COMPONENTS.get(component.getDeclaringRecord());
        if (requiredNames != null) {
            return requiredNames.contains(component.getName());
        }
        return component.getType().isPrimitive()
                ? !describesRequests
                : !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    private static void addProperty(ObjectNode definition, String name, ObjectNode schema, boolean required) {
        definition.withObjectProperty("properties").set(name, schema);
        if (required) {
            definition.withArrayProperty("required").add(name);
        }
    }
}

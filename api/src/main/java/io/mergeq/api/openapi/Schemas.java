package io.mergeq.api.openapi;

import com.fasterxml.classmate.ResolvedType;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.victools.jsonschema.generator.CustomDefinition;
import com.github.victools.jsonschema.generator.FieldScope;
import com.github.victools.jsonschema.generator.Option;
import com.github.victools.jsonschema.generator.OptionPreset;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import com.github.victools.jsonschema.generator.SchemaGenerationContext;
import com.github.victools.jsonschema.generator.SchemaGenerator;
import com.github.victools.jsonschema.generator.SchemaGeneratorConfigBuilder;
import com.github.victools.jsonschema.generator.SchemaVersion;
import com.github.victools.jsonschema.generator.impl.module.EnumModule;
import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueNames;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.api.simulation.SimulationEnvironment;
import io.mergeq.api.simulation.SimulationSpec;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Configures the JSON Schema generator for the conventions of {@link ApiJson}. */
final class Schemas {
    /** The required components of the records whose JSON creators supply their own defaults. */
    private static final Map<Class<?>, Set<String>> REQUIRED_COMPONENTS =
            Map.of(SimulationSpec.class, Set.of("durationS"), SimulationEnvironment.class, Set.of());

    private Schemas() {}

    /** In a request, a primitive component is optional. */
    static SchemaBuilder createBuilder(boolean describesRequests) {
        var config = new SchemaGeneratorConfigBuilder(SchemaVersion.DRAFT_2020_12, OptionPreset.PLAIN_JSON)
                .with(
                        Option.DEFINITIONS_FOR_ALL_OBJECTS,
                        Option.EXTRA_OPEN_API_FORMAT_VALUES,
                        Option.MAP_VALUES_AS_ADDITIONAL_PROPERTIES)
                .with(new EnumModule(ApiJson::formatEnum));
        config.forFields()
                .withPropertyNameOverrideResolver(field -> SnakeCaseStrategy.INSTANCE.translate(field.getName()))
                .withRequiredCheck(field -> isRequired(field, describesRequests));
        config.forTypesInGeneral()
                .withDefinitionNamingStrategy((key, context) ->
                        key.getType().getErasedType().getName().replaceAll(".*\\.|\\$", ""))
                .withCustomDefinitionProvider(Schemas::defineLogEntry)
                .withTypeAttributeOverride((schema, scope, context) -> addEventFields(schema, scope.getType()));
        return new SchemaGenerator(config.build()).buildMultipleSchemaDefinitions();
    }

    private static boolean isRequired(FieldScope field, boolean describesRequests) {
        Set<String> requiredNames =
                REQUIRED_COMPONENTS.get(field.getDeclaringType().getErasedType());
        if (requiredNames != null) {
            return requiredNames.contains(field.getDeclaredName());
        }
        return field.getType().isPrimitive()
                ? !describesRequests
                : !field.getRawMember().getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    private static @Nullable CustomDefinition defineLogEntry(ResolvedType type, SchemaGenerationContext context) {
        if (type.getErasedType() != LogEntry.class) {
            return null;
        }
        ObjectNode schema = ApiJson.MAPPER.createObjectNode();
        for (Class<?> eventType : LogEvent.class.getPermittedSubclasses()) {
            if (eventType != LogEvent.Unknown.class) {
                schema.withArrayProperty("oneOf")
                        .add(context.createDefinitionReference(
                                context.getTypeContext().resolve(eventType)));
            }
        }
        return new CustomDefinition(schema);
    }

    /** The JSON form of an event also has the time, the queue and the type of its entry. */
    private static void addEventFields(ObjectNode schema, ResolvedType type) {
        if (type.isInstanceOf(LogEvent.class)) {
            ObjectNode properties = schema.withObjectProperty("properties");
            properties.putObject("queue").put("type", "string").put("default", QueueNames.DEFAULT);
            properties.putObject("time_s").put("type", "number").put("format", "double");
            properties
                    .putObject("type")
                    .put("type", "string")
                    .put(
                            "const",
                            type.getErasedType()
                                    .getAnnotation(JsonTypeName.class)
                                    .value());
            schema.withArrayProperty("required").add("time_s").add("type");
        }
    }
}

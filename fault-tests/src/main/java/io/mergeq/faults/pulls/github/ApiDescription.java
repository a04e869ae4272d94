package io.mergeq.faults.pulls.github;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import io.mergeq.codehost.Json;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** GitHub's OpenAPI description, from the npm package {@code @octokit/openapi}. */
final class ApiDescription {
    private static final String COMPLETE_DOCUMENT = "urn:github:complete";

    /** The server's own messages hold only the fields that mergeq reads, so this copy requires none. */
    private static final String PARTIAL_DOCUMENT = "urn:github:partial";

    private static final String JSON_SCHEMA = "/content/application~1json/schema";

    private final JsonNode document;
    private final SchemaRegistry registry;

    /**
     * The operation that a request calls.
     *
     * @param pointer its location in the description
     */
    record Operation(String id, String pointer, Map<String, String> pathParameters) {}

    ApiDescription(Path file) throws IOException {
        document = Json.MAPPER.readTree(file.toFile());
        JsonNode partial = document.deepCopy();
        removeRequiredFields(partial);
        registry = SchemaRegistry.withDialect(
                Dialects.getOpenApi30(),
                builder -> builder.schemas(
                        Map.of(COMPLETE_DOCUMENT, document.toString(), PARTIAL_DOCUMENT, partial.toString())));
    }

    /** Finds the operation for the percent-encoded {@code path}. A literal segment takes precedence over a parameter. */
    Optional<Operation> findOperation(String method, String path) {
        String methodKey = Ascii.toLowerCase(method);
        return document.path("paths")
                .propertyStream()
                .filter(entry -> entry.getValue().has(methodKey))
                .flatMap(entry -> matchTemplate(entry.getKey(), path).stream()
                        .map(parameters -> new Operation(
                                entry.getValue()
                                        .path(methodKey)
                                        .path("operationId")
                                        .asText(),
                                "/paths/" + entry.getKey().replace("/", "~1") + "/" + methodKey,
                                parameters)))
                .min(Comparator.comparingInt(
                        operation -> operation.pathParameters().size()));
    }

    /** Returns the ways in which a request departs from the description. */
    List<String> validateRequest(Operation operation, Set<String> queryParameters, JsonNode body) {
        Set<String> knownParameters = Json.streamElements(document.at(operation.pointer() + "/parameters"))
                .map(parameter -> resolveReference(parameter).path("name").asText())
                .collect(Collectors.toSet());
        List<String> problems = new ArrayList<>();
        Sets.difference(queryParameters, knownParameters)
                .forEach(name -> problems.add("undocumented parameter " + name));
        if (!body.isMissingNode()
                || document.at(operation.pointer() + "/requestBody/required").asBoolean()) {
            problems.addAll(validateValue(COMPLETE_DOCUMENT, operation.pointer() + "/requestBody" + JSON_SCHEMA, body));
        }
        return problems;
    }

    int getSuccessStatus(Operation operation) {
        JsonNode responses = document.at(operation.pointer() + "/responses");
        return Stream.of(200, 201, 202)
                .filter(status -> responses.has(status.toString()))
                .findFirst()
                .orElse(204);
    }

    List<String> validateResponse(Operation operation, JsonNode body) {
        return validateValue(
                PARTIAL_DOCUMENT,
                operation.pointer() + "/responses/" + getSuccessStatus(operation) + JSON_SCHEMA,
                body);
    }

    /** Validates the payload of the webhook {@code name}, such as {@code pull-request-labeled}. */
    List<String> validateWebhook(String name, JsonNode body) {
        return validateValue(PARTIAL_DOCUMENT, "/components/schemas/webhook-" + name, body);
    }

    private List<String> validateValue(String documentId, String pointer, JsonNode value) {
        List<String> problems = new ArrayList<>();
        registry.getSchema(SchemaLocation.of(documentId + "#" + pointer))
                .validate(value)
                .forEach(error -> problems.add(error.toString()));
        collectUndocumentedFields(List.of(document.at(pointer)), value, problems);
        return problems;
    }

    /** JSON Schema permits any further field, which would hide a misspelled name. */
    private void collectUndocumentedFields(List<JsonNode> schemas, JsonNode value, List<String> problems) {
        List<JsonNode> alternatives =
                schemas.stream().flatMap(this::streamAlternatives).toList();
        if (value.isArray()) {
            value.forEach(element -> collectUndocumentedFields(
                    Lists.transform(alternatives, schema -> schema.path("items")), element, problems));
        }
        for (Map.Entry<String, JsonNode> field : value.properties()) {
            List<JsonNode> fieldSchemas = alternatives.stream()
                    .map(schema -> schema.path("properties").path(field.getKey()))
                    .filter(JsonNode::isObject)
                    .toList();
            if (fieldSchemas.isEmpty()) {
                problems.add("undocumented field " + field.getKey());
            }
            collectUndocumentedFields(fieldSchemas, field.getValue(), problems);
        }
    }

    private Stream<JsonNode> streamAlternatives(JsonNode schema) {
        JsonNode resolved = resolveReference(schema);
        return Stream.concat(
                Stream.of(resolved),
                Stream.of("allOf", "anyOf", "oneOf")
                        .flatMap(keyword -> Json.streamElements(resolved.path(keyword)))
                        .flatMap(this::streamAlternatives));
    }

    private JsonNode resolveReference(JsonNode node) {
        return node.has("$ref") ? document.at(node.path("$ref").asText().substring(1)) : node;
    }

    private static Optional<Map<String, String>> matchTemplate(String template, String path) {
        String[] expected = template.split("/", -1);
        String[] actual = path.split("/", -1);
        if (expected.length != actual.length) {
            return Optional.empty();
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < expected.length; index++) {
            if (expected[index].startsWith("{")) {
                parameters.put(expected[index].replaceAll("[{}]", ""), URLDecoder.decode(actual[index], UTF_8));
            } else if (!expected[index].equals(actual[index])) {
                return Optional.empty();
            }
        }
        return Optional.of(parameters);
    }

    private static void removeRequiredFields(JsonNode node) {
        if (node instanceof ObjectNode object) {
            if (object.path("required").isArray()) {
                object.remove("required");
            }
            // Without required fields, a value can match several alternatives.
            if (object.path("oneOf").isArray()) {
                object.set("anyOf", object.remove("oneOf"));
            }
        }
        node.forEach(ApiDescription::removeRequiredFields);
    }
}

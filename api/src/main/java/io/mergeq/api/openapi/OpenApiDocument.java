package io.mergeq.api.openapi;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import io.mergeq.api.ApiError;
import io.mergeq.api.ApiJson;
import java.util.regex.Pattern;

/** Creates the OpenAPI 3.1 description of the HTTP API. */
public final class OpenApiDocument {
    private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");
    private static final String SECURITY_SCHEME = "userToken";
    private static final String SCHEMA_PATH = "components/schemas";

    private OpenApiDocument() {}

    public static ObjectNode createDocument() {
        ObjectNode document = ApiJson.MAPPER.createObjectNode().put("openapi", "3.1.0");
        document.putObject("info").put("title", "mergeq").put("version", "1");
        ObjectNode paths = document.putObject("paths");
        ObjectNode components = document.putObject("components");
        components
                .putObject("securitySchemes")
                .putObject(SECURITY_SCHEME)
                .put("type", "http")
                .put("scheme", "bearer");
        SchemaBuilder requests = Schemas.createBuilder(true);
        SchemaBuilder responses = Schemas.createBuilder(false);
        for (Operation operation : Operations.ALL) {
            ObjectNode node = paths.withObjectProperty(operation.path())
                    .putObject(operation.method())
                    .put("operationId", operation.id())
                    .put("summary", operation.summary());
            describeRequest(operation, node, requests);
            describeResponses(operation, node.putObject("responses"), responses);
        }
        ObjectNode schemas = components.putObject("schemas");
        schemas.setAll(responses.collectDefinitions(SCHEMA_PATH));
        schemas.setAll(requests.collectDefinitions(SCHEMA_PATH));
        return document;
    }

    private static void describeRequest(Operation operation, ObjectNode node, SchemaBuilder schemas) {
        if (operation.path().startsWith("/v1/")) {
            node.putArray("security").addObject().putArray(SECURITY_SCHEME);
        }
        ArrayNode parameters = node.putArray("parameters");
        PATH_PARAMETER
                .matcher(operation.path())
                .results()
                .forEach(match -> parameters
                        .addObject()
                        .put("name", match.group(1))
                        .put("in", "path")
                        .put("required", true)
                        .set("schema", schemas.createSchemaReference(String.class)));
        for (Operation.Parameter parameter : operation.parameters()) {
            parameters
                    .addObject()
                    .put("name", parameter.name())
                    .put("in", parameter.location())
                    .put("description", parameter.description())
                    .set("schema", schemas.createSchemaReference(parameter.type()));
        }
        if (operation.requestType() != null) {
            setContent(
                    node.putObject("requestBody").put("required", true),
                    operation.requestType() == String.class ? "application/xml" : Operation.JSON,
                    schemas.createSchemaReference(operation.requestType()));
        }
    }

    private static void describeResponses(Operation operation, ObjectNode node, SchemaBuilder schemas) {
        ObjectNode schema = schemas.createSchemaReference(operation.responseType());
        setContent(node.putObject("200").put("description", "Success"), operation.mediaType(), schema);
        if (operation.path().equals("/readyz")) {
            setContent(node.putObject("503").put("description", "Not ready"), operation.mediaType(), schema);
        }
        setContent(
                node.putObject("default").put("description", "Failure"),
                Operation.JSON,
                schemas.createSchemaReference(ApiError.class));
    }

    private static void setContent(ObjectNode message, String mediaType, ObjectNode schema) {
        message.putObject("content").putObject(mediaType).set("schema", schema);
    }
}

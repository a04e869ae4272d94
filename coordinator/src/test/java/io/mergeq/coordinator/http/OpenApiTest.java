package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.mergeq.api.ApiJson;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.NotificationsFile;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new route needs an entry in {@code io.mergeq.api.openapi.Operations}, and a request in this test. */
class OpenApiTest {
    /** The operations that need a repository, a worker, a session or a single-use code to succeed. Only their refusal is exercised here. */
    private static final Set<String> REFUSED_OPERATIONS = Set.of(
            "POST /v1/branch-submissions",
            "POST /v1/changes/{id}/revert",
            "POST /v1/queue/rollback",
            "POST /v1/ci-trials",
            "GET /v1/builds/{id}/log",
            "GET /v1/builds/{id}/tests",
            "POST /v1/builds/{id}/tests",
            "POST /v1/builds/{id}/test-reports",
            "POST /auth/redeem",
            "POST /v1/sign-out");

    @AutoClose
    private ServerFixture server;

    private final Set<String> testedOperations = new HashSet<>();
    private JsonNode document;

    @BeforeEach
    void readDocument(@TempDir Path directory) throws IOException {
        ClusterDefinition cluster = ClusterDefinition.createOnFreePorts(1, 10);
        Files.writeString(
                directory.resolve(NotificationsFile.FILE_NAME),
                "{format: mergeq-notifications/1, receivers: [{name: chat, url: '%s/unknown'}]}"
                        .formatted(cluster.createClientConfig().urls().get(0)));
        server = new ServerFixture(cluster, directory);
        document =
                ApiJson.MAPPER.readTree(server.sendAnonymousGet("/openapi.json").body());
        // Clients must tolerate new fields, but this server must send none that it does not describe.
        for (JsonNode schema : document.at("/components/schemas")) {
            if (schema.has("properties")) {
                ((ObjectNode) schema).put("additionalProperties", false);
            }
        }
    }

    @Test
    void describesExactlyTheServedRoutes() {
        assertThat(server.listRoutes())
                .filteredOn(route -> !route.startsWith("HEAD "))
                .containsExactlyInAnyOrderElementsOf(listOperations());
        assertThat(document.findValuesAsText("operationId")).doesNotHaveDuplicates();
    }

    @Test
    void requestsAndResponsesOfEveryOperationMatchTheirSchemas() throws Exception {
        String change = "{'id':'a','targets':['x'],'simulation':{'duration_s':1,'defects':[{'target':'x'}]}}";
        checkExchange("POST /v1/changes", change, 200);
        checkExchange(
                "POST /v1/change-batches",
                "{'changes':[" + change.replace("'a'", "'b'") + "," + change.replace("1", "2") + "]}",
                200);
        server.service.applyCommand(new Command.OpenSession(new SessionId("s"), "w", 4));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("a"), BuildKind.SPECULATIVE, List.of()));
        server.service.applyCommand(new Command.FundBuild(new ChangeId("b"), BuildKind.SPECULATIVE, List.of()));
        checkExchange("GET /v1/changes/b?wait_ms=1", "", 200);
        server.service.applyCommand(
                new Command.FinishBuild(new BuildId(1), new SessionId("s"), BuildReport.of(BuildResult.PASSED)));
        checkExchange("GET /v1/changes/b/explanation?wait_ms=1", "", 200);
        checkExchange("POST /v1/queue/pause?control_version=0", "{'reason':'incident'}", 200);
        checkExchange("POST /v1/queue/resume?control_version=0", "", 409);
        checkExchange("POST /v1/queue/resume?control_version=1", "", 200);
        checkExchange("POST /v1/queue/budget?control_version=2", "{'budget':3}", 200);
        checkExchange("POST /v1/workers/w/drain", "", 200);
        checkExchange("POST /v1/workers/w/undrain?control_version=4", "", 200);
        checkExchange("POST /v1/changes/b/urgency?control_version=5", "{'urgent':true}", 200);
        checkExchange("GET /v1/changes?state=pending&author=admin&target=x&limit=1", "", 200);
        checkExchange("POST /v1/change-confirmations", "{'changes':['b']}", 200);
        checkExchange("POST /v1/ci-run-releases", "{'runs':['b9']}", 200);
        checkExchange("POST /v1/changes/b/cancel", "", 200);
        checkExchange("GET /v1/changes/a", "", 200);
        checkExchange("POST /v1/ci-trials", "{}", 400);
        checkExchange("GET /v1/builds/b1/log", "", 404);
        checkExchange("GET /v1/builds/b1/tests", "", 404);
        checkExchange("POST /v1/builds/b1/tests", "{'targets':[],'tests':[{'name':'a','result':'failed'}]}", 404);
        checkExchange("POST /v1/builds/b1/test-reports?target=x&messages=true", "<testsuite/>", 404);
        checkExchange("POST /v1/changes/a/revert", "{'id':'r','reason':'slow'}", 409);
        checkExchange("POST /v1/branch-submissions", "{'id':'c','ref':'topic'}", 400);
        checkExchange("POST /v1/queue/rollback?control_version=6", "{'remote_commit':'a1','action':'push'}", 400);
        checkExchange("GET /v1/changes/absent", "", 404);
        checkExchange("POST /v1/change-cancellations", "{'changes':['b','absent']}", 200);
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        checkExchange("POST /v1/ci-checks", "{'revision':1,'checks':['linux']}", 200);
        checkExchange("POST /v1/queues", "{'name':'tools','options':{'merge_method':'merge'}}", 200);
        checkExchange("POST /v1/queue/settings?queue=tools&control_version=7", "{'reset':['merge_method']}", 200);
        checkExchange("POST /v1/queue/pause?queue=tools", "{'reason':'freeze'}", 200);
        checkExchange("GET /v1/events?queue=tools", "", 200);
        checkExchange("POST /v1/queue/remove?queue=tools&control_version=9", "", 200);
        checkExchange(
                "POST /v1/queue/quarantine?control_version="
                        + server.client.getQueueSummary().controlVersion(),
                "{'test':'a#b','until_ms':99999999999999,'reason':'slow'}",
                200);
        checkExchange("GET /v1/tests", "", 200);
        checkControl("freeze-window", "{'name':'a','from':'Mon 00:00','to':'Fri 00:00','zone':'UTC','reason':'r'}");
        checkControl("freeze-window", "{'name':'b','from':'Thu 00:00','to':'Tue 00:00','zone':'UTC'}");
        checkControl("lift-freeze", "{'only_urgent':true}");
        checkControl("remove-freeze-window", "{'name':'a'}");
        checkControl("remove-freeze-window", "{'name':'b'}");
        checkExchange(
                "POST /v1/queue/end-quarantine?control_version="
                        + server.client.getQueueSummary().controlVersion(),
                "{'test':'a#b'}",
                200);
        checkExchange("POST /v1/coordinators", "{'name':'d','replaces':'absent'}", 409);
        checkExchange("POST /v1/coordinators", "{'name':'d'}", 200);
        checkExchange("GET /v1/coordinators", "", 200);
        checkExchange("GET /v1/receivers", "", 200);
        checkExchange("POST /v1/receivers/chat/test", "", 200);
        checkExchange("POST /v1/receivers/chat/discard", "", 200);
        checkExchange("POST /v1/receivers/unknown/test", "", 404);
        assertThat(server.sendGet("/v1/receivers").statusCode()).isEqualTo(403);
        for (String action : List.of("test", "discard")) {
            assertThat(server.sendPost("/v1/receivers/chat/" + action, "").statusCode())
                    .isEqualTo(403);
        }
        checkExchange("POST /v1/recovery", "{'lost':['d']}", 200);
        checkExchange("POST /v1/coordinators/d/remove", "", 200);
        assertThat(server.sendPost("/v1/recovery", "{'lost':['d']}").statusCode())
                .isEqualTo(403);
        checkExchange("GET /v1/what-if?budgets=4,8&since_ms=0&until_ms=1", "", 200);
        checkExchange("POST /v1/sessions", "", 200);
        checkExchange("POST /v1/sign-in-codes", "", 200);
        checkExchange("POST /v1/sign-out", "", 400);
        checkExchange("POST /auth/redeem", "{'code':'unknown'}", 401);
        for (String operation : listOperations()) {
            if (operation.startsWith("GET ") && !operation.contains("{") && !testedOperations.contains(operation)) {
                checkExchange(operation, "", 200);
            }
        }
        server.service.awaitedPeerIds = List.of("peer");
        checkExchange("GET /readyz", "", 503);

        assertThat(testedOperations).containsExactlyInAnyOrderElementsOf(listOperations());
    }

    /** Sends a request with and without a token. Single quotes in {@code body} stand for double quotes. */
    private void checkExchange(String requestLine, String body, int expectedStatus) throws Exception {
        String[] parts = requestLine.split("[ ?&]", -1);
        String name = listOperations().stream()
                .filter(candidate -> (parts[0] + " " + parts[1]).matches(candidate.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow();
        JsonNode operation =
                document.get("paths").get(name.substring(name.indexOf('/'))).get(parts[0].toLowerCase(Locale.ROOT));
        for (int index = 2; index < parts.length; index++) {
            assertThat(operation.get("parameters").findValuesAsText("name"))
                    .contains(parts[index].replaceAll("=.*", ""));
        }
        String json = body.replace('\'', '"');
        assertThat(operation.has("requestBody")).as("%s has a body", name).isEqualTo(!json.isEmpty());
        if (!json.isEmpty() && !operation.at("/requestBody/content").has("application/xml")) {
            assertMatchesSchema(operation.get("requestBody"), json);
        }
        HttpRequest request = server.createBuilder(requestLine.substring(requestLine.indexOf('/')), "admin")
                .method(parts[0], HttpRequest.BodyPublishers.ofString(json))
                .build();
        checkResponse(operation, request, expectedStatus);
        checkResponse(
                operation,
                HttpRequest.newBuilder(request, (header, value) -> false).build(),
                operation.has("security") ? 401 : expectedStatus);
        if (expectedStatus == 200 || REFUSED_OPERATIONS.contains(name)) {
            testedOperations.add(name);
        }
    }

    private void checkResponse(JsonNode operation, HttpRequest request, int expectedStatus) throws Exception {
        HttpResponse<InputStream> response =
                ServerFixture.HTTP.send(request, HttpResponse.BodyHandlers.ofInputStream());
        try (InputStream body = response.body()) {
            assertThat(response.statusCode()).as("%s", request).isEqualTo(expectedStatus);
            JsonNode responses = operation.get("responses");
            JsonNode description = responses.get(responses.has("" + expectedStatus) ? "" + expectedStatus : "default");
            String mediaType =
                    response.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
            assertThat(description.get("content").fieldNames()).toIterable().containsExactly(mediaType);
            if (mediaType.equals("application/json")) {
                assertMatchesSchema(description, new String(body.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
    }

    private void assertMatchesSchema(JsonNode message, String json) {
        ObjectNode schema = message.at("/content/application~1json/schema").deepCopy();
        schema.set("components", document.get("components"));
        assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                        .getSchema(schema)
                        .validate(json, InputFormat.JSON))
                .as("errors in %s", json)
                .isEmpty();
    }

    private List<String> listOperations() {
        return document.get("paths").properties().stream()
                .flatMap(path -> path.getValue().properties().stream()
                        .map(method -> method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey()))
                .toList();
    }

    private void checkControl(String name, String body) throws Exception {
        checkExchange(
                "POST /v1/queue/" + name + "?control_version="
                        + server.client.getQueueSummary().controlVersion(),
                body,
                200);
    }
}

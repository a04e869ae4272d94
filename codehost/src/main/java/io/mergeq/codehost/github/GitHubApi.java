package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CodeHostConfig;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The REST and GraphQL APIs of one repository, as an App's installation uses them. Their rate limits are separate. */
final class GitHubApi {
    static final int PAGE_SIZE = 100;

    /** GitHub hides a private App, and a workflow without the permission for Actions. The rest of the response is valid. */
    private static final Set<String> OPTIONAL_FIELDS = Set.of("app", "actor", "workflowRun");

    final AppAuthenticator app;

    /** Resolves paths against the repository. */
    final JsonClient repository;

    /** Like {@link #repository}, but a limit on creating content does not suspend reads. */
    final JsonClient repositoryWrites;

    /** Resolves paths against the root of the REST API. */
    final JsonClient server;

    private final JsonClient graphQl;
    private final Map<String, Object> repositoryVariables;
    private volatile boolean lacksAttemptField;

    GitHubApi(CodeHostConfig config) {
        app = new AppAuthenticator(config);
        repository = app.createInstallationClient(config.getRepositoryApiUrl());
        repositoryWrites = app.createInstallationClient(config.getRepositoryApiUrl());
        server = app.createInstallationClient(config.getApiUrl().toString());
        graphQl = app.createInstallationClient(config.getApiUrl().toString().replaceFirst("/v3$", "") + "/graphql");
        String[] names = config.repository().split("/", 2);
        repositoryVariables = Map.of("owner", names[0], "name", names[1]);
    }

    List<JsonNode> listPages(String path) {
        return repository.listPages(path + "?per_page=" + PAGE_SIZE, PAGE_SIZE, /* pointer= */ "");
    }

    /** Returns the active rules of every ruleset that applies to {@code branch}, which need not exist. */
    List<JsonNode> listBranchRules(String branch) {
        // GitHub also lists repository policies, which restrict the repository's name, visibility, deletion or
        // transfer.
        return listPages("/rules/branches/" + JsonClient.encodeText(branch)).stream()
                .filter(rule -> !Json.requireValue(rule, "/type").asText().startsWith("repository_"))
                .toList();
    }

    /** Deletes {@code ref} if it is at {@code commit}. Returns false after any error, because none has a documented type. */
    boolean tryDeleteRef(String ref, String commit) {
        Map<String, Object> input = Map.of(
                "repositoryId",
                queryRepository("id", Map.of()).path("id").asText(),
                "refUpdates",
                List.of(Map.of("name", ref, "beforeOid", commit, "afterOid", "0".repeat(commit.length()))));
        String mutation = "mutation($input: UpdateRefsInput!) { updateRefs(input: $input) { clientMutationId } }";
        JsonNode response =
                graphQl.sendJson("POST", "", Map.of("query", mutation, "variables", Map.of("input", input)));
        return response.at("/data/updateRefs").isObject()
                && response.path("errors").isEmpty();
    }

    /**
     * Returns the fields {@code selection} of the repository. A field that names a nonexistent object is null.
     *
     * @param variables the values of the variables in {@code selection}, all of type {@code String!}
     */
    JsonNode queryRepository(String selection, Map<String, String> variables) {
        Map<String, Object> allVariables = new TreeMap<>(repositoryVariables);
        allVariables.putAll(variables);
        String declarations = allVariables.keySet().stream()
                .map(name -> "$" + name + ": String!")
                .collect(Collectors.joining(", "));
        String query = "query(" + declarations + ") { repository(owner: $owner, name: $name) { "
                + (lacksAttemptField ? selection.replace(GitHubChecks.ATTEMPT_FIELD, "") : selection) + " } }";
        JsonNode response = graphQl.sendJson("POST", "", Map.of("query", query, "variables", allVariables));
        for (JsonNode error : response.path("errors")) {
            String type = error.path("type").asText();
            String message = error.path("message").asText();
            JsonNode path = error.path("path");
            if (type.startsWith("RATE_LIMIT") || message.contains("rate limit")) {
                graphQl.recordRateLimit();
            }
            if (message.contains(GitHubChecks.ATTEMPT_FIELD)
                    && query.contains(GitHubChecks.ATTEMPT_FIELD)
                    && !response.hasNonNull("data")) {
                lacksAttemptField = true;
                return queryRepository(selection, variables);
            }
            boolean tolerated = type.equals("NOT_FOUND")
                    ? path.size() == 2
                    : type.equals("FORBIDDEN")
                            && OPTIONAL_FIELDS.contains(
                                    path.path(path.size() - 1).asText());
            if (!tolerated) {
                throw new CodeHostException("a GraphQL query failed"
                        + (path.isEmpty() ? "" : " at " + String.join(".", Json.listTexts(path))) + ": " + message);
            }
        }
        return Json.requireValue(response, "/data/repository");
    }

    /** Returns the time of a recent query on GitHub's clock. */
    Instant getLatestQueryTime() {
        return graphQl.getLatestResponseTime();
    }

    /** Like {@link #queryNodes}, but sends no query if {@code firstResult} has the only page. */
    List<JsonNode> listNodes(JsonNode firstResult, String selection, Map<String, String> variables, String pointer) {
        return firstResult.at(pointer + "/pageInfo/hasNextPage").asBoolean()
                ? queryNodes(selection, variables, pointer)
                : Json.streamElements(firstResult.at(pointer + "/nodes")).toList();
    }

    /**
     * Returns all nodes of the connection at {@code pointer}.
     *
     * @param selection has {@code %s} in place of the connection's arguments for paging, and selects its {@code pageInfo}
     */
    List<JsonNode> queryNodes(String selection, Map<String, String> variables, String pointer) {
        List<JsonNode> nodes = new ArrayList<>();
        Map<String, String> pageVariables = new HashMap<>(variables);
        JsonNode connection;
        do {
            String arguments = "first: " + PAGE_SIZE + (pageVariables.containsKey("cursor") ? ", after: $cursor" : "");
            connection = Json.requireValue(queryRepository(selection.formatted(arguments), pageVariables), pointer);
            connection.path("nodes").forEach(nodes::add);
            pageVariables.put("cursor", connection.at("/pageInfo/endCursor").asText());
        } while (connection.at("/pageInfo/hasNextPage").asBoolean());
        return nodes;
    }
}

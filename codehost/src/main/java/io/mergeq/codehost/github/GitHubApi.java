package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CodeHostConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The REST and GraphQL APIs of one repository, as an App's installation uses them. Their rate limits are separate. */
final class GitHubApi {
    private static final int PAGE_SIZE = 100;

    final AppAuthenticator app;

    /** Resolves paths against the repository. */
    final JsonClient repository;

    private final JsonClient graphQl;
    private final Map<String, Object> repositoryVariables;

    GitHubApi(CodeHostConfig config) {
        app = new AppAuthenticator(config);
        repository = JsonClient.forRepository(config, app::getInstallationToken);
        graphQl = new JsonClient(
                config.getApiUrl().toString().replaceFirst("/v3$", "") + "/graphql", app::getInstallationToken);
        String[] names = config.repository().split("/", 2);
        repositoryVariables = Map.of("owner", names[0], "name", names[1]);
    }

    List<JsonNode> listPages(String path) {
        return repository.listPages(path + "?per_page=" + PAGE_SIZE, PAGE_SIZE, /* pointer= */ "");
    }

    /** Returns the active rules of every ruleset that applies to {@code branch}, which need not exist. */
    List<JsonNode> listBranchRules(String branch) {
        return listPages("/rules/branches/" + JsonClient.encodeText(branch));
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
        String query = "query(" + declarations + ") { repository(owner: $owner, name: $name) { " + selection + " } }";
        JsonNode response = graphQl.sendJson("POST", "", Map.of("query", query, "variables", allVariables));
        for (JsonNode error : response.path("errors")) {
            if (!error.path("type").asText().equals("NOT_FOUND")
                    || error.path("path").size() != 2) {
                throw new CodeHostException(
                        "a GraphQL query failed: " + error.path("message").asText());
            }
        }
        return Json.requireValue(response, "/data/repository");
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

package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.Token;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The REST API of one Gitea repository, as one account uses it. */
final class GiteaApi {
    /** Resolves paths against the root of the API. */
    final JsonClient server;

    /** Resolves paths against the repository. */
    final JsonClient repository;

    private final Supplier<Integer> pageSize;

    GiteaApi(CodeHostConfig config, Token token) {
        server = new JsonClient(config.getApiUrl().toString(), token::value);
        repository = JsonClient.forRepository(config, token::value);
        pageSize = Suppliers.memoizeWithExpiration(
                () -> Json.requireValue(server.getJson("/settings/api"), "/max_response_items")
                        .asInt(),
                Duration.ofMinutes(10));
    }

    /** Reads every page of the repository's array at {@code path}. */
    List<JsonNode> listPages(String path) {
        return listPages(path, "");
    }

    List<JsonNode> listPages(String path, String pointer) {
        return listPages(repository, path, pointer);
    }

    int getPageSize() {
        return pageSize.get();
    }

    List<JsonNode> listPages(JsonClient client, String path, String pointer) {
        int limit = pageSize.get();
        return client.listPages(path + (path.contains("?") ? "&" : "?") + "limit=" + limit, limit, pointer);
    }

    String readUserName() {
        return Json.requireValue(server.getJson("/user"), "/login").asText();
    }

    String readDefaultBranch() {
        return Json.requireValue(repository.getJson(""), "/default_branch").asText();
    }

    static boolean isProtected(JsonNode branch) {
        return Json.requireValue(branch, "/protected").asBoolean();
    }

    static String formatBranchPath(String branch) {
        return "/branches/" + JsonClient.encodeText(branch);
    }

    static String formatProtectionPath(String ruleName) {
        return "/branch_protections/" + JsonClient.encodeText(ruleName);
    }
}

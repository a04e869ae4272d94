package io.mergeq.codehost.github;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads the further pages of the connections in a batch of pull requests, with one query for a page of all of them. */
record GitHubPager(GitHubApi api, Runnable queryListener) {
    /**
     * A connection of a pull request.
     *
     * @param pointer its location in the pull request
     * @param template its selection, with {@code %1$s} for the arguments for paging, {@code %2$s} for the selection of
     *     {@code pageInfo}, and {@code %3$d} for the pull request's number
     */
    record Connection(String pointer, String template) {
        String formatSelection(long number, String cursorArgument) {
            return String.format(
                            Locale.ROOT,
                            template,
                            "first: 100" + cursorArgument,
                            "pageInfo { hasNextPage endCursor }",
                            number)
                    + "\n";
        }
    }

    static String formatQuery(long number, String fields) {
        return "pull" + number + ": pullRequest(number: " + number + ") { " + fields + " }\n";
    }

    /** Appends the remaining nodes of {@code connection} to each of {@code pulls}, which has the first page. */
    void readRemainingPages(List<JsonNode> pulls, Connection connection) {
        List<JsonNode> incomplete = pulls.stream()
                .filter(pull ->
                        pull.at(connection.pointer() + "/pageInfo/hasNextPage").asBoolean())
                .toList();
        if (incomplete.isEmpty()) {
            return;
        }
        Map<String, String> cursors = new HashMap<>();
        StringBuilder selection = new StringBuilder();
        for (JsonNode pull : incomplete) {
            long number = pull.path("number").asLong();
            cursors.put(
                    "cursor" + number,
                    pull.at(connection.pointer() + "/pageInfo/endCursor").asText());
            selection.append(formatQuery(number, connection.formatSelection(number, ", after: $cursor" + number)));
        }
        queryListener.run();
        JsonNode repository = api.queryRepository(selection.toString(), cursors);
        for (JsonNode pull : incomplete) {
            appendPage(pull, repository.path("pull" + pull.path("number").asLong()), connection.pointer());
        }
        readRemainingPages(incomplete, connection);
    }

    private static void appendPage(JsonNode pull, JsonNode nextPull, String pointer) {
        JsonNode page = Json.requireValue(nextPull, pointer);
        // The checks belong to the commit beside their connection.
        JsonPointer commitPointer = JsonPointer.compile(pointer).head().appendProperty("commit");
        if (!pull.at(commitPointer).equals(nextPull.at(commitPointer))) {
            throw new CodeHostException("pull request " + pull.path("number") + " changed while its checks were read");
        }
        ObjectNode connection = (ObjectNode) pull.at(pointer);
        page.path("nodes").forEach(connection.withArrayProperty("nodes")::add);
        connection.set("pageInfo", page.path("pageInfo"));
    }
}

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

/** Reads the further pages of the connections in a batch of pull requests or commits, with one query for a page of all of them. */
record GitHubPager(GitHubApi api, Runnable queryListener) {
    /**
     * A connection of a pull request or a commit.
     *
     * @param pointer its location in that object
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

    /**
     * A type of object that a query selects by id.
     *
     * @param idField the object's field that has its id
     * @param template the query's field, with {@code %1$s} for the id and {@code %2$s} for the selection
     */
    record ObjectType(String aliasPrefix, String idField, String template) {
        static final ObjectType PULL_REQUEST = new ObjectType("pull", "number", "pullRequest(number: %1$s) { %2$s }");
        static final ObjectType COMMIT =
                new ObjectType("commit", "oid", "object(oid: \"%1$s\") { oid ... on Commit { %2$s } }");

        String formatQuery(String id, String fields) {
            return aliasPrefix + id + ": " + template.formatted(id, fields) + "\n";
        }

        JsonNode getResult(JsonNode repository, String id) {
            return repository.path(aliasPrefix + id);
        }
    }

    static String formatQuery(long number, String fields) {
        return ObjectType.PULL_REQUEST.formatQuery(Long.toString(number), fields);
    }

    /** Appends the remaining nodes of {@code connection} to each of {@code objects}, which has the first page. */
    void readRemainingPages(ObjectType type, List<JsonNode> objects, Connection connection) {
        List<JsonNode> incomplete = objects.stream()
                .filter(object -> object.at(connection.pointer() + "/pageInfo/hasNextPage")
                        .asBoolean())
                .toList();
        if (incomplete.isEmpty()) {
            return;
        }
        Map<String, String> cursors = new HashMap<>();
        StringBuilder selection = new StringBuilder();
        for (JsonNode object : incomplete) {
            String id = object.path(type.idField()).asText();
            cursors.put(
                    "cursor" + id,
                    object.at(connection.pointer() + "/pageInfo/endCursor").asText());
            selection.append(type.formatQuery(
                    id, connection.formatSelection(object.path("number").asLong(), ", after: $cursor" + id)));
        }
        queryListener.run();
        JsonNode repository = api.queryRepository(selection.toString(), cursors);
        for (JsonNode object : incomplete) {
            appendPage(
                    object,
                    type.getResult(repository, object.path(type.idField()).asText()),
                    connection.pointer());
        }
        readRemainingPages(type, incomplete, connection);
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

package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Reads the check runs and commit statuses of pull requests, and finds the Apps that reported them. Thread-safe. */
record GitHubChecks(GitHubApi api, GitHubActors actors) {
    /** Returns the fields of pull request {@code number} that {@link #listLatestChecks} needs. */
    static String formatSelection(long number) {
        return formatSelection("first: 100", number);
    }

    /** Returns the checks of the head commit, without the runs that a later run of the same job has replaced. */
    List<JsonNode> listLatestChecks(JsonNode pull) {
        JsonNode rollup = pull.path("statusCheckRollup");
        String headCommit = pull.path("headRefOid").asText();
        if (!rollup.at("/commit/oid").asText().equals(headCommit)) {
            return List.of();
        }
        List<JsonNode> nodes = rollup.at("/contexts/pageInfo/hasNextPage").asBoolean()
                ? api.queryNodes(
                        "object(expression: $commit) { ... on Commit { "
                                + formatSelection("%s", pull.path("number").asLong()) + " } }",
                        Map.of("commit", headCommit),
                        "/object/statusCheckRollup/contexts")
                : Json.streamElements(rollup.at("/contexts/nodes")).toList();
        Map<List<JsonNode>, JsonNode> latestByJob = new LinkedHashMap<>();
        nodes.stream()
                .sorted(Comparator.comparingLong(node -> node.path("databaseId").asLong()))
                .forEachOrdered(node -> latestByJob.put(
                        List.of(
                                node.path("name"),
                                node.path("context"),
                                node.at("/checkSuite/app"),
                                identifyWorkflow(node.path("checkSuite")),
                                node.path("isRequired")),
                        node));
        return List.copyOf(latestByJob.values());
    }

    boolean isOwnCheck(JsonNode check) {
        // GitHub shows an App to itself, even if it is private.
        return check.path("name").asText().equals(CodeHost.STATUS_NAME)
                && check.at("/checkSuite/app/databaseId").asLong() == api.app.getAppId();
    }

    BranchRules.Check parseCheck(JsonNode check) {
        return new BranchRules.Check(
                check.path("name").asText(check.path("context").asText()), findAppId(check), parseState(check));
    }

    /** Parses the state of a commit status, or the conclusion of a check run, which is null until it completes. */
    static CommitStatus.State parseState(JsonNode check) {
        return switch (check.path("state").asText(check.path("conclusion").asText("PENDING"))) {
            case "PENDING", "EXPECTED" -> CommitStatus.State.PENDING;
            case "SUCCESS", "NEUTRAL", "SKIPPED" -> CommitStatus.State.SUCCESS;
            case "CANCELLED" -> CommitStatus.State.CANCELLED;
            default -> CommitStatus.State.FAILURE;
        };
    }

    /** A hidden workflow is identified by its suite, so that its run cannot replace a failed run of another workflow. */
    private static JsonNode identifyWorkflow(JsonNode suite) {
        return suite.path(suite.hasNonNull("workflowRun") ? "workflowRun" : "databaseId");
    }

    private long findAppId(JsonNode check) {
        JsonNode creator = check.path("creator");
        if (check.has("context") && !GitHubActors.isApp(creator)) {
            return 0;
        }
        JsonNode id =
                check.has("context") ? actors.readApp(creator).path("id") : check.at("/checkSuite/app/databaseId");
        return id.asLong(check.path("isRequired").asBoolean() ? BranchRules.Check.HIDDEN_APP_ID : 0);
    }

    private static String formatSelection(String pageArguments, long number) {
        return String.format(Locale.ROOT, """
            statusCheckRollup {
              contexts(%1$s) {
                pageInfo { hasNextPage endCursor }
                nodes {
                  ... on CheckRun {
                    databaseId name conclusion title detailsUrl isRequired(pullRequestNumber: %2$d)
                    checkSuite { databaseId app { databaseId } workflowRun { event workflow { databaseId } } }
                  }
                  ... on StatusContext { context state isRequired(pullRequestNumber: %2$d) creator { __typename login } }
                }
              }
              commit { oid }
            }""", pageArguments, number);
    }
}

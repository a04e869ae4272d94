package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.Caches;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the check runs and commit statuses of pull requests, and finds the Apps that reported them. Thread-safe. */
final class GitHubChecks {
    private static final String ROLLUP_TEMPLATE = """
            statusCheckRollup {
              contexts(%1$s) {
                %2$s
                nodes {
                  ... on CheckRun {
                    databaseId name conclusion title detailsUrl startedAt completedAt isRequired(pullRequestNumber: %3$d)
                    checkSuite { databaseId app { databaseId } workflowRun { event runAttempt workflow { databaseId } } }
                  }
                  ... on StatusContext { context state isRequired(pullRequestNumber: %3$d) creator { __typename login } }
                }
              }
              commit { oid }
            }""";

    static final GitHubPager.Connection HEAD_CHECKS =
            new GitHubPager.Connection("/statusCheckRollup/contexts", ROLLUP_TEMPLATE);
    static final GitHubPager.Connection TEST_MERGE_CHECKS = new GitHubPager.Connection(
            "/potentialMergeCommit/statusCheckRollup/contexts",
            "potentialMergeCommit { parents(last: 1) { nodes { oid } } " + ROLLUP_TEMPLATE + " }");

    /** GitHub Enterprise Server 3.20 lacks this field. */
    static final String ATTEMPT_FIELD = "runAttempt";

    private final GitHubApi api;
    private final GitHubActors actors;
    private final Cache<Long, Integer> attemptsByRun =
            CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

    GitHubChecks(GitHubApi api, GitHubActors actors) {
        this.api = api;
        this.actors = actors;
    }

    List<JsonNode> listHeadChecks(JsonNode pull) {
        return pull.at("/statusCheckRollup/commit/oid").equals(pull.path("headRefOid"))
                ? listLatestChecks(pull.at(HEAD_CHECKS.pointer()))
                : List.of();
    }

    /** Returns the checks of the commit that GitHub creates to test the merge. That commit can lag a push. */
    List<JsonNode> listTestMergeChecks(JsonNode pull) {
        return pull.at("/potentialMergeCommit/parents").findValues("oid").stream()
                        .allMatch(pull.path("headRefOid")::equals)
                ? listLatestChecks(pull.at(TEST_MERGE_CHECKS.pointer()))
                : List.of();
    }

    /** Omits the runs that a later run of the same job has replaced. */
    private List<JsonNode> listLatestChecks(JsonNode connection) {
        Map<List<JsonNode>, List<JsonNode>> runsByName = Json.streamElements(connection.path("nodes"))
                .collect(Collectors.groupingBy(
                        node -> List.of(
                                node.path("name"),
                                node.path("context"),
                                node.at("/checkSuite/app"),
                                identifyWorkflow(node.path("checkSuite")),
                                node.path("isRequired")),
                        LinkedHashMap::new,
                        Collectors.toList()));
        return runsByName.values().stream()
                .flatMap(runs -> runs.stream().filter(run -> runs.stream().noneMatch(other -> replacesRun(other, run))))
                .toList();
    }

    /** The jobs of one workflow run can share a name. Only a further attempt repeats one, and a skipped job repeats nothing. */
    private boolean replacesRun(JsonNode run, JsonNode earlier) {
        if (run.path("databaseId").asLong() <= earlier.path("databaseId").asLong()
                || run.path("conclusion").asText().equals("SKIPPED")) {
            return false;
        }
        JsonNode suite = run.path("checkSuite");
        if (!suite.hasNonNull("workflowRun")
                || !suite.path("databaseId").equals(earlier.at("/checkSuite/databaseId"))) {
            return true;
        }
        return run.hasNonNull("startedAt")
                && earlier.hasNonNull("completedAt")
                && GitHubTimeline.parseTime(run.path("startedAt"))
                        > GitHubTimeline.parseTime(earlier.path("completedAt"))
                && getAttempt(run) > 1;
    }

    private int getAttempt(JsonNode run) {
        JsonNode attempt = run.at("/checkSuite/workflowRun").path(ATTEMPT_FIELD);
        return attempt.isNumber()
                ? attempt.asInt()
                : Caches.loadValue(
                        attemptsByRun,
                        run.path("databaseId").asLong(),
                        () -> api.repository
                                .findJson(
                                        "/actions/runs?check_suite_id=" + run.at("/checkSuite/databaseId"),
                                        /* absentStatus= */ 403)
                                .map(runs ->
                                        runs.at("/workflow_runs/0/run_attempt").asInt(1))
                                .orElse(1));
    }

    boolean isOwnCheck(JsonNode check) {
        // GitHub shows an App to itself, even if it is private.
        return check.path("name").asText().equals(CodeHost.STATUS_NAME)
                && check.at("/checkSuite/app/databaseId").asLong() == api.app.getAppId();
    }

    static String getName(JsonNode check) {
        return check.path("name").asText(check.path("context").asText());
    }

    BranchRules.Check parseCheck(JsonNode check) {
        return new BranchRules.Check(getName(check), findAppId(check), parseState(check));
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
        return suite.get("workflowRun") instanceof ObjectNode run
                ? run.deepCopy().retain("event", "workflow")
                : suite.path("databaseId");
    }

    private long findAppId(JsonNode check) {
        JsonNode creator = check.path("creator");
        if (check.has("context") && !GitHubActors.isApp(creator)) {
            return 0;
        }
        if (check.has("context")) {
            return actors.findAppId(creator).orElse(BranchRules.Check.HIDDEN_APP_ID);
        }
        JsonNode id = check.at("/checkSuite/app/databaseId");
        if (!id.isNumber() && check.at("/checkSuite/databaseId").isNumber()) {
            id = actors.readSuiteAppId(check.at("/checkSuite/databaseId").asLong());
        }
        return id.asLong(BranchRules.Check.HIDDEN_APP_ID);
    }
}

package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.faults.pulls.TestHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Presents {@code model} as the objects of GitHub's GraphQL schema. The caller synchronizes on {@code model}. */
record GraphQlObjects(RepositoryModel model, String repositoryUrl) {
    Map<String, Object> createRoot() {
        GraphQlEndpoint.Field pullRequest = arguments ->
                createPullRequest(model.getPull((Integer) Objects.requireNonNull(arguments.get("number"))));
        GraphQlEndpoint.Field pullRequests = arguments -> model.pulls.stream()
                .filter(pull -> pull.open || !List.of("OPEN").equals(arguments.get("states")))
                .filter(pull -> !arguments.containsKey("labels")
                        || (pull.labelled
                                && List.of(CodeHostConfig.DEFAULT_LABEL).equals(arguments.get("labels"))))
                .map(this::createPullRequest)
                .toList();
        GraphQlEndpoint.Field collaborators = arguments ->
                List.of(Map.of("permission", TestHost.WRITERS.contains(arguments.get("login")) ? "WRITE" : "TRIAGE"));
        GraphQlEndpoint.Field object = arguments -> Map.of(
                "__typename", "Commit", "statusCheckRollup", createRollup(String.valueOf(arguments.get("expression"))));
        return Map.of(
                "repository",
                Map.of(
                        "defaultBranchRef",
                        createRef("main"),
                        "pullRequest",
                        pullRequest,
                        "pullRequests",
                        pullRequests,
                        "collaborators",
                        collaborators,
                        "object",
                        object));
    }

    private Map<String, Object> createPullRequest(RepositoryModel.Pull pull) {
        Map<String, Object> fields = new HashMap<>(Map.of(
                "number",
                pull.number,
                "url",
                repositoryUrl + "/pull/" + pull.number,
                "title",
                pull.title,
                "state",
                pull.open ? "OPEN" : pull.mergeCommit == null ? "CLOSED" : "MERGED",
                "isDraft",
                false,
                "isCrossRepository",
                pull.fromFork,
                "headRefName",
                pull.headBranch,
                "headRefOid",
                pull.headCommit,
                "baseRefName",
                pull.baseBranch,
                "updatedAt",
                pull.updatedAt.toString()));
        List<Map<String, Object>> reviews = List.copyOf(pull.reviewsByUser.values());
        fields.putAll(Map.of(
                "baseRef",
                createRef(pull.baseBranch),
                "labels",
                pull.listLabels(),
                "timelineItems",
                pull.labelEvents,
                "latestOpinionatedReviews",
                reviews,
                "statusCheckRollup",
                createRollup(pull.headCommit)));
        if (pull.baseBranch.equals("main")) {
            fields.put(
                    "reviewDecision",
                    Stream.of("CHANGES_REQUESTED", "APPROVED")
                            .filter(state -> reviews.stream().anyMatch(review -> state.equals(review.get("state"))))
                            .findFirst()
                            .orElse("REVIEW_REQUIRED"));
        }
        return fields;
    }

    private Map<String, Object> createRef(String branch) {
        return Map.of(
                "name",
                branch,
                "target",
                Map.of("__typename", "Commit", "oid", RepositoryModel.readBranchTip(model.gitDirectory, branch)),
                "rules",
                Lists.transform(
                        model.listBranchRules(branch),
                        rule -> Map.of(
                                "type", Ascii.toUpperCase(rule.path("type").asText()))));
    }

    private Map<String, Object> createRollup(String commit) {
        return Map.of(
                "commit",
                Map.of("oid", commit),
                "contexts",
                model.getCheckRuns(commit).values().stream()
                        .map(GraphQlObjects::createCheckRun)
                        .toList());
    }

    private static Map<String, Object> createCheckRun(RepositoryModel.CheckRun run) {
        JsonNode stored = run.fields();
        Map<String, Object> fields = new HashMap<>(Map.of(
                "__typename",
                "CheckRun",
                "databaseId",
                run.id(),
                "name",
                stored.path("name").asText(),
                "title",
                stored.at("/output/title").asText(),
                "detailsUrl",
                stored.path("details_url").asText(),
                "checkSuite",
                Map.of("app", Map.of("databaseId", run.appId()))));
        if (stored.has("conclusion")) {
            fields.put("conclusion", Ascii.toUpperCase(stored.path("conclusion").asText()));
        }
        return fields;
    }
}

package io.mergeq.faults.pulls.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.mergeq.codehost.Json;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.faults.pulls.Programs;
import io.mergeq.faults.pulls.TestHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Presents {@code model} as the objects of GitHub's GraphQL schema. The caller synchronizes on {@code model}. */
record GraphQlObjects(RepositoryModel model, String repositoryUrl) {
    private static final List<String> CLASSIC_FLAGS = List.of(
            "requiresApprovingReviews",
            "requiresCodeOwnerReviews",
            "requireLastPushApproval",
            "dismissesStaleReviews",
            "requiresConversationResolution",
            "requiresStatusChecks",
            "requiresDeployments",
            "requiresLinearHistory",
            "requiresCommitSignatures",
            "lockBranch",
            "restrictsPushes");

    Map<String, Object> createRoot() {
        GraphQlEndpoint.Field pullRequest = arguments ->
                createPullRequest(model.getPull((Integer) Objects.requireNonNull(arguments.get("number"))));
        GraphQlEndpoint.Field pullRequests = arguments -> model.pulls.stream()
                .filter(pull -> pull.open || !List.of("OPEN").equals(arguments.get("states")))
                .filter(pull -> pull.baseBranch.equals(arguments.getOrDefault("baseRefName", pull.baseBranch)))
                .filter(pull -> pull.headBranch.equals(arguments.getOrDefault("headRefName", pull.headBranch)))
                .filter(pull -> !arguments.containsKey("labels")
                        || (pull.labelled
                                && List.of(CodeHostConfig.DEFAULT_LABEL).equals(arguments.get("labels"))))
                .map(this::createPullRequest)
                .toList();
        // An App is never a collaborator.
        GraphQlEndpoint.Field collaborators = arguments -> TestHost.WRITERS.contains(arguments.get("login"))
                ? List.of(Map.of("permission", "WRITE"))
                : TestHost.CONTRIBUTOR.equals(arguments.get("login"))
                        ? List.of(Map.of("permission", "TRIAGE"))
                        : List.of();
        GraphQlEndpoint.Field ref = arguments ->
                createRef(String.valueOf(arguments.get("qualifiedName")).replaceFirst("^refs/heads/", ""));
        GraphQlEndpoint.Field refs = arguments -> Programs.runGit(
                        model.gitDirectory,
                        "for-each-ref",
                        "--format=%(refname)",
                        String.valueOf(arguments.get("refPrefix")))
                .lines()
                .map(name -> Map.of("name", name))
                .toList();
        return Map.of(
                "updateRefs",
                (GraphQlEndpoint.Field) this::deleteRef,
                "repository",
                Map.ofEntries(
                        Map.entry("id", "R_1"),
                        Map.entry("defaultBranchRef", Objects.requireNonNull(createRef("main"))),
                        Map.entry("ref", ref),
                        Map.entry("object", (GraphQlEndpoint.Field)
                                arguments -> createCommit(String.valueOf(arguments.get("oid")))),
                        Map.entry("branchProtectionRules", listClassicProtections()),
                        Map.entry("mergeCommitAllowed", true),
                        Map.entry("squashMergeAllowed", true),
                        Map.entry("deleteBranchOnMerge", model.settings.deletesBranches),
                        Map.entry("pullRequest", pullRequest),
                        Map.entry("pullRequests", pullRequests),
                        Map.entry("collaborators", collaborators),
                        Map.entry("refs", refs)));
    }

    /** Applies the one deletion in the arguments of {@code updateRefs}, or returns null if the ref has another value. */
    private @Nullable Object deleteRef(Map<String, Object> arguments) {
        JsonNode update = Json.MAPPER.valueToTree(arguments).at("/input/refUpdates/0");
        String name = update.path("name").asText();
        if (!RepositoryModel.readBranchTip(model.gitDirectory, name.replaceFirst("^refs/heads/", ""))
                .equals(update.path("beforeOid").asText())) {
            return null;
        }
        Programs.runGit(
                model.gitDirectory, "update-ref", name, update.path("afterOid").asText());
        return Map.of();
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
                "createdAt",
                pull.createdAt,
                "viewerMergeHeadlineText",
                formatMergeSubject(pull.number, pull.fromFork, pull.headBranch),
                "viewerMergeBodyText",
                pull.title,
                "reviewThreads",
                pull.threads,
                "author",
                GitHubServer.createUser(pull.author),
                "labels",
                pull.listLabels(),
                "timelineItems",
                pull.events,
                "latestOpinionatedReviews",
                reviews,
                "statusCheckRollup",
                createRollup(pull.headCommit)));
        Optional.ofNullable(createRef(pull.baseBranch)).ifPresent(ref -> fields.put("baseRef", ref));
        if (!pull.testMergeParent.isEmpty()) {
            fields.put(
                    "potentialMergeCommit",
                    Map.of(
                            "parents",
                            List.of(Map.of("oid", pull.testMergeParent)),
                            "statusCheckRollup",
                            createRollup(pull.getTestMergeCommit())));
        }
        if (pull.mergeCommit != null) {
            fields.put("mergeCommit", Map.of("oid", pull.mergeCommit));
        }
        if (!pull.open) {
            fields.put("closedAt", pull.closedAt);
        }
        if (model.requiresReviews(pull.baseBranch) && !model.settings.omitsReviewDecision) {
            fields.put(
                    "reviewDecision",
                    Stream.of("CHANGES_REQUESTED", "APPROVED")
                            .filter(state -> reviews.stream().anyMatch(review -> state.equals(review.get("state"))))
                            .findFirst()
                            .orElse("REVIEW_REQUIRED"));
        }
        return fields;
    }

    static String formatMergeSubject(long number, boolean fromFork, String branch) {
        return "Merge pull request #" + number + " from " + (fromFork ? TestHost.CONTRIBUTOR : "wutong") + "/" + branch;
    }

    private @Nullable Map<String, Object> createRef(String branch) {
        String tip = RepositoryModel.readBranchTip(model.gitDirectory, branch);
        Map<String, Object> fields = new HashMap<>(Map.of(
                "name",
                branch,
                "target",
                Map.of("__typename", "Commit", "oid", tip),
                "rules",
                Lists.transform(
                        model.listBranchRules(branch),
                        rule -> Map.of(
                                "type",
                                rule.path("type").asText().startsWith("repository_")
                                        ? "UNKNOWN"
                                        : Ascii.toUpperCase(rule.path("type").asText()))),
                "associatedPullRequests",
                model.pulls.stream()
                        .filter(pull -> pull.open && !pull.fromFork && pull.headBranch.equals(branch))
                        .map(pull -> Map.of("number", pull.number))
                        .toList()));
        if (branch.equals(model.settings.classicPattern)) {
            listClassicProtections().forEach(protection -> fields.put("branchProtectionRule", protection));
        }
        return tip.isEmpty() ? null : fields;
    }

    private List<Map<String, Object>> listClassicProtections() {
        Map<String, Object> protection = new HashMap<>(Map.of(
                "id",
                "BPR_1",
                "pattern",
                model.settings.classicPattern,
                "bypassPullRequestAllowances",
                List.of(),
                "pushAllowances",
                List.of()));
        CLASSIC_FLAGS.forEach(flag -> protection.put(flag, false));
        protection.putAll(model.settings.classicProtection);
        return model.settings.classicProtection.isEmpty() ? List.of() : List.of(protection);
    }

    /** A commit without results is null, as an absent one is. Its status has only the latest of each context. */
    private @Nullable Map<String, Object> createCommit(String oid) {
        Map<String, Map<String, Object>> statusesByContext = new HashMap<>();
        model.statusesByCommit
                .get(oid)
                .forEach(status -> statusesByContext.put(String.valueOf(status.get("context")), status));
        List<Map<String, Object>> suites = model.workflowRunsById.values().stream()
                .filter(run -> run.commit.equals(oid))
                .map(this::createWorkflowSuite)
                .toList();
        if (statusesByContext.isEmpty()
                && suites.isEmpty()
                && model.getCheckRuns(oid).isEmpty()) {
            return null;
        }
        return Map.of(
                "__typename",
                "Commit",
                "oid",
                oid,
                "status",
                Map.of("contexts", List.copyOf(statusesByContext.values())),
                "checkSuites",
                suites,
                "statusCheckRollup",
                createRollup(oid));
    }

    private Map<String, Object> createWorkflowSuite(RepositoryModel.WorkflowRun run) {
        Map<String, Object> suite = new HashMap<>(Map.of(
                "databaseId",
                run.id,
                "status",
                run.conclusion.isEmpty() ? "IN_PROGRESS" : "COMPLETED",
                "createdAt",
                run.createdAt.toString(),
                "workflowRun",
                Map.of("databaseId", run.id, "event", run.event, "url", repositoryUrl + "/actions/runs/" + run.id)));
        if (!run.conclusion.isEmpty()) {
            suite.put("conclusion", run.conclusion);
        }
        if (!run.branch.isEmpty()) {
            suite.put("branch", Map.of("name", run.branch));
        }
        return suite;
    }

    private Map<String, Object> createRollup(String commit) {
        return Map.of(
                "commit",
                Map.of("oid", commit),
                "contexts",
                Stream.concat(
                                model.getCheckRuns(commit).stream().map(this::createCheckRun),
                                model.statusesByCommit.get(commit).stream())
                        .toList());
    }

    private Map<String, Object> createCheckRun(RepositoryModel.CheckRun run) {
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
                "isRequired",
                (GraphQlEndpoint.Field)
                        arguments -> (run.appId() == RepositoryModel.CI_APP_ID || model.settings.requiresChecksByName)
                                && stored.path("name").asText().equals(TestHost.REQUIRED_CHECK)
                                && model.getPull((Integer) Objects.requireNonNull(arguments.get("pullRequestNumber")))
                                        .baseBranch
                                        .equals("main"),
                "checkSuite",
                createCheckSuite(run)));
        Map.of("startedAt", "started_at", "completedAt", "completed_at").forEach((name, storedName) -> {
            if (stored.has(storedName)) {
                fields.put(name, stored.path(storedName).asText());
            }
        });
        fields.put(
                "status",
                stored.has("conclusion")
                        ? "COMPLETED"
                        : Ascii.toUpperCase(stored.path("status").asText("queued")));
        if (stored.has("conclusion")) {
            fields.put("conclusion", Ascii.toUpperCase(stored.path("conclusion").asText()));
        }
        return fields;
    }

    /** An App has one suite per commit, unless a test sets {@code suite_id}. A {@code workflow_id} of 0 is hidden. */
    private Map<String, Object> createCheckSuite(RepositoryModel.CheckRun run) {
        Map<String, Object> suite = new HashMap<>(Map.of(
                "databaseId",
                run.getSuiteId(),
                "app",
                model.settings.isVisibleApp(run.appId())
                        ? Map.of("databaseId", run.appId())
                        : GraphQlEndpoint.FORBIDDEN));
        if (run.fields().has("workflow_id")) {
            int workflowId = run.fields().path("workflow_id").asInt();
            suite.put(
                    "workflowRun",
                    workflowId == 0
                            ? GraphQlEndpoint.FORBIDDEN
                            : Map.of(
                                    "event",
                                    "pull_request",
                                    "runAttempt",
                                    run.fields().path("run_attempt").asInt(1),
                                    "workflow",
                                    Map.of("databaseId", workflowId)));
        }
        return suite;
    }
}

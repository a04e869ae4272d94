package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads pull requests through GraphQL, where a whole batch costs about as much as one. Thread-safe. */
final class GitHubReader {
    static final int BATCH_SIZE = 25;

    /** How long an edit of the branch rules or of a user's permission can go unnoticed. */
    private static final Duration SETTINGS_MAX_AGE = Duration.ofMinutes(1);

    private static final int MAX_CHECK_RUN_ID_COUNT = 50_000;
    private static final Set<String> WRITE_PERMISSIONS = Set.of("WRITE", "MAINTAIN", "ADMIN");

    private static final String CHECKS_SELECTION = """
            statusCheckRollup {
              contexts(%s) {
                pageInfo { hasNextPage endCursor }
                nodes {
                  ... on CheckRun { databaseId name conclusion title detailsUrl checkSuite { app { databaseId } } }
                  ... on StatusContext { context state }
                }
              }
              commit { oid }
            }""";

    private static final String PULL_REQUEST_SELECTION = """
            number url title state isDraft isCrossRepository headRefName headRefOid baseRefName reviewDecision
            baseRef { target { oid } branchProtectionRule { id } rules(first: 100) { nodes { type } } }
            labels(first: 100) { nodes { name } }
            timelineItems(last: 100, itemTypes: [LABELED_EVENT]) {
              nodes { ... on LabeledEvent { id label { name } actor { login } } }
            }
            latestOpinionatedReviews(first: 100, writersOnly: true) { nodes { state author { login } commit { oid } } }
            """ + CHECKS_SELECTION.formatted("first: 100");

    private final GitHubApi api;
    private final String label;
    private final Supplier<GitHubRules> rules;
    private final Cache<String, Boolean> writePermissions =
            CacheBuilder.newBuilder().expireAfterWrite(SETTINGS_MAX_AGE).build();
    private final Cache<String, Long> checkRunIdsByCommit =
            CacheBuilder.newBuilder().maximumSize(MAX_CHECK_RUN_ID_COUNT).build();

    GitHubReader(GitHubApi api, String label) {
        this.api = api;
        this.label = label;
        this.rules = Suppliers.memoizeWithExpiration(() -> GitHubRules.readRules(api), SETTINGS_MAX_AGE);
    }

    String getDefaultBranch() {
        return rules.get().defaultBranch();
    }

    /** Returns the id of mergeq's check run on {@code commit}, as of the latest read. */
    @Nullable
    Long findCheckRunId(String commit) {
        return checkRunIdsByCommit.getIfPresent(commit);
    }

    Map<Long, String> listLabelledVersions() {
        String selection =
                "pullRequests(%s, states: [OPEN], labels: [$label]) { pageInfo { hasNextPage endCursor } nodes { number updatedAt } }";
        return api.queryNodes(selection, Map.of("label", label), "/pullRequests").stream()
                .collect(Collectors.toMap(
                        node -> node.path("number").asLong(),
                        node -> node.path("updatedAt").asText(),
                        (earlier, later) -> later));
    }

    /** Reads up to {@link #BATCH_SIZE} pull requests. */
    List<PullRequest> readBatch(List<Long> numbers) {
        String selection = numbers.stream()
                .map(number ->
                        "pull" + number + ": pullRequest(number: " + number + ") { " + PULL_REQUEST_SELECTION + " }")
                .collect(Collectors.joining("\n"));
        List<JsonNode> pulls = Json.streamElements(api.queryRepository(selection, Map.of()))
                .filter(JsonNode::isObject)
                .toList();
        Map<String, Boolean> permissions = readWritePermissions(pulls.stream()
                .flatMap(pull -> findLabelEvent(pull).stream())
                .map(GitHubReader::getActor)
                .collect(Collectors.toSet()));
        return pulls.stream().map(pull -> parsePullRequest(pull, permissions)).toList();
    }

    private Optional<JsonNode> findLabelEvent(JsonNode pull) {
        if (!isOpen(pull) || !Json.containsName(pull.at("/labels/nodes"), label)) {
            return Optional.empty();
        }
        return Streams.findLast(Json.streamElements(pull.at("/timelineItems/nodes"))
                .filter(event -> event.at("/label/name").asText().equals(label)));
    }

    /** The role "triage" can add labels without write permission. */
    private Map<String, Boolean> readWritePermissions(Set<String> users) {
        Map<String, Boolean> permissions = new HashMap<>(writePermissions.getAllPresent(users));
        Map<String, String> usersByAlias = new HashMap<>();
        Sets.difference(users, permissions.keySet())
                .forEach(user -> usersByAlias.put("user" + usersByAlias.size(), user));
        if (!usersByAlias.isEmpty()) {
            String selection = usersByAlias.keySet().stream()
                    .map(alias -> alias + ": collaborators(login: $" + alias + ", first: 1) { edges { permission } }")
                    .collect(Collectors.joining("\n"));
            JsonNode repository = api.queryRepository(selection, usersByAlias);
            usersByAlias.forEach((alias, user) -> {
                boolean canWrite = WRITE_PERMISSIONS.contains(
                        repository.path(alias).at("/edges/0/permission").asText());
                permissions.put(user, canWrite);
                writePermissions.put(user, canWrite);
            });
        }
        return permissions;
    }

    private PullRequest parsePullRequest(JsonNode pull, Map<String, Boolean> permissions) {
        String headCommit = pull.path("headRefOid").asText();
        List<JsonNode> checks = readChecks(pull.path("statusCheckRollup"), headCommit);
        Optional<JsonNode> ownCheck = checks.stream()
                .filter(this::isOwnCheck)
                .max(Comparator.comparingLong(check -> check.path("databaseId").asLong()));
        ownCheck.ifPresent(check ->
                checkRunIdsByCommit.put(headCommit, check.path("databaseId").asLong()));
        JsonNode base = pull.path("baseRef");
        boolean baseProtected = base.path("branchProtectionRule").isObject()
                || base.at("/rules/nodes").findValuesAsText("type").contains("PULL_REQUEST");
        return new PullRequest(
                pull.path("number").asLong(),
                pull.path("url").asText(),
                pull.path("title").asText(),
                isOpen(pull),
                pull.path("isDraft").asBoolean(),
                new PullRequest.BaseBranch(
                        pull.path("baseRefName").asText(),
                        base.at("/target/oid").asText(),
                        baseProtected),
                pull.path("isCrossRepository").asBoolean()
                        ? null
                        : pull.path("headRefName").asText(),
                headCommit,
                findLabelEvent(pull)
                        .map(event -> new PullRequest.LabelEvent(
                                event.path("id").asText(),
                                getActor(event),
                                permissions.getOrDefault(getActor(event), false)))
                        .orElse(null),
                findUnmetRequirement(pull, checks),
                ownCheck.map(check -> new CommitStatus(
                                parseState(check),
                                check.path("title").asText(),
                                check.path("detailsUrl").asText()))
                        .orElse(null));
    }

    private List<JsonNode> readChecks(JsonNode rollup, String headCommit) {
        if (!rollup.at("/commit/oid").asText().equals(headCommit)) {
            return List.of();
        }
        if (!rollup.at("/contexts/pageInfo/hasNextPage").asBoolean()) {
            return Json.streamElements(rollup.at("/contexts/nodes")).toList();
        }
        return api.queryNodes(
                "object(expression: $commit) { ... on Commit { " + CHECKS_SELECTION + " } }",
                Map.of("commit", headCommit),
                "/object/statusCheckRollup/contexts");
    }

    private @Nullable String findUnmetRequirement(JsonNode pull, List<JsonNode> checkNodes) {
        List<BranchRules.Review> reviews = Json.streamElements(pull.at("/latestOpinionatedReviews/nodes"))
                .filter(review -> Set.of("APPROVED", "CHANGES_REQUESTED")
                        .contains(review.path("state").asText()))
                .map(review -> new BranchRules.Review(
                        review.at("/author/login").asText(),
                        review.path("state").asText().equals("APPROVED"),
                        review.at("/commit/oid").asText()))
                .toList();
        List<BranchRules.Check> checks = checkNodes.stream()
                .filter(check -> !isOwnCheck(check))
                .map(check -> new BranchRules.Check(
                        check.path("name").asText(check.path("context").asText()), getAppId(check), parseState(check)))
                .toList();
        String unmet = rules.get()
                .rules()
                .findUnmetRequirement(
                        pull.path("headRefOid").asText(),
                        pull.path("isCrossRepository").asBoolean(),
                        reviews,
                        checks);
        // The decision is null if the base branch requires no review.
        return unmet == null && !pull.path("reviewDecision").asText("APPROVED").equals("APPROVED")
                ? "GitHub requires a further review, such as that of a code owner"
                : unmet;
    }

    private boolean isOwnCheck(JsonNode check) {
        return check.path("name").asText().equals(CodeHost.STATUS_NAME) && getAppId(check) == api.app.getAppId();
    }

    private static long getAppId(JsonNode check) {
        return check.at("/checkSuite/app/databaseId").asLong();
    }

    /** GitHub shows a deleted account as "ghost". */
    private static String getActor(JsonNode event) {
        return event.at("/actor/login").asText("ghost");
    }

    private static boolean isOpen(JsonNode pull) {
        return pull.path("state").asText().equals("OPEN");
    }

    /** Parses the state of a commit status, or the conclusion of a check run, which is null until it completes. */
    private static CommitStatus.State parseState(JsonNode check) {
        return switch (check.path("state").asText(check.path("conclusion").asText("PENDING"))) {
            case "PENDING", "EXPECTED" -> CommitStatus.State.PENDING;
            case "SUCCESS", "NEUTRAL", "SKIPPED" -> CommitStatus.State.SUCCESS;
            case "CANCELLED" -> CommitStatus.State.CANCELLED;
            default -> CommitStatus.State.FAILURE;
        };
    }
}

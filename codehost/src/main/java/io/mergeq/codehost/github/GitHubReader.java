package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.LandingConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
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

    /** The rules that make a branch a destination of its own. Organizations apply others, as for signatures, to every branch. */
    private static final Set<String> PROTECTING_RULE_TYPES = Set.of(
            "DELETION",
            "UPDATE",
            "LOCK_BRANCH",
            "PULL_REQUEST",
            "MERGE_QUEUE",
            "REQUIRED_STATUS_CHECKS",
            "REQUIRED_DEPLOYMENTS",
            "WORKFLOWS",
            "CODE_SCANNING");

    private static final String BRANCH_SELECTION =
            "target { oid } branchProtectionRule { id } rules(first: 100) { pageInfo { hasNextPage } nodes { type } }";
    private static final String PULL_REQUEST_SELECTION = """
            number url title state isDraft isCrossRepository headRefName headRefOid baseRefName reviewDecision createdAt closedAt
            author { __typename login }
            baseRef { %s }
            """.formatted(BRANCH_SELECTION);
    private static final GitHubPager.Connection LABELS =
            new GitHubPager.Connection("/labels", "labels(%1$s) { %2$s nodes { name } }");
    private static final GitHubPager.Connection REVIEWS = new GitHubPager.Connection(
            "/latestOpinionatedReviews",
            "latestOpinionatedReviews(%1$s, writersOnly: true) { %2$s nodes { state submittedAt author { login } commit { oid } } }");
    private static final GitHubPager.Connection THREADS =
            new GitHubPager.Connection("/reviewThreads", "reviewThreads(%1$s) { %2$s nodes { isResolved } }");

    private final GitHubApi api;
    private final String label;
    private final Supplier<GitHubRules> rules;
    private final String messageSelection;
    private final GitHubActors actors;
    private final GitHubChecks checks;
    private final GitHubPager pager;
    private final Cache<String, Long> checkRunIdsByCommit;

    /** Creates a reader for the default branch. {@code pageListener} is called for each query that a batch needs besides its first. */
    GitHubReader(GitHubApi api, String label, LandingConfig landing, Runnable pageListener) {
        this(
                api,
                label,
                "",
                landing,
                new GitHubPager(api, pageListener),
                new GitHubActors(api, SETTINGS_MAX_AGE),
                CacheBuilder.newBuilder().maximumSize(MAX_CHECK_RUN_ID_COUNT).build());
    }

    private GitHubReader(
            GitHubApi api,
            String label,
            String branch,
            LandingConfig landing,
            GitHubPager pager,
            GitHubActors actors,
            Cache<String, Long> checkRunIdsByCommit) {
        this.pager = pager;
        this.api = api;
        this.label = label;
        this.checkRunIdsByCommit = checkRunIdsByCommit;
        this.rules =
                Suppliers.memoizeWithExpiration(() -> GitHubRules.readRules(api, branch, landing), SETTINGS_MAX_AGE);
        String mergeType = "(mergeType: " + landing.mergeMethod().name() + ") ";
        this.messageSelection = "viewerMergeHeadlineText" + mergeType + "viewerMergeBodyText" + mergeType;
        this.actors = actors;
        this.checks = new GitHubChecks(api, actors);
    }

    /** See {@link CodeHost#forBranch}. */
    GitHubReader forBranch(String branch, LandingConfig landing) {
        return new GitHubReader(api, label, branch, landing, pager, actors, checkRunIdsByCommit);
    }

    GitHubRules getRules() {
        return rules.get();
    }

    String getMainlineBranch() {
        return rules.get().branch();
    }

    /** Returns the id of mergeq's check run on {@code commit}, as of the latest read. */
    @Nullable
    Long findCheckRunId(String commit) {
        return checkRunIdsByCommit.getIfPresent(commit);
    }

    void recordCheckRunId(String commit, long id) {
        checkRunIdsByCommit.put(commit, id);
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
        GitHubRules current = rules.get();
        List<GitHubPager.Connection> connections =
                new ArrayList<>(List.of(LABELS, REVIEWS, GitHubTimeline.EVENTS, GitHubChecks.HEAD_CHECKS));
        if (current.needsResolvedThreads()) {
            connections.add(THREADS);
        }
        if (!current.rules().requiredChecks().isEmpty()) {
            connections.add(GitHubChecks.TEST_MERGE_CHECKS);
        }
        String selection = numbers.stream()
                .map(number -> GitHubPager.formatQuery(
                        number,
                        PULL_REQUEST_SELECTION
                                + messageSelection
                                + connections.stream()
                                        .map(connection -> connection.formatSelection(number, ""))
                                        .collect(Collectors.joining())))
                .collect(Collectors.joining());
        JsonNode repository = api.queryRepository(selection, Map.of());
        // A pull request that does not exist is null, but never absent.
        if (repository.size() < Set.copyOf(numbers).size()) {
            throw new CodeHostException("the response of GitHub omits some of the pull requests " + numbers);
        }
        List<JsonNode> pulls =
                Json.streamElements(repository).filter(JsonNode::isObject).toList();
        connections.forEach(
                connection -> pager.readRemainingPages(GitHubPager.ObjectType.PULL_REQUEST, pulls, connection));
        Set<String> writers = actors.collectWriters(pulls.stream()
                .flatMap(pull -> findLabelEvent(pull, label).stream())
                .map(event -> event.path("actor"))
                .toList());
        return pulls.stream()
                .map(pull -> parsePullRequest(pull, writers, current))
                .toList();
    }

    private static Optional<JsonNode> findLabelEvent(JsonNode pull, String label) {
        return isOpen(pull) && Json.containsName(pull.at("/labels/nodes"), label)
                ? new GitHubTimeline(pull).findLabelEvent(label)
                : Optional.empty();
    }

    private PullRequest parsePullRequest(JsonNode pull, Set<String> writers, GitHubRules current) {
        String headCommit = pull.path("headRefOid").asText();
        Optional<JsonNode> ownCheck = checks.listHeadChecks(pull).stream()
                .filter(checks::isOwnCheck)
                .max(Comparator.comparingLong(check -> check.path("databaseId").asLong()));
        Optional<JsonNode> labelEvent = findLabelEvent(pull, label);
        PullRequest.HeadHistory history = new GitHubTimeline(pull).computeHistory();
        String message = pull.path("viewerMergeHeadlineText").asText() + "\n\n"
                + pull.path("viewerMergeBodyText").asText().replace("\r\n", "\n");
        ownCheck.ifPresent(
                check -> recordCheckRunId(headCommit, check.path("databaseId").asLong()));

        return new PullRequest(
                pull.path("number").asLong(),
                /* version= */ "",
                pull.path("url").asText(),
                pull.path("title").asText(),
                pull.at("/author/login").asText(),
                isOpen(pull),
                pull.path("isDraft").asBoolean(),
                parseBranch(pull.path("baseRefName").asText(), pull.path("baseRef")),
                pull.path("isCrossRepository").asBoolean()
                        ? null
                        : pull.path("headRefName").asText(),
                headCommit,
                labelEvent
                        .map(event -> {
                            String login = GitHubActors.formatLogin(event.path("actor"));
                            return new PullRequest.LabelEvent(
                                    event.path("id").asText(),
                                    GitHubTimeline.parseTime(event.path("createdAt")),
                                    login,
                                    writers.contains(login),
                                    new GitHubTimeline(pull)
                                            .findReplacedBase(event)
                                            .orElse(null));
                        })
                        .orElse(null),
                labelEvent
                        .flatMap(queueEvent -> findLabelEvent(pull, CodeHostConfig.formatUrgentLabel(label)))
                        .map(event -> new PullRequest.UrgentLabel(
                                event.path("id").asText(), GitHubActors.formatLogin(event.path("actor"))))
                        .orElse(null),
                Json.containsName(pull.at("/labels/nodes"), CodeHostConfig.formatLowPriorityLabel(label)),
                labelEvent.isEmpty()
                        ? PullRequest.Requirements.NOT_READ
                        : new GitHubRequirements(pull, current, checks, actors).createRequirements(),
                () -> history,
                () -> message,
                ownCheck.map(check -> new CommitStatus(
                                GitHubChecks.parseState(check),
                                check.path("title").asText(),
                                check.path("detailsUrl").asText()))
                        .orElse(null));
    }

    String readHeadCommit(long number) {
        return Json.requireValue(
                        api.queryRepository("pullRequest(number: " + number + ") { headRefOid }", Map.of()),
                        "/pullRequest/headRefOid")
                .asText();
    }

    CodeHost.BranchUsage readBranchUsage(PullRequest pullRequest, String branch) {
        String childSelection =
                "pullRequests(%s, states: [OPEN], baseRefName: $branch) { pageInfo { hasNextPage endCursor } nodes { number } }";
        JsonNode repository = api.queryRepository(
                """
        deleteBranchOnMerge
        ref(qualifiedName: $ref) { %s associatedPullRequests(first: 2, states: [OPEN]) { nodes { number } } }
        %s""".formatted(BRANCH_SELECTION, childSelection.formatted("first: 100")),
                Map.of("ref", "refs/heads/" + branch, "branch", branch));
        PullRequest.BaseBranch head = parseBranch(branch, repository.path("ref"));
        if (head.isProtected() || head.commit().isEmpty()) {
            return CodeHost.BranchUsage.NONE;
        }
        if (!head.commit().equals(pullRequest.headCommit())) {
            return CodeHost.BranchUsage.MOVED;
        }
        Json.requireValue(repository, "/pullRequests/nodes");
        return new CodeHost.BranchUsage(
                listNumbers(api.listNodes(repository, childSelection, Map.of("branch", branch), "/pullRequests")),
                repository.path("deleteBranchOnMerge").asBoolean()
                        && listNumbers(Json.requireValue(repository, "/ref/associatedPullRequests/nodes")).stream()
                                .allMatch(number -> number == pullRequest.number()),
                /* moved= */ false);
    }

    Map<Long, String> listOpenBases(String headBranch) {
        String selection =
                "pullRequests(%s, states: [OPEN], headRefName: $branch) { pageInfo { hasNextPage endCursor } nodes { number isCrossRepository baseRefName } }";
        return api.queryNodes(selection, Map.of("branch", headBranch), "/pullRequests").stream()
                .filter(pull -> !pull.path("isCrossRepository").asBoolean())
                .collect(Collectors.toMap(
                        pull -> pull.path("number").asLong(),
                        pull -> Json.requireValue(pull, "/baseRefName").asText(),
                        (earlier, later) -> later));
    }

    private static List<Long> listNumbers(Iterable<JsonNode> nodes) {
        return Streams.stream(nodes).map(node -> node.path("number").asLong()).toList();
    }

    private static PullRequest.BaseBranch parseBranch(String name, JsonNode ref) {
        return new PullRequest.BaseBranch(
                name,
                ref.at("/target/oid").asText(),
                ref.path("branchProtectionRule").isObject()
                        || ref.at("/rules/pageInfo/hasNextPage").asBoolean()
                        || ref.at("/rules/nodes").findValuesAsText("type").stream()
                                .anyMatch(PROTECTING_RULE_TYPES::contains));
    }

    private static boolean isOpen(JsonNode pull) {
        return pull.path("state").asText().equals("OPEN");
    }
}

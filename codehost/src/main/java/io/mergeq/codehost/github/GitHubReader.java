package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.LandingConfig;
import java.time.Duration;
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

    private static final String BRANCH_SELECTION =
            "target { oid } branchProtectionRule { id } rules(first: 100) { nodes { type } }";

    private static final String PULL_REQUEST_SELECTION = """
            number url title state isDraft isCrossRepository headRefName headRefOid baseRefName reviewDecision
            author { login }
            baseRef { %s }
            labels(first: 100) { nodes { name } }
            latestOpinionatedReviews(first: 100, writersOnly: true) { nodes { state submittedAt author { login } commit { oid } } }
            """.formatted(BRANCH_SELECTION) + GitHubTimeline.SELECTION;

    private static final String THREADS_SELECTION =
            "reviewThreads(%s) { pageInfo { hasNextPage endCursor } nodes { isResolved } }";

    private final GitHubApi api;
    private final String label;
    private final Supplier<GitHubRules> rules;
    private final String messageSelection;
    private final GitHubActors actors;
    private final GitHubChecks checks;
    private final Cache<String, Long> checkRunIdsByCommit =
            CacheBuilder.newBuilder().maximumSize(MAX_CHECK_RUN_ID_COUNT).build();

    GitHubReader(GitHubApi api, String label, LandingConfig landing) {
        this.api = api;
        this.label = label;
        this.rules = Suppliers.memoizeWithExpiration(() -> GitHubRules.readRules(api, landing), SETTINGS_MAX_AGE);
        String mergeType = "(mergeType: " + landing.mergeMethod().name() + ") ";
        this.messageSelection = "viewerMergeHeadlineText" + mergeType + "viewerMergeBodyText" + mergeType;
        this.actors = new GitHubActors(api, SETTINGS_MAX_AGE);
        this.checks = new GitHubChecks(api, actors);
    }

    GitHubRules getRules() {
        return rules.get();
    }

    String getDefaultBranch() {
        return rules.get().defaultBranch();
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
        String fields = PULL_REQUEST_SELECTION
                + messageSelection
                + (current.needsResolvedThreads() ? THREADS_SELECTION.formatted("first: 100") : "")
                + (current.needsCodeOwners() ? " reviewRequests(first: 100) { nodes { asCodeOwner } } " : " ");
        String selection = numbers.stream()
                .map(number -> "pull" + number + ": pullRequest(number: " + number + ") { " + fields
                        + GitHubChecks.formatSelection(number) + " }")
                .collect(Collectors.joining("\n"));
        List<JsonNode> pulls = Json.streamElements(api.queryRepository(selection, Map.of()))
                .filter(JsonNode::isObject)
                .toList();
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
        List<JsonNode> checkNodes = checks.listLatestChecks(pull);
        Optional<JsonNode> ownCheck = checkNodes.stream()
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
                                    event.path("id").asText(), login, writers.contains(login));
                        })
                        .orElse(null),
                labelEvent
                        .flatMap(queueEvent -> findLabelEvent(pull, CodeHostConfig.formatUrgentLabel(label)))
                        .map(event -> new PullRequest.UrgentLabel(
                                event.path("id").asText(), GitHubActors.formatLogin(event.path("actor"))))
                        .orElse(null),
                labelEvent.isEmpty() ? PullRequest.Requirements.NOT_READ : readRequirements(pull, checkNodes, current),
                () -> history,
                () -> message,
                ownCheck.map(check -> new CommitStatus(
                                GitHubChecks.parseState(check),
                                check.path("title").asText(),
                                check.path("detailsUrl").asText()))
                        .orElse(null));
    }

    private PullRequest.Requirements readRequirements(JsonNode pull, List<JsonNode> checkNodes, GitHubRules current) {
        List<BranchRules.Review> reviews = Json.streamElements(pull.at("/latestOpinionatedReviews/nodes"))
                .filter(review -> Set.of("APPROVED", "CHANGES_REQUESTED")
                        .contains(review.path("state").asText()))
                .map(review -> {
                    long time = GitHubTimeline.parseTime(review.path("submittedAt"));
                    return new BranchRules.Review(
                            review.at("/author/login").asText(),
                            review.path("state").asText().equals("APPROVED"),
                            review.at("/commit/oid").asText(),
                            new GitHubTimeline(pull).findBaseBranch(time),
                            time);
                })
                .toList();
        List<BranchRules.Check> results = checkNodes.stream()
                .filter(check -> !checks.isOwnCheck(check))
                .map(checks::parseCheck)
                .toList();
        String headCommit = pull.path("headRefOid").asText();
        boolean fromFork = pull.path("isCrossRepository").asBoolean();
        Optional<String> obstacle = findReviewObstacle(pull, current);
        return new PullRequest.Requirements(
                reviews,
                counted -> Optional.ofNullable(
                                current.rules().findUnmetRequirement(headCommit, fromFork, counted, results))
                        .or(() -> obstacle));
    }

    /** {@code reviewDecision} is null for a base that requires no review, and can be null although a ruleset requires one. */
    private Optional<String> findReviewObstacle(JsonNode pull, GitHubRules current) {
        if (current.needsResolvedThreads() && hasUnresolvedThread(pull)) {
            return Optional.of("a review thread is unresolved");
        }
        if (pull.path("reviewRequests").findValuesAsText("asCodeOwner").contains("true")
                && !pull.path("reviewDecision").isTextual()) {
            return Optional.of("the review of a code owner is missing");
        }
        boolean needsDecision = current.needsReviewDecision()
                && pull.path("baseRefName").asText().equals(current.defaultBranch());
        return pull.path("reviewDecision")
                        .asText(needsDecision ? "" : "APPROVED")
                        .equals("APPROVED")
                ? Optional.empty()
                : Optional.of("GitHub requires a further review, such as that of a code owner or of the last push");
    }

    private boolean hasUnresolvedThread(JsonNode pull) {
        List<JsonNode> threads = pull.at("/reviewThreads/pageInfo/hasNextPage").asBoolean()
                ? api.queryNodes(
                        "pullRequest(number: " + pull.path("number").asLong() + ") { " + THREADS_SELECTION + " }",
                        Map.of(),
                        "/pullRequest/reviewThreads")
                : Json.streamElements(pull.at("/reviewThreads/nodes")).toList();
        return threads.stream().anyMatch(thread -> !thread.path("isResolved").asBoolean());
    }

    CodeHost.BranchUsage readBranchUsage(PullRequest pullRequest, String branch) {
        JsonNode repository = api.queryRepository(
                """
        deleteBranchOnMerge
        ref(qualifiedName: $ref) { %s associatedPullRequests(first: 2, states: [OPEN]) { nodes { number } } }
        pullRequests(first: 100, states: [OPEN], baseRefName: $branch) { pageInfo { hasNextPage } nodes { number } }""".formatted(BRANCH_SELECTION), Map.of("ref", "refs/heads/" + branch, "branch", branch));
        PullRequest.BaseBranch head = parseBranch(branch, repository.path("ref"));
        if (head.isProtected() || !head.commit().equals(pullRequest.headCommit())) {
            return CodeHost.BranchUsage.NONE;
        }
        return new CodeHost.BranchUsage(
                listNumbers(repository.path("pullRequests")),
                repository.path("deleteBranchOnMerge").asBoolean()
                        && !repository.at("/pullRequests/pageInfo/hasNextPage").asBoolean()
                        && listNumbers(repository.at("/ref/associatedPullRequests")).stream()
                                .allMatch(number -> number == pullRequest.number()));
    }

    private static List<Long> listNumbers(JsonNode connection) {
        return Json.streamElements(connection.path("nodes"))
                .map(node -> node.path("number").asLong())
                .toList();
    }

    private static PullRequest.BaseBranch parseBranch(String name, JsonNode ref) {
        return new PullRequest.BaseBranch(
                name,
                ref.at("/target/oid").asText(),
                ref.path("branchProtectionRule").isObject()
                        || ref.at("/rules/nodes").findValuesAsText("type").contains("PULL_REQUEST"));
    }

    private static boolean isOpen(JsonNode pull) {
        return pull.path("state").asText().equals("OPEN");
    }
}

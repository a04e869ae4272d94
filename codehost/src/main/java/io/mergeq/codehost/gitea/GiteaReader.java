package io.mergeq.codehost.gitea;

import static io.mergeq.codehost.gitea.ConcurrentReads.startRead;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.LandingConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads pull requests from Gitea, with four requests in three round trips for a labelled one. Thread-safe. */
final class GiteaReader {
    /** How long an edit of the branch protection or of a user's permission can go unnoticed. */
    private static final Duration SETTINGS_MAX_AGE = Duration.ofSeconds(2);

    private final GiteaApi api;
    private final String label;
    private final String branch;
    private final LandingConfig landing;
    private final Supplier<String> botName;
    private final GiteaWriters writers;
    private final GiteaMessages messages;
    private volatile Supplier<GiteaRules> rules;

    /** Creates a reader for the default branch. */
    GiteaReader(GiteaApi api, String label, LandingConfig landing) {
        this(api, label, "", landing, Suppliers.memoize(api::readUserName), new GiteaWriters(api, SETTINGS_MAX_AGE));
    }

    private GiteaReader(
            GiteaApi api,
            String label,
            String branch,
            LandingConfig landing,
            Supplier<String> botName,
            GiteaWriters writers) {
        this.api = api;
        this.label = label;
        this.branch = branch;
        this.landing = landing;
        this.rules = createRulesCache(api, branch, landing);
        this.botName = botName;
        this.writers = writers;
        this.messages = new GiteaMessages(api, landing.mergeMethod());
    }

    /** See {@link CodeHost#forBranch}. */
    GiteaReader forBranch(String otherBranch, LandingConfig otherLanding) {
        return new GiteaReader(api, label, otherBranch, otherLanding, botName, writers);
    }

    private static Supplier<GiteaRules> createRulesCache(GiteaApi api, String branch, LandingConfig landing) {
        return Suppliers.memoizeWithExpiration(() -> GiteaRules.readRules(api, branch, landing), SETTINGS_MAX_AGE);
    }

    GiteaRules getRules() {
        return rules.get();
    }

    String getMainlineBranch() {
        return !branch.isEmpty() ? branch : rules.get().branch();
    }

    String readSettingsVersion() {
        return rules.get().formatVersion() + new TreeSet<>(writers.getAssignees());
    }

    Optional<PullRequest> readPullRequest(long number) {
        Optional<JsonNode> pull = api.repository.findJson("/pulls/" + number);
        if (pull.isEmpty()) {
            // Status 404 can come from a proxy or from a loss of access, which must not cancel a change.
            api.readDefaultBranch();
            pull = api.repository.findJson("/pulls/" + number);
        }
        return pull.map(json -> readDetails(number, json));
    }

    private PullRequest readDetails(long number, JsonNode pull) {
        if (branch.isEmpty() && !pull.at("/base/repo/default_branch").asText().equals(getMainlineBranch())) {
            rules = createRulesCache(api, branch, landing);
        }
        boolean open = Json.requireValue(pull, "/state").asText().equals("open");
        String headCommit = pull.at("/head/sha").asText();
        String headBranch = findHeadBranch(pull);
        Supplier<PullRequest.BaseBranch> base = startRead(() -> readBaseBranch(pull.path("base")));
        Supplier<List<JsonNode>> statuses = headCommit.isEmpty() ? List::of : startRead(() -> readStatuses(headCommit));
        Supplier<GiteaTimeline> timeline = Suppliers.memoize(new GiteaTimelineReader(api, pull)::readTimeline);
        boolean labelled = open && Json.containsName(pull.path("labels"), label);

        List<JsonNode> reviews = labelled ? readReviews(number, timeline) : List.of();
        PullRequest.LabelEvent labelEvent = null;
        PullRequest.Requirements requirements = PullRequest.Requirements.NOT_READ;
        if (labelled) {
            labelEvent = timeline.get()
                    .findLabelEvent(label)
                    .map(event -> new PullRequest.LabelEvent(
                            event.path("id").asText(),
                            GiteaTimeline.parseCreationTime(event).getEpochSecond(),
                            event.at("/user/login").asText(),
                            writers.canWrite(pull, timeline.get(), event),
                            timeline.get()
                                    .findReplacedBase(event.path("id").asLong(), botName.get())
                                    .orElse(null)))
                    // An imported pull request has labels without events.
                    .orElse(new PullRequest.LabelEvent("", 0, "an unknown user", /* userCanWrite= */ false));
            requirements = readRequirements(pull, timeline.get(), reviews, statuses.get());
        }
        return new PullRequest(
                number,
                pull.path("updated_at").asText(),
                pull.path("html_url").asText(),
                pull.path("title").asText(),
                pull.at("/user/login").asText(),
                open,
                pull.path("draft").asBoolean(),
                base.get(),
                headBranch,
                headCommit,
                labelEvent,
                labelled ? findUrgentLabel(pull, timeline.get()) : null,
                Json.containsName(pull.path("labels"), CodeHostConfig.formatLowPriorityLabel(label)),
                requirements,
                () -> timeline.get().computeHistory(open, headCommit, botName.get()),
                () -> messages.composeMessage(pull, reviews, getMainlineBranch()),
                statuses.get().stream()
                        .filter(GiteaReader::isOwnStatus)
                        .findFirst()
                        .map(status -> new CommitStatus(
                                parseState(status),
                                status.path("description").asText(),
                                status.path("target_url").asText()))
                        .orElse(null));
    }

    /** An update moves a status to another page. It is then missing, and one of its neighbors is repeated. */
    private List<JsonNode> readStatuses(String commit) {
        List<JsonNode> statuses = api.listPages("/commits/" + commit + "/status", "/statuses");
        if (Set.copyOf(statuses).size() < statuses.size()) {
            throw new CodeHostException("the statuses of commit " + commit + " changed between two pages");
        }
        return statuses;
    }

    /** Reads the reviews before {@code timeline}, so that it holds their events. An empty list must agree with it. */
    private List<JsonNode> readReviews(long number, Supplier<GiteaTimeline> timeline) {
        String path = "/pulls/" + number + "/reviews";
        List<JsonNode> reviews = api.listPages(path);
        return reviews.isEmpty() && timeline.get().hasEverHadReview() ? api.listPages(path) : reviews;
    }

    private PullRequest.@Nullable UrgentLabel findUrgentLabel(JsonNode pull, GiteaTimeline timeline) {
        String name = CodeHostConfig.formatUrgentLabel(label);
        return timeline.findLabelEvent(name)
                .filter(event -> Json.containsName(pull.path("labels"), name))
                .map(event -> new PullRequest.UrgentLabel(
                        event.path("id").asText(), event.at("/user/login").asText()))
                .orElse(null);
    }

    /** Readers can push to {@code refs/for/BRANCH}, which creates a pull request whose head is not a branch. */
    static @Nullable String findHeadBranch(JsonNode pull) {
        String ref = pull.at("/head/ref").asText();
        return pull.at("/head/repo_id").equals(pull.at("/base/repo_id")) && !ref.startsWith("refs/") ? ref : null;
    }

    private PullRequest.BaseBranch readBaseBranch(JsonNode base) {
        String name = base.path("ref").asText();
        String commit = base.path("sha").asText();
        if (name.equals(getMainlineBranch())) {
            return new PullRequest.BaseBranch(name, commit, /* isProtected= */ true);
        }
        return api.repository
                .findJson(GiteaApi.formatBranchPath(name))
                .map(json -> new PullRequest.BaseBranch(name, commit, GiteaApi.isProtected(json)))
                // If the base had a tip, it was deleted just now or status 404 is wrong. A base without a tip is read
                // again.
                .orElse(new PullRequest.BaseBranch(name, "", /* isProtected= */ !commit.isEmpty()));
    }

    private PullRequest.Requirements readRequirements(
            JsonNode pull, GiteaTimeline timeline, List<JsonNode> reviewNodes, List<JsonNode> statuses) {
        GiteaRules protection = rules.get();
        List<String> obstacles = new ArrayList<>(listOpenDependencies(pull, timeline));
        // Gitea closes the pull request only some time after the deletion. A head from refs/for/BRANCH has no label.
        if (pull.at("/head/ref").asText().startsWith("refs/")
                && !pull.at("/head/label").asText().isEmpty()
                && pull.at("/head/repo").isObject()) {
            obstacles.add("its branch was deleted");
        }
        List<BranchRules.Review> reviews = new ArrayList<>();
        for (JsonNode review : reviewNodes) {
            // Only the latest review of a user is official. The field "stale" lags a push, so commits are compared.
            if (!(review.path("official").asBoolean() || isDisplacedObjection(review, reviewNodes, timeline))
                    || review.path("dismissed").asBoolean()) {
                continue;
            }
            String state = review.path("state").asText();
            String reviewer =
                    review.at("/user/login").asText(review.at("/team/name").asText());
            long time = timeline.findReviewTime(review.path("id").asLong());

            String baseBranch = time == 0
                    ? ""
                    : timeline.findBaseBranch(time, pull.at("/base/ref").asText());
            if (baseBranch.equals(protection.branch())
                    ? timeline.findReplacedBase(time, botName.get()).isPresent()
                    : timeline.hasReplacedBase(time, botName.get())) {
                baseBranch = "";
            }
            // A review against another branch is official by that branch's rule.
            boolean approved = state.equals("APPROVED")
                    && (protection.isKnownApprover(reviewer) || baseBranch.equals(protection.branch()));
            if (approved || state.equals("REQUEST_CHANGES")) {
                reviews.add(new BranchRules.Review(
                        reviewer,
                        approved,
                        review.path("commit_id").asText(),
                        baseBranch,
                        time,
                        timeline.findWallTime(time),
                        protection.countsStaleApprovals()
                                || !review.path("stale").asBoolean()));
            } else if (state.equals("REQUEST_REVIEW") && protection.blocksOnReviewRequests()) {
                obstacles.add("the requested review by " + reviewer + " is missing");
            }
        }
        List<BranchRules.Check> checks = statuses.stream()
                .filter(status -> !isOwnStatus(status))
                .map(status -> new BranchRules.Check(status.path("context").asText(), 0, parseState(status)))
                .toList();
        String headCommit = pull.at("/head/sha").asText();
        boolean fromFork = findHeadBranch(pull) == null;
        // An approval of any commit ends a request, such as that for a code owner, and a push does not renew it.
        List<String> requestedApprovers = reviewNodes.stream()
                .filter(review -> protection.blocksOnReviewRequests()
                        && review.path("official").asBoolean()
                        && review.path("state").asText().equals("APPROVED"))
                .map(review -> review.at("/user/login").asText())
                .filter(user -> timeline.hasRequestedReview(user)
                        && writers.getAssignees().contains(user))
                .toList();
        return new PullRequest.Requirements(
                reviews,
                counted -> obstacles.stream()
                        .findFirst()
                        .or(() -> Optional.ofNullable(
                                protection.rules().findUnmetRequirement(headCommit, fromFork, counted, checks)))
                        .or(() -> requestedApprovers.stream()
                                .filter(user -> counted.stream()
                                        .noneMatch(review ->
                                                review.user().equals(user) && review.approvesCommit(headCommit)))
                                .findFirst()
                                .map(user -> "the latest commit lacks the requested approval by " + user)),
                protection
                                .rules()
                                .describeMissingApprovals(
                                        headCommit,
                                        fromFork,
                                        Lists.transform(reviews, review -> review.applyToCommit(headCommit)))
                        != null,
                /* codeOwners= */ null);
    }

    /** A later request for a review, which the author can make, takes the official status from a request for changes. */
    private boolean isDisplacedObjection(JsonNode review, List<JsonNode> reviews, GiteaTimeline timeline) {
        String user = review.at("/user/login").asText();
        long id = review.path("id").asLong();
        return review.path("state").asText().equals("REQUEST_CHANGES")
                && timeline.hasRequestedReviewAfter(user, timeline.findReviewTime(id))
                && writers.getAssignees().contains(user)
                && reviews.stream()
                        .noneMatch(later -> later.path("id").asLong() > id
                                && later.at("/user/login").asText().equals(user)
                                && later.path("state").asText().equals("APPROVED"));
    }

    private List<String> listOpenDependencies(JsonNode pull, GiteaTimeline timeline) {
        Optional<Boolean> enabled = rules.get().usesDependencies();
        if (!timeline.hasEverHadDependency() || !enabled.orElse(true)) {
            return List.of();
        }
        String path = "/issues/" + pull.path("number").asLong() + "/dependencies";
        // Only status 404 of this route shows that the server's default disables dependencies.
        if (enabled.isEmpty() && api.repository.findJsonTwice(path + "?limit=1").isEmpty()) {
            return List.of();
        }
        List<JsonNode> issues = api.listPages(path);
        return issues.stream()
                .filter(issue -> !isClosed(issue))
                .flatMap(issue -> describeDependency(issue, issues.size(), timeline).stream())
                .toList();
    }

    /** The list has an empty element for an issue that the queue's account cannot read. The timeline then has its state. */
    private static Optional<String> describeDependency(JsonNode issue, int dependencyCount, GiteaTimeline timeline) {
        if (issue.path("repository").isObject()) {
            return Optional.of(
                    "it depends on " + issue.at("/repository/full_name").asText() + "#"
                            + issue.path("number").asLong() + ", which is open");
        }
        List<JsonNode> linkedIssues = timeline.listLinkedIssues();
        return linkedIssues.size() >= dependencyCount && linkedIssues.stream().allMatch(GiteaReader::isClosed)
                ? Optional.empty()
                : Optional.of(
                        "it depends on an issue that may be open, in a repository that the queue's account cannot read");
    }

    private static boolean isClosed(JsonNode issue) {
        return issue.path("state").asText().equals("closed");
    }

    private static boolean isOwnStatus(JsonNode status) {
        return status.path("context").asText().equals(CodeHost.STATUS_NAME);
    }

    private static CommitStatus.State parseState(JsonNode status) {
        return switch (status.path("status").asText()) {
            case "pending" -> CommitStatus.State.PENDING;
            case "success", "skipped" -> CommitStatus.State.SUCCESS;
            case "error" -> CommitStatus.State.CANCELLED;
            default -> CommitStatus.State.FAILURE;
        };
    }

    static String formatState(CommitStatus.State state) {
        return state == CommitStatus.State.CANCELLED ? "error" : Ascii.toLowerCase(state.name());
    }
}

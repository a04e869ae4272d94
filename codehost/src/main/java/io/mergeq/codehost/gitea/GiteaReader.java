package io.mergeq.codehost.gitea;

import static io.mergeq.codehost.gitea.ConcurrentReads.startRead;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads pull requests from Gitea, with four requests in two round trips for a labelled one. Thread-safe. */
final class GiteaReader {
    /** How long an edit of the branch protection or of a user's permission can go unnoticed. */
    private static final Duration SETTINGS_MAX_AGE = Duration.ofSeconds(2);

    private final GiteaApi api;
    private final String label;
    private final Supplier<GiteaRules> rules;
    private final Supplier<Set<String>> writers;

    GiteaReader(GiteaApi api, String label) {
        this.api = api;
        this.label = label;
        this.rules = Suppliers.memoizeWithExpiration(() -> GiteaRules.readRules(api), SETTINGS_MAX_AGE);
        // The possible assignees are the writers, including those whose team has permissions by unit.
        this.writers = Suppliers.memoizeWithExpiration(
                () -> Json.streamElements(api.repository.getJson("/assignees"))
                        .map(user -> user.path("login").asText())
                        .collect(Collectors.toSet()),
                SETTINGS_MAX_AGE);
    }

    String getDefaultBranch() {
        return rules.get().defaultBranch();
    }

    Optional<PullRequest> readPullRequest(long number) {
        Optional<JsonNode> pull = api.repository.findJson("/pulls/" + number);
        if (pull.isEmpty()) {
            // This throws if status 404 came from a proxy or from a loss of access, which must not cancel a change.
            api.readDefaultBranch();
        }
        return pull.map(json -> readDetails(number, json));
    }

    private PullRequest readDetails(long number, JsonNode pull) {
        boolean open = Json.requireValue(pull, "/state").asText().equals("open");
        String headCommit = pull.at("/head/sha").asText();
        String headBranch = findHeadBranch(pull);
        Supplier<PullRequest.BaseBranch> base = startRead(() -> readBaseBranch(pull.path("base")));
        Supplier<List<JsonNode>> statuses = headCommit.isEmpty()
                ? List::of
                : startRead(() -> api.listPages("/commits/" + headCommit + "/status", "/statuses"));
        PullRequest.LabelEvent labelEvent = null;
        String unmetRequirement = null;
        if (open && Json.containsName(pull.path("labels"), label)) {
            Supplier<Set<String>> writerNames = startRead(writers);
            Supplier<List<JsonNode>> reviews = startRead(() -> api.listPages("/pulls/" + number + "/reviews"));
            // Without a page number, Gitea returns the whole timeline.
            JsonNode timeline = api.repository.getJson("/issues/" + number + "/timeline");
            labelEvent = findLabelEvent(timeline, writerNames.get());
            unmetRequirement = findUnmetRequirement(pull, timeline, reviews.get(), statuses.get());
        }
        return new PullRequest(
                number,
                pull.path("html_url").asText(),
                pull.path("title").asText(),
                open,
                pull.path("draft").asBoolean(),
                base.get(),
                headBranch,
                headCommit,
                labelEvent,
                unmetRequirement,
                statuses.get().stream()
                        .filter(GiteaReader::isOwnStatus)
                        .findFirst()
                        .map(status -> new CommitStatus(
                                parseState(status),
                                status.path("description").asText(),
                                status.path("target_url").asText()))
                        .orElse(null));
    }

    /** Readers can push to {@code refs/for/BRANCH}, which creates a pull request whose head is not a branch. */
    private static @Nullable String findHeadBranch(JsonNode pull) {
        String ref = pull.at("/head/ref").asText();
        return pull.at("/head/repo_id").equals(pull.at("/base/repo_id")) && !ref.startsWith("refs/") ? ref : null;
    }

    private PullRequest.BaseBranch readBaseBranch(JsonNode base) {
        String name = base.path("ref").asText();
        boolean isProtected = name.equals(getDefaultBranch())
                || api.repository
                        .findJson(GiteaApi.formatBranchPath(name))
                        .map(branch -> branch.path("protected").asBoolean())
                        .orElse(false);
        return new PullRequest.BaseBranch(name, base.path("sha").asText(), isProtected);
    }

    private PullRequest.@Nullable LabelEvent findLabelEvent(JsonNode timeline, Set<String> writerNames) {
        // The body of a label's addition is "1".
        return Json.streamElements(timeline)
                .filter(event -> event.at("/label/name").asText().equals(label)
                        && event.path("body").asText().equals("1"))
                .max(Comparator.comparingLong(event -> event.path("id").asLong()))
                .map(event -> {
                    String user = event.at("/user/login").asText();
                    return new PullRequest.LabelEvent(event.path("id").asText(), user, writerNames.contains(user));
                })
                .orElse(null);
    }

    private @Nullable String findUnmetRequirement(
            JsonNode pull, JsonNode timeline, List<JsonNode> reviewNodes, List<JsonNode> statuses) {
        GiteaRules protection = rules.get();
        Set<Long> directReviewIds = collectDirectReviewIds(pull, timeline);
        List<BranchRules.Review> reviews = new ArrayList<>();
        for (JsonNode review : reviewNodes) {
            // Only the latest review of a user is official. The field "stale" lags a push, so commits are compared.
            if (!review.path("official").asBoolean() || review.path("dismissed").asBoolean()) {
                continue;
            }
            String state = review.path("state").asText();
            String reviewer =
                    review.at("/user/login").asText(review.at("/team/name").asText());
            boolean approved = state.equals("APPROVED")
                    && (protection.isKnownApprover(reviewer)
                            || directReviewIds.contains(review.path("id").asLong()));
            if (approved || state.equals("REQUEST_CHANGES")) {
                reviews.add(new BranchRules.Review(
                        reviewer, approved, review.path("commit_id").asText()));
            } else if (state.equals("REQUEST_REVIEW") && protection.blocksOnReviewRequests()) {
                return "the requested review by " + reviewer + " is missing";
            }
        }
        List<BranchRules.Check> checks = statuses.stream()
                .filter(status -> !isOwnStatus(status))
                .map(status -> new BranchRules.Check(status.path("context").asText(), 0, parseState(status)))
                .toList();
        return protection
                .rules()
                .findUnmetRequirement(pull.at("/head/sha").asText(), findHeadBranch(pull) == null, reviews, checks);
    }

    /** Returns the reviews made while the base was the default branch. Others are official by another branch's rule. */
    private Set<Long> collectDirectReviewIds(JsonNode pull, JsonNode timeline) {
        Set<Long> ids = new HashSet<>();
        for (JsonNode event : timeline) {
            if (event.path("type").asText().equals("change_target_branch")) {
                ids.clear();
            } else if (event.path("type").asText().equals("review")) {
                ids.add(event.path("review_id").asLong());
            }
        }
        return pull.at("/base/ref").asText().equals(getDefaultBranch()) ? ids : Set.of();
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

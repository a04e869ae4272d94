package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.PullRequest;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Applies {@code rules} to the reviews and checks of {@code pull}, which has all pages of its connections. */
record GitHubRequirements(JsonNode pull, GitHubRules rules, GitHubChecks checks, GitHubActors actors) {
    PullRequest.Requirements createRequirements() {
        List<BranchRules.Check> results = Stream.concat(
                        checks.listHeadChecks(pull).stream(), checks.listTestMergeChecks(pull).stream())
                .filter(check -> !checks.isOwnCheck(check)
                        && rules.rules().requiredChecks().stream()
                                .anyMatch(required -> required.name().equals(GitHubChecks.getName(check))))
                .map(checks::parseCheck)
                .toList();
        String headCommit = pull.path("headRefOid").asText();
        boolean fromFork = pull.path("isCrossRepository").asBoolean();
        BranchRules required = new BranchRules(
                rules.rules().approvalCount() + (needsExtraApproval() ? 1 : 0),
                rules.rules().requiredChecks());
        Optional<String> obstacle = findReviewObstacle();
        return new PullRequest.Requirements(
                listReviews(),
                counted -> Optional.ofNullable(required.findUnmetRequirement(headCommit, fromFork, counted, results))
                        .or(() -> obstacle),
                /* needsNewVersion= */ false,
                rules.needsCodeOwners() ? this::hasOwnerApproved : null);
    }

    private List<BranchRules.Review> listReviews() {
        GitHubTimeline timeline = new GitHubTimeline(pull);
        return Json.streamElements(pull.at("/latestOpinionatedReviews/nodes"))
                .filter(review -> Set.of("APPROVED", "CHANGES_REQUESTED")
                        .contains(review.path("state").asText()))
                .map(review -> {
                    long time = GitHubTimeline.parseTime(review.path("submittedAt"));
                    String baseBranch = timeline.findBaseBranch(time);
                    boolean isBaseUnknown = baseBranch.equals(rules.branch())
                            ? timeline.findReplacedBase(time).isPresent()
                            : timeline.hasReplacedBase(time);
                    return new BranchRules.Review(
                            review.at("/author/login").asText(),
                            review.path("state").asText().equals("APPROVED"),
                            review.at("/commit/oid").asText(),
                            isBaseUnknown ? "" : baseBranch,
                            time,
                            Instant.ofEpochSecond(time),
                            rules.keepsApprovals());
                })
                .toList();
    }

    /** No field says whether an App opened the pull request for a person, so only GitHub's decision waives the approval. */
    private boolean needsExtraApproval() {
        return rules.needsExtraApproval() && GitHubActors.isApp(pull.path("author")) && !isApprovedByGitHub();
    }

    /** {@code reviewDecision} is null for a base that requires no review, and can be null although a ruleset requires one. */
    private Optional<String> findReviewObstacle() {
        if (Json.streamElements(pull.at("/reviewThreads/nodes"))
                .anyMatch(thread -> !thread.path("isResolved").asBoolean())) {
            return Optional.of("a review thread is unresolved");
        }
        return pull.path("reviewDecision")
                        .asText(rules.needsReviewDecision() && targetsMainline() ? "" : "APPROVED")
                        .equals("APPROVED")
                ? Optional.empty()
                : Optional.of("GitHub requires a further review, such as that of a code owner or of the last push");
    }

    /**
     * An address, a hidden team or a user who cannot approve is matched with no reviewer. GitHub's decision then stands in, but it
     * names no commit, so it counts only if each approval that GitHub has is among {@code approvals}.
     */
    private boolean hasOwnerApproved(String owner, List<BranchRules.Review> approvals) {
        if (owner.startsWith("@")) {
            String name = owner.substring(1);
            if (approvals.stream()
                    .map(BranchRules.Review::user)
                    .anyMatch(user ->
                            name.contains("/") ? actors.isTeamMember(name, user) : name.equalsIgnoreCase(user))) {
                return true;
            }
            if (!name.contains("/")
                    && !name.equalsIgnoreCase(pull.at("/author/login").asText())
                    && actors.isWriter(name)) {
                return false;
            }
        }
        return isApprovedByGitHub() && approvals.containsAll(listReviews());
    }

    private boolean isApprovedByGitHub() {
        return targetsMainline() && pull.path("reviewDecision").asText().equals("APPROVED");
    }

    private boolean targetsMainline() {
        return pull.path("baseRefName").asText().equals(rules.branch());
    }
}

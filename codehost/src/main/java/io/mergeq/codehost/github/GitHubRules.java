package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.config.LandingConfig;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * What the rulesets and the classic branch protection of a queue's branch require together.
 *
 * @param needsCodeOwners whether code owners must approve
 * @param needsReviewDecision whether a rule applies that only GitHub's {@code reviewDecision} reflects
 * @param needsExtraApproval whether a pull request that is attributed to no person needs one more approval
 * @param needsResolvedThreads whether every review thread must be resolved
 * @param keepsApprovals whether an approval still counts after a push
 */
record GitHubRules(
        String branch,
        BranchRules rules,
        boolean needsCodeOwners,
        boolean needsReviewDecision,
        boolean needsExtraApproval,
        boolean needsResolvedThreads,
        boolean keepsApprovals,
        List<String> unsupportedRules) {
    private static final String CLASSIC_SELECTION = """
            requiresApprovingReviews requiredApprovingReviewCount requiresCodeOwnerReviews requireLastPushApproval dismissesStaleReviews
            requiresConversationResolution requiresStatusChecks requiredStatusCheckContexts
            requiresDeployments requiresLinearHistory requiresCommitSignatures lockBranch restrictsPushes
            bypassPullRequestAllowances(first: 100) { nodes { actor { ... on App { databaseId } } } }
            pushAllowances(first: 100) { nodes { actor { ... on App { databaseId } } } }""";
    private static final String BRANCH_SELECTION =
            "name rules(first: 100) { nodes { type } } branchProtectionRule { " + CLASSIC_SELECTION + " }";

    /** A landing cannot violate these rules. The App's bypass of {@code update} is what permits its pushes. */
    private static final Set<String> SATISFIED_TYPES = Set.of(
            "creation",
            "update",
            "deletion",
            "non_fast_forward",
            "branch_name_pattern",
            "tag_name_pattern",
            "copilot_code_review");

    /** {@code strict_required_status_checks_policy} is met because every build includes the latest mainline. */
    private static final Pattern KNOWN_PARAMETER = Pattern.compile(
            "allowed_merge_methods|dismiss_stale_reviews_on_push|dismissal_restriction|require_code_owner_review|require_last_push_approval"
                    + "|required_(approving_review_count|review_thread_resolution|reviewers|status_checks)|automatic_copilot_code_review_enabled"
                    + "|do_not_enforce_on_create|strict_required_status_checks_policy|require_extra_approval_for_unattributed_changes");

    /** Reads the rules of {@code branchName}, or if that is empty of the default branch. */
    static GitHubRules readRules(GitHubApi api, String branchName, LandingConfig landing) {
        JsonNode repository = api.queryRepository(
                "mergeCommitAllowed squashMergeAllowed "
                        + (branchName.isEmpty() ? "defaultBranchRef" : "ref(qualifiedName: $ref)") + " { "
                        + BRANCH_SELECTION + " }",
                branchName.isEmpty() ? Map.of() : Map.of("ref", "refs/heads/" + branchName));
        String pointer = branchName.isEmpty() ? "/defaultBranchRef" : "/ref";
        String name = Json.requireValue(repository, pointer + "/name").asText();
        JsonNode classic = repository.at(pointer + "/branchProtectionRule");
        List<JsonNode> rules = api.listBranchRules(name);
        requireCompleteList(rules, repository.at(pointer + "/rules"));
        int approvalCount = classic.path("requiresApprovingReviews").asBoolean()
                ? classic.path("requiredApprovingReviewCount").asInt()
                : 0;
        List<BranchRules.RequiredCheck> checks = new ArrayList<>();
        List<String> unsupported = new ArrayList<>(listUnsupportedClassicRules(classic, api.app.getAppId(), landing));
        if (!repository
                .path(
                        landing.mergeMethod() == LandingConfig.MergeMethod.MERGE
                                ? "mergeCommitAllowed"
                                : "squashMergeAllowed")
                .asBoolean()) {
            unsupported.add("the repository's ban of the merge method " + landing.mergeMethod());
        }
        for (JsonNode rule : rules) {
            approvalCount = Math.max(
                    approvalCount,
                    rule.at("/parameters/required_approving_review_count").asInt());
            rule.at("/parameters/required_status_checks").forEach(check -> checks.add(parseCheck(check)));
            listUnsupportedParts(rule, landing)
                    .forEach(part -> unsupported.add(
                            part + " of ruleset " + rule.path("ruleset_id").asLong()));
        }
        BiPredicate<String, String> isEnabled =
                (classicField, parameter) -> classic.path(classicField).asBoolean()
                        || rules.stream()
                                .anyMatch(rule ->
                                        rule.path("parameters").path(parameter).asBoolean());
        boolean needsLastPushApproval = isEnabled.test("requireLastPushApproval", "require_last_push_approval");
        return new GitHubRules(
                name,
                new BranchRules(approvalCount, checks),
                isEnabled.test("requiresCodeOwnerReviews", "require_code_owner_review"),
                needsLastPushApproval,
                approvalCount > 0 && isEnabled.test("", "require_extra_approval_for_unattributed_changes"),
                isEnabled.test("requiresConversationResolution", "required_review_thread_resolution"),
                !needsLastPushApproval && !isEnabled.test("dismissesStaleReviews", "dismiss_stale_reviews_on_push"),
                unsupported);
    }

    /** Names the parts of a classic branch protection that refuse the App's pushes to the fence, which need not exist yet. */
    static List<String> listFenceRestrictions(GitHubApi api, LandingConfig landing) {
        String selection = "branchProtectionRules(%s) { pageInfo { hasNextPage endCursor } nodes { pattern "
                + CLASSIC_SELECTION + " } }";
        List<JsonNode> protections = api.listNodes(
                api.queryRepository(selection.formatted("first: 100"), Map.of()),
                selection,
                Map.of(),
                "/branchProtectionRules");
        // A rule with the exact name takes precedence, and otherwise the oldest one.
        return protections.stream()
                .filter(rule -> matchesFence(rule.path("pattern").asText()))
                .min(Comparator.comparing(rule -> !rule.path("pattern").asText().equals(LandingConfig.FENCE_BRANCH)))
                .stream()
                .flatMap(rule -> listUnsupportedClassicRules(rule, api.app.getAppId(), landing).stream()
                        .map(name -> name + " (its pattern "
                                + rule.path("pattern").asText() + " covers branch " + LandingConfig.FENCE_BRANCH + ")"))
                .toList();
    }

    /** In GitHub's patterns, two asterisks match directories only before a slash. */
    private static boolean matchesFence(String pattern) {
        try {
            return FileSystems.getDefault()
                    .getPathMatcher(
                            "glob:" + pattern.replaceAll("\\*+(?!\\**/)", "*").replace("**/", "{,**/}"))
                    .matches(Path.of(LandingConfig.FENCE_BRANCH));
        } catch (PatternSyntaxException e) {
            return false;
        }
    }

    /** An incomplete list would lift rules, so it is compared with the types that GraphQL reports in {@code connection}. */
    private static void requireCompleteList(List<JsonNode> rules, JsonNode connection) {
        for (String type : List.of("update", "pull_request", "required_status_checks")) {
            if (connection.findValuesAsText("type").contains(Ascii.toUpperCase(type))
                    && rules.stream()
                            .noneMatch(rule -> rule.path("type").asText().equals(type))) {
                throw new CodeHostException("GitHub's list of the branch's rules omits the rule " + type);
            }
        }
    }

    /** The App bypasses every ruleset, so a rule that is not listed here would otherwise be ignored. */
    private static List<String> listUnsupportedParts(JsonNode rule, LandingConfig landing) {
        String type = rule.path("type").asText();
        if (!type.equals("pull_request") && !type.equals("required_status_checks")) {
            return isSatisfied(type, landing) ? List.of() : List.of("the rule " + type);
        }
        JsonNode parameters = rule.path("parameters");
        List<String> names = new ArrayList<>(Json.listUnknownSettings(parameters, KNOWN_PARAMETER));
        if (Json.streamElements(parameters.path("required_reviewers"))
                .anyMatch(team -> team.path("minimum_approvals").asInt() > 0)) {
            names.add("required_reviewers");
        }
        JsonNode methods = parameters.path("allowed_merge_methods");
        if (methods.isArray()
                && !Json.listTexts(methods).contains(landing.mergeMethod().toString())) {
            names.add("allowed_merge_methods");
        }
        return names.stream().map(name -> "the setting " + name).toList();
    }

    /** A merge commit would bring the commits of the branch, whose signatures mergeq does not verify. */
    private static boolean isSatisfied(String type, LandingConfig landing) {
        boolean squashes = landing.mergeMethod() == LandingConfig.MergeMethod.SQUASH;
        return switch (type) {
            case "required_linear_history" -> squashes;
            case "required_signatures" -> squashes && landing.signingKey().isPresent();
            default -> SATISFIED_TYPES.contains(type);
        };
    }

    /** GitHub applies classic protection to the App's pushes, and would refuse each of them. */
    private static List<String> listUnsupportedClassicRules(JsonNode classic, int appId, LandingConfig landing) {
        Predicate<String> isEnabled = field -> classic.path(field).asBoolean();
        Predicate<String> omitsApp =
                field -> !classic.path(field).findValuesAsText("databaseId").contains(Integer.toString(appId));
        return Map.of(
                        "required status checks; move them to a ruleset",
                                isEnabled.test("requiresStatusChecks")
                                        && !classic.path("requiredStatusCheckContexts")
                                                .isEmpty(),
                        "required pull requests; let the App bypass them",
                                isEnabled.test("requiresApprovingReviews")
                                        && omitsApp.test("bypassPullRequestAllowances"),
                        "push restriction; add the App to it",
                                isEnabled.test("restrictsPushes") && omitsApp.test("pushAllowances"),
                        "required deployments", isEnabled.test("requiresDeployments"),
                        "lock", isEnabled.test("lockBranch"),
                        "required linear history",
                                isEnabled.test("requiresLinearHistory")
                                        && !isSatisfied("required_linear_history", landing),
                        "required signatures",
                                isEnabled.test("requiresCommitSignatures")
                                        && !isSatisfied("required_signatures", landing))
                .entrySet()
                .stream()
                .filter(Map.Entry::getValue)
                .map(entry -> "the classic branch protection's " + entry.getKey())
                .sorted()
                .toList();
    }

    private static BranchRules.RequiredCheck parseCheck(JsonNode required) {
        String name = required.path("context").asText();
        long appId = required.path("integration_id").asLong();
        return new BranchRules.RequiredCheck(
                name, check -> check.name().equals(name) && (appId <= 0 || check.appId() == appId));
    }
}

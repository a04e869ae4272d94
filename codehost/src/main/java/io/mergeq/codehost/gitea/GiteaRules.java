package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import io.mergeq.config.LandingConfig;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The protection of the branch on which a queue lands.
 *
 * @param blocksOnReviewRequests whether an unanswered request for an official review prevents a merge
 * @param countsStaleApprovals whether an approval counts although Gitea has marked it as stale
 * @param approvers the users on the allowlist for approvals; null if every writer may approve
 * @param usesDependencies whether an open dependency prevents a merge; empty if the repository has no issue tracker of its
 *     own, and the server's default applies
 * @param deletesBranches whether the merge button deletes the head branch by default
 */
record GiteaRules(
        String branch,
        BranchRules rules,
        boolean blocksOnReviewRequests,
        boolean countsStaleApprovals,
        @Nullable List<String> approvers,
        Optional<Boolean> usesDependencies,
        boolean deletesBranches,
        List<String> unsupportedRules) {
    /**
     * The fields of a rule in Gitea 1.25. mergeq applies those for reviews and checks, and Gitea applies those for signatures and
     * files to its pushes. {@code block_on_outdated_branch} is met because every build includes the latest mainline.
     */
    private static final Pattern KNOWN_FIELD =
            Pattern.compile("(branch|rule)_name|priority|(cre|upd)ated_at|enable_(force_)?push|.*(white|allow)list.*"
                    + "|enable_status_check|status_check_contexts|required_approvals|(dismiss|ignore)_stale_approvals|require_signed_commits|(un)?protected_file_patterns"
                    + "|block_(admin_merge_override|on_(rejected_reviews|official_review_requests|outdated_branch))");

    private static final Pattern GLOB_TOKEN = Pattern.compile("\\*+|\\[[^]]*]|\\\\?.", Pattern.DOTALL);

    /** Reads the rules of {@code branchName}, or if that is empty of the default branch. */
    static GiteaRules readRules(GiteaApi api, String branchName, LandingConfig landing) {
        JsonNode repository = api.repository.getJson("");
        String name = branchName.isEmpty()
                ? Json.requireValue(repository, "/default_branch").asText()
                : branchName;
        JsonNode branch = api.repository.getJson(GiteaApi.formatBranchPath(name));
        List<String> patterns = Json.listTexts(branch.path("status_check_contexts"));
        if (!Json.requireValue(branch, "/enable_status_check").asBoolean()) {
            patterns = List.of();
        } else if (patterns.isEmpty()) {
            patterns = List.of("*");
        }
        JsonNode rule = readRule(api, branch);
        return new GiteaRules(
                name,
                new BranchRules(
                        Json.requireValue(branch, "/required_approvals").asInt(),
                        patterns.stream().map(GiteaRules::parsePattern).toList()),
                rule.path("block_on_official_review_requests").asBoolean(),
                !rule.path("dismiss_stale_approvals").asBoolean()
                        && !rule.path("ignore_stale_approvals").asBoolean(),
                rule.path("enable_approvals_whitelist").asBoolean()
                        ? Json.listTexts(rule.path("approvals_whitelist_username"))
                        : null,
                Optional.of(repository.at("/internal_tracker/enable_issue_dependencies"))
                        .filter(JsonNode::isBoolean)
                        .map(JsonNode::asBoolean),
                repository.path("default_delete_branch_after_merge").asBoolean(),
                listUnsupportedRules(repository, rule, landing.mergeMethod()));
    }

    static List<String> listUnsupportedRules(JsonNode repository, JsonNode rule, LandingConfig.MergeMethod method) {
        String styleField = method == LandingConfig.MergeMethod.MERGE ? "allow_merge_commits" : "allow_squash_merge";
        return Stream.concat(
                        repository.path(styleField).asBoolean()
                                ? Stream.empty()
                                : Stream.of("the repository's ban of the merge method " + method
                                        + "; enable it, or change --merge-method"),
                        Json.listUnknownSettings(rule, KNOWN_FIELD).stream()
                                .map(field -> "the branch protection's setting " + field))
                .toList();
    }

    /** Returns text that differs between rules that admit different pull requests. */
    String formatVersion() {
        return Arrays.asList(
                        branch,
                        rules.approvalCount(),
                        rules.requiredChecks().stream()
                                .map(BranchRules.RequiredCheck::name)
                                .toList(),
                        blocksOnReviewRequests,
                        countsStaleApprovals,
                        approvers,
                        usesDependencies,
                        unsupportedRules)
                .toString();
    }

    /** Returns whether {@code writer} is known to be a permitted approver. Members of permitted teams are not known. */
    boolean isKnownApprover(String writer) {
        return approvers == null || approvers.contains(writer);
    }

    private static JsonNode readRule(GiteaApi api, JsonNode branch) {
        if (!GiteaApi.isProtected(branch)) {
            return MissingNode.getInstance();
        }
        String ruleName = branch.path("effective_branch_protection_name").asText();
        if (ruleName.isEmpty()) {
            throw new CodeHostException(
                    "mergeq's account cannot read the branch protection; make it an administrator of the repository");
        }
        JsonNode rule = api.repository.getJson(GiteaApi.formatProtectionPath(ruleName));
        Json.requireValue(rule, "/rule_name");
        return rule;
    }

    static BranchRules.RequiredCheck parsePattern(String pattern) {
        Predicate<String> glob = parseGlob(pattern);
        return new BranchRules.RequiredCheck(pattern, check -> glob.test(check.name()));
    }

    /** Parses a glob whose wildcards also match slashes. An invalid one matches only its own text. */
    private static Predicate<String> parseGlob(String pattern) {
        return parseGlob(pattern, ".");
    }

    /** Parses the name of a protection rule, in which only {@code **} matches a slash. */
    static Predicate<String> parseBranchGlob(String pattern) {
        return parseGlob(pattern, "[^/]");
    }

    private static Predicate<String> parseGlob(String pattern, String wildcardClass) {
        StringBuilder expression = new StringBuilder();
        int depth = 0;
        for (MatchResult match : GLOB_TOKEN.matcher(pattern).results().toList()) {
            String token = match.group();
            if (token.equals("{")) {
                depth++;
                expression.append("(?:");
            } else if (depth > 0 && token.equals("}")) {
                depth--;
                expression.append(')');
            } else {
                expression.append(depth > 0 && token.equals(",") ? "|" : translateToken(token, wildcardClass));
            }
        }
        try {
            return Pattern.compile(expression.toString(), Pattern.DOTALL).asMatchPredicate();
        } catch (PatternSyntaxException e) {
            return pattern::equals;
        }
    }

    private static String translateToken(String token, String wildcardClass) {
        if (token.startsWith("[")) {
            return token.replaceAll("(?<!^)[\\[&]", "\\\\$0").replaceFirst("^\\[!", "[^");
        }
        if (token.startsWith("*")) {
            return token.equals("*") ? wildcardClass + "*" : ".*";
        }
        return token.equals("?") ? wildcardClass : Pattern.quote(token.replaceFirst("^\\\\", ""));
    }
}

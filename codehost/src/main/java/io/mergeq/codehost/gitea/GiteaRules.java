package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.Json;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The protection of a Gitea repository's default branch.
 *
 * @param blocksOnReviewRequests whether an unanswered request for an official review prevents a merge
 * @param approvers the users on the allowlist for approvals; null if every writer may approve
 */
record GiteaRules(
        String defaultBranch,
        BranchRules rules,
        boolean blocksOnReviewRequests,
        @Nullable List<String> approvers) {
    static GiteaRules readRules(GiteaApi api) {
        String name = api.readDefaultBranch();
        JsonNode branch = api.repository.getJson(GiteaApi.formatBranchPath(name));
        List<String> patterns = Json.listTexts(branch.path("status_check_contexts"));
        if (!branch.path("enable_status_check").asBoolean()) {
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
                rule.path("enable_approvals_whitelist").asBoolean()
                        ? Json.listTexts(rule.path("approvals_whitelist_username"))
                        : null);
    }

    /** Returns whether {@code writer} is known to be a permitted approver. Members of permitted teams are not known. */
    boolean isKnownApprover(String writer) {
        return approvers == null || approvers.contains(writer);
    }

    private static JsonNode readRule(GiteaApi api, JsonNode branch) {
        if (!branch.path("protected").asBoolean()) {
            return MissingNode.getInstance();
        }
        String ruleName = branch.path("effective_branch_protection_name").asText();
        if (ruleName.isEmpty()) {
            throw new CodeHostException(
                    "mergeq's account cannot read the branch protection; make it an administrator of the repository");
        }
        return api.repository.getJson(GiteaApi.formatProtectionPath(ruleName));
    }

    /** Parses a glob whose wildcards also match slashes. An invalid one matches only its own text. */
    static BranchRules.RequiredCheck parsePattern(String pattern) {
        try {
            PathMatcher matcher = FileSystems.getDefault().getPathMatcher("glob:" + encodeAsFileName(pattern));
            return new BranchRules.RequiredCheck(
                    pattern, check -> matcher.matches(Path.of(encodeAsFileName(check.name()))));
        } catch (PatternSyntaxException e) {
            return new BranchRules.RequiredCheck(pattern, check -> check.name().equals(pattern));
        }
    }

    /** Replaces slashes, and the characters that a path cannot hold in every locale. */
    private static String encodeAsFileName(String text) {
        return text.replace('/', '\u0001')
                .chars()
                .mapToObj(code -> code > 0 && code < 0x80 ? Character.toString(code) : "\u0002" + code + "\u0002")
                .collect(Collectors.joining());
    }
}

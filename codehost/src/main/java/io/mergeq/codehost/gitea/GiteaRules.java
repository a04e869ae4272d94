package io.mergeq.codehost.gitea;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.Json;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;

/**
 * The protection of a Gitea repository's default branch.
 *
 * @param blocksOnReviewRequests whether an unanswered request for an official review prevents a merge
 */
record GiteaRules(String defaultBranch, BranchRules rules, boolean blocksOnReviewRequests) {
    static GiteaRules readRules(GiteaApi api) {
        String name = api.readDefaultBranch();
        JsonNode branch = api.repository.getJson(GiteaApi.formatBranchPath(name));
        List<String> patterns = Json.listTexts(branch.path("status_check_contexts"));
        if (!branch.path("enable_status_check").asBoolean()) {
            patterns = List.of();
        } else if (patterns.isEmpty()) {
            patterns = List.of("*");
        }
        // Gitea reveals the rule itself only to administrators of the repository.
        String ruleName = branch.path("effective_branch_protection_name").asText();
        return new GiteaRules(
                name,
                new BranchRules(
                        Json.requireValue(branch, "/required_approvals").asInt(),
                        patterns.stream().map(GiteaRules::parsePattern).toList()),
                !ruleName.isEmpty()
                        && api.repository
                                .getJson(GiteaApi.formatProtectionPath(ruleName))
                                .path("block_on_official_review_requests")
                                .asBoolean());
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

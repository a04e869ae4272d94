package io.mergeq.codehost.github;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What the rulesets and the classic branch protection of a GitHub repository's default branch require together. */
record GitHubRules(String defaultBranch, BranchRules rules) {
    private static final String SELECTION = """
            defaultBranchRef {
              name
              branchProtectionRule {
                requiresApprovingReviews requiredApprovingReviewCount
                requiresStatusChecks requiredStatusChecks { context app { databaseId } }
              }
            }""";

    static GitHubRules readRules(GitHubApi api) {
        JsonNode branch = Json.requireValue(api.queryRepository(SELECTION, Map.of()), "/defaultBranchRef");
        String name = branch.path("name").asText();
        JsonNode protection = branch.path("branchProtectionRule");
        int approvalCount = protection.path("requiresApprovingReviews").asBoolean()
                ? protection.path("requiredApprovingReviewCount").asInt()
                : 0;
        List<BranchRules.RequiredCheck> checks = new ArrayList<>();
        if (protection.path("requiresStatusChecks").asBoolean()) {
            protection.path("requiredStatusChecks").forEach(check -> checks.add(parseCheck(check, "/app/databaseId")));
        }
        for (JsonNode rule : api.listBranchRules(name)) {
            approvalCount = Math.max(
                    approvalCount,
                    rule.at("/parameters/required_approving_review_count").asInt());
            rule.at("/parameters/required_status_checks")
                    .forEach(check -> checks.add(parseCheck(check, "/integration_id")));
        }
        return new GitHubRules(name, new BranchRules(approvalCount, checks));
    }

    private static BranchRules.RequiredCheck parseCheck(JsonNode required, String appIdPointer) {
        String name = required.path("context").asText();
        long appId = required.at(appIdPointer).asLong();
        // The API does not say which App set a commit status, so a check that is bound to an App needs a check run.
        return new BranchRules.RequiredCheck(
                name, check -> check.name().equals(name) && (appId <= 0 || check.appId() == appId));
    }
}

package io.mergeq.faults.pulls.github;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The repository's settings and the server's faults that tests vary. Callers synchronize on the {@link RepositoryModel}. */
final class ServerSettings {
    /** The fields of the default branch's {@code BranchProtectionRule}; empty without classic protection. */
    final Map<String, Object> classicProtection = new HashMap<>();

    /** The permissions of mergeq's App. */
    final Map<String, String> permissions = new HashMap<>(Map.of(
            "contents",
            "write",
            "pull_requests",
            "write",
            "checks",
            "write",
            "workflows",
            "write",
            "statuses",
            "read",
            "actions",
            "read",
            "administration",
            "read"));

    /** The events to which mergeq's App subscribes. */
    final List<String> events = new ArrayList<>(List.of("pull_request", "pull_request_review", "check_run", "status"));

    /** The ids of the private Apps that have a logo, by their accounts' logins. Others show the picture of their owner. */
    final Map<String, Integer> appIdsWithLogos = new HashMap<>();

    /** The Apps that anyone can read, by slug. All others but mergeq's own are private. */
    final Map<String, Map<String, Object>> publicApps = new HashMap<>();

    /** The logins in the teams that the App may read, by slug. */
    final SetMultimap<String, String> teamMembers = HashMultimap.create();

    /** Whether {@code reviewDecision} is null, as it can be although a ruleset requires a review. */
    boolean omitsReviewDecision;

    /** Whether the REST API wrongly lists no rules. */
    boolean omitsRules;

    /** Whether the REST API lacks {@code merge_commit_sha}, as its version 2026-03-10 does. */
    boolean omitsMergeCommit;

    /** Whether {@code isRequired} ignores the App of a check. GitHub does not document which it does. */
    boolean requiresChecksByName;

    /** The branches to which {@link #classicProtection} applies. */
    String classicPattern = "main";

    boolean deletesBranches;
    String repositoryName = "monorepo";

    /** A query for more pull requests or commits takes longer than GitHub allows. */
    int maxBatchSize = Integer.MAX_VALUE;

    /** Whether queries get a secondary rate limit with status 200 and without a header. */
    boolean limitsQueries;

    /** Whether writes, but not reads, get a secondary rate limit. */
    boolean limitsWrites;

    /** Whether the GraphQL schema lacks {@code WorkflowRun.runAttempt}, as that of GitHub Enterprise Server 3.20 does. */
    boolean lacksRunAttempt;

    /** Whether the cancellation of a workflow run gets status 409. */
    boolean refusesCancellations;

    int queryCount;
    int restRequestCount;

    boolean isVisibleApp(int id) {
        return id == RepositoryModel.APP_ID
                || publicApps.values().stream().anyMatch(app -> Objects.equals(app.get("id"), id));
    }
}

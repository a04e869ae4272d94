package io.mergeq.faults.pulls.github;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.CodeHosts;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.MergedPullRequest;
import io.mergeq.codehost.PullRequest;
import io.mergeq.codehost.QueueBranch;
import io.mergeq.codehost.SetupRequirement;
import io.mergeq.config.LandingConfig;
import io.mergeq.faults.pulls.Programs;
import io.mergeq.faults.pulls.TestHost;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The client against the behaviors of GitHub that the test server reproduces, without a cluster. */
class GitHubClientIT extends AbstractGitHubClientIT {
    private static final List<QueueBranch> BRANCHES =
            List.of(new QueueBranch("", LandingConfig.DEFAULT.withMergeMethod(LandingConfig.MergeMethod.MERGE)));

    private static final CommitStatus STATUS =
            new CommitStatus(CommitStatus.State.PENDING, "Queued", "https://queue.invalid/");

    private CodeHost client;
    private long number;
    private String commit;

    @BeforeEach
    void openApprovedPullRequest() {
        server.editModel(model -> {
            model.rulesets.clear();
            model.settings = new ServerSettings();
        });
        server.protectMainline();
        client = CodeHosts.createClient(
                createConfig(),
                new LandingConfig(
                        LandingConfig.MergeMethod.MERGE,
                        "Queue <queue@example.com>",
                        Optional.empty(),
                        Optional.empty(),
                        "refs/mergeq/fence"));
        String branch = "branch-" + number;
        commit = createBranch(branch);
        number = server.openPullRequest("mei", branch, "main", "Title");
        server.submitReview(number, "ada", commit, true);
        server.setLabel(number, "ada", true);
    }

    @Test
    void findsTheCommitOfARef() throws IOException {
        String refCommit = createBranch("probe");

        assertThat(client.findRefCommit("refs/heads/probe")).contains(refCommit);
        assertThat(client.findRefCommit("refs/heads/absent")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "required_linear_history",
                "merge_queue",
                "required_deployments",
                "required_signatures",
                "commit_message_pattern",
                "commit_author_email_pattern",
                "committer_email_pattern",
                "workflows",
                "code_scanning",
                "license_compliance_scanning",
                "file_path_restriction",
                "max_file_path_length",
                "file_extension_restriction",
                "max_file_size"
            })
    void ruleThatMergeqCannotApplyIsNamed(String type) {
        addRule(Map.of("type", type));
        assertRuleIsNamed("the rule " + type + " of ruleset 1");
    }

    @Test
    void teamReviewIsNamed() {
        addRule(Map.of(
                "type",
                "pull_request",
                "parameters",
                Map.of("required_reviewers", List.of(Map.of("minimum_approvals", 1)))));
        assertRuleIsNamed("required_reviewers");
    }

    @Test
    void forbiddenMergeMethodIsNamed() {
        addRule(Map.of("type", "pull_request", "parameters", Map.of("allowed_merge_methods", List.of("squash"))));
        assertRuleIsNamed("allowed_merge_methods");
    }

    @Test
    void classicRequiredChecksAreNamed() {
        server.editModel(model -> model.settings.classicProtection.putAll(
                Map.of("requiresStatusChecks", true, "requiredStatusCheckContexts", List.of("ci"))));
        assertRuleIsNamed("move them to a ruleset");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void classicReviewsNeedTheAppOnTheBypassList(boolean bypasses) {
        server.editModel(model -> model.settings.classicProtection.putAll(Map.of(
                "requiresApprovingReviews",
                true,
                "bypassPullRequestAllowances",
                List.of(Map.of(
                        "actor",
                        bypasses
                                ? Map.of("__typename", "App", "databaseId", RepositoryModel.APP_ID)
                                : GraphQlEndpoint.FORBIDDEN)))));
        assertThat(client.listUnsupportedRules()).hasSize(bypasses ? 0 : 1);
    }

    @Test
    void unresolvedThreadOnASecondPageBlocks() {
        addRule(Map.of("type", "pull_request", "parameters", Map.of("required_review_thread_resolution", true)));
        server.setRequiredCheck(commit, true);
        server.editModel(model -> IntStream.range(0, 100)
                .forEach(index -> model.getPull(number).threads.add(Map.of("isResolved", true))));
        assertThat(findUnmetRequirement()).isEmpty();
        server.editModel(model -> model.getPull(number).threads.add(Map.of("isResolved", false)));
        assertThat(findUnmetRequirement()).contains("a review thread is unresolved");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkOfAPrivateAppCountsOnlyIfItIsTheRequiredOne(boolean requiresChecksByName) {
        server.editModel(model -> model.settings.requiresChecksByName = requiresChecksByName);
        server.editModel(model -> model.settings.publicApps.clear());
        addCheckRun(RepositoryModel.CI_APP_ID + 1, "success");
        assertThat(findUnmetRequirement()).contains("required check ci/lint has not started");
        addCheckRun(RepositoryModel.CI_APP_ID, "success");
        assertThat(findUnmetRequirement()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ci[bot], true", "other[bot], false", "ci, false"})
    void commitStatusCountsIfTheRequiredAppSetIt(String creator, boolean expectedPassed) {
        server.editModel(model -> {
            model.settings.publicApps.put("other", Map.of("id", RepositoryModel.CI_APP_ID + 1));
            model.statusesByCommit.put(
                    commit,
                    Map.of(
                            "__typename",
                            "StatusContext",
                            "context",
                            TestHost.REQUIRED_CHECK,
                            "state",
                            "SUCCESS",
                            "isRequired",
                            true,
                            "creator",
                            GitHubServer.createUser(creator)));
        });
        assertThat(findUnmetRequirement().isEmpty()).isEqualTo(expectedPassed);
    }

    @ParameterizedTest
    @CsvSource({"0, ", "1, has not started", ", unidentified private App"})
    void commitStatusOfAPrivateAppCountsOnlyIfItsLogoNamesTheRequiredOne(Integer appIdOffset, String expectedReason) {
        server.editModel(model -> {
            model.settings.publicApps.clear();
            if (appIdOffset != null) {
                model.settings.appIdsWithLogos.put("private[bot]", RepositoryModel.CI_APP_ID + appIdOffset);
            }
            model.statusesByCommit.put(
                    commit,
                    Map.of(
                            "__typename",
                            "StatusContext",
                            "context",
                            TestHost.REQUIRED_CHECK,
                            "state",
                            "SUCCESS",
                            "isRequired",
                            true,
                            "creator",
                            GitHubServer.createUser("private[bot]")));
        });
        assertThat(findUnmetRequirement().isEmpty()).isEqualTo(expectedReason == null);
        findUnmetRequirement().ifPresent(reason -> assertThat(reason).contains(expectedReason));
    }

    @Test
    void onlyTheLatestRunOfACheckCounts() {
        addCheckRun(RepositoryModel.CI_APP_ID, "cancelled");
        addCheckRun(RepositoryModel.CI_APP_ID, "success");
        assertThat(findUnmetRequirement()).isEmpty();
        addCheckRun(RepositoryModel.CI_APP_ID, "failure");
        assertThat(findUnmetRequirement()).contains("required check ci/lint has failed");
    }

    @ParameterizedTest
    @CsvSource({"1, 1, true", "1, 2, false", "0, 0, false"})
    void passedJobReplacesAFailedOneOnlyInTheSameWorkflow(
            int failedWorkflowId, int passedWorkflowId, boolean expectedPassed) {
        addCheckRun(RepositoryModel.CI_APP_ID, "failure", Map.of("suite_id", 1, "workflow_id", failedWorkflowId));
        addCheckRun(RepositoryModel.CI_APP_ID, "success", Map.of("suite_id", 2, "workflow_id", passedWorkflowId));
        assertThat(findUnmetRequirement().orElse(""))
                .isEqualTo(expectedPassed ? "" : "required check ci/lint has failed");
    }

    @ParameterizedTest
    @CsvSource({"renovate[bot], true", "private[bot], true", "ada[bot], false"})
    void appMayQueueUnlessItIsKnownToLackWritePermission(String login, boolean expectedCanWrite) {
        server.editModel(model -> model.settings.publicApps.putAll(Map.of(
                "renovate",
                Map.of("permissions", Map.of("contents", "write")),
                "ada",
                Map.of("permissions", Map.of("contents", "read")))));
        server.setLabel(number, login, false);
        server.setLabel(number, login, true);
        assertThat(readPullRequest().labelEvent().userCanWrite()).isEqualTo(expectedCanWrite);
    }

    @Test
    void memberOfANativeStackIsRetargetedAndKeepsTheBaseOfItsApproval() {
        createBranch("parent");
        server.retargetPullRequest(number, "parent");
        server.submitReview(number, "raj", commit, true);
        server.editModel(model -> model.getPull(number).inNativeStack = true);
        client.retargetPullRequest(number);
        assertThat(readPullRequest().base().name()).isEqualTo("main");
        assertThat(readPullRequest().requirements().reviews())
                .extracting(BranchRules.Review::baseBranch)
                .containsExactly("", "parent");
    }

    @Test
    void secondaryLimitWithStatus200SuspendsQueries() {
        readPullRequest();
        server.editModel(model -> model.settings.limitsQueries = true);
        assertThatThrownBy(this::readPullRequest).hasMessageContaining("secondary rate limit");
        server.editModel(model -> model.settings.queryCount = 0);
        assertThatThrownBy(this::readPullRequest).hasMessageContaining("exhausted until");
        server.editModel(model -> assertThat(model.settings.queryCount).isZero());
    }

    @Test
    void refusedWriteSuspendsOnlyWrites() {
        PullRequest pullRequest = readPullRequest();
        server.editModel(model -> model.settings.limitsWrites = true);
        assertThatThrownBy(() -> client.setStatus(pullRequest, STATUS)).hasMessageContaining("status 403");
        assertThatThrownBy(() -> client.setStatus(pullRequest, STATUS)).hasMessageContaining("exhausted until");
        assertThat(client.listSetupRequirements(Optional.empty(), List.of(), Optional.empty(), BRANCHES))
                .isNotEmpty();
    }

    @Test
    void batchShrinksAfterATimeout() {
        List<Long> numbers = List.of(number, server.openPullRequest("mei", "branch-0", "main", "Second"));
        server.editModel(model -> model.settings.maxBatchSize = 1);
        assertThatThrownBy(() -> client.readPullRequests(numbers)).hasMessageContaining("status 502");
        assertThat(client.readPullRequests(numbers)).hasSize(2);
    }

    @Test
    void renamedRepositoryIsReadAndWritten() {
        server.editModel(model -> model.settings.repositoryName = "renamed");
        client.setStatus(readPullRequest(), STATUS);
        assertThat(readPullRequest().status()).isEqualTo(STATUS);
    }

    @Test
    void mergedPullRequestIsFoundByItsMergeCommitOnly() {
        String mergeCommit = createBranch("merged");
        assertThat(client.findMergedPullRequest(commit)).isEmpty();
        server.editModel(model -> model.getPull(number).mergeCommit = mergeCommit);

        MergedPullRequest merged = client.findMergedPullRequest(mergeCommit).orElseThrow();

        assertThat(merged.number()).isEqualTo(number);
        assertThat(merged.commits().get())
                .map(MergedPullRequest.Commit::firstLine)
                .containsExactly("Title");
        assertThat(client.findMergedPullRequest(commit)).isEmpty();

        server.editModel(model -> model.settings.omitsMergeCommit = true);
        assertThat(client.findMergedPullRequest(mergeCommit)).isPresent();
        assertThat(client.findMergedPullRequest(commit)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"mei, true", "copilot[bot], false"})
    void extraApprovalIsRequiredOnlyOfAnApp(String author, boolean expectedPassed) {
        addRule(Map.of(
                "type", "pull_request", "parameters", Map.of("require_extra_approval_for_unattributed_changes", true)));
        server.setRequiredCheck(commit, true);
        server.editModel(model -> {
            model.getPull(number).author = author;
            model.settings.omitsReviewDecision = true;
        });
        assertThat(client.listUnsupportedRules()).isEmpty();
        assertThat(findUnmetRequirement().isEmpty()).isEqualTo(expectedPassed);
    }

    @Test
    void repositoryPolicyIsNoBranchRule() {
        addRule(Map.of("type", "repository_visibility"));
        server.editModel(model -> ((ObjectNode) model.rulesets.get(1)).remove("bypass_actors"));
        assertThat(client.listUnsupportedRules()).isEmpty();
        assertThat(evaluateSetup(false))
                .filteredOn(result -> result.requirement().contains("bypass"))
                .allMatch(SetupRequirement.Result::isSatisfied);
    }

    @Test
    void wronglyEmptyListOfRulesIsAnError() {
        server.editModel(model -> model.settings.omitsRules = true);
        assertThatThrownBy(this::readPullRequest).hasMessageContaining("omits the rule pull_request");
    }

    @ParameterizedTest
    @CsvSource({"deletion, false", "update, false", "required_signatures, true"})
    void branchThatARuleProtectsIsNotDeletable(String type, boolean expectedDeletable) {
        PullRequest pullRequest = readPullRequest().toClosed();
        server.enableBranchDeletion();
        server.editModel(model -> model.rulesets.add(Json.MAPPER.valueToTree(Map.of(
                "conditions",
                Map.of("ref_name", Map.of("include", List.of("refs/heads/" + pullRequest.headBranch()))),
                "rules",
                List.of(Map.of("type", type))))));
        assertThat(client.readBranchUsage(pullRequest, pullRequest.headBranch()).deletable())
                .isEqualTo(expectedDeletable);
    }

    @Test
    void openBasesAreListedByHeadBranch() {
        PullRequest pullRequest = readPullRequest();

        assertThat(client.listOpenBases(pullRequest.headBranch())).isEqualTo(Map.of(pullRequest.number(), "main"));
        assertThat(client.listOpenBases("other")).isEmpty();
    }

    @Test
    void branchIsDeletedOnlyAtTheExpectedCommit() {
        server.enableBranchDeletion();
        PullRequest pullRequest = readPullRequest();
        createBranch("moved");
        assertThat(client.tryDeleteBranch(pullRequest, "moved")).isFalse();
        assertThat(client.tryDeleteBranch(pullRequest, pullRequest.headBranch()))
                .isTrue();
    }

    @Test
    void branchIsKeptIfAChildWasOpenedSinceItWasRead() {
        server.enableBranchDeletion();
        PullRequest pullRequest = readPullRequest();
        createBranch("late-child");
        server.openPullRequest("mei", "late-child", pullRequest.headBranch(), "Child");
        assertThatThrownBy(() -> client.tryDeleteBranch(pullRequest, pullRequest.headBranch()))
                .hasMessageContaining("has changed");
    }

    @Test
    void labelThatWasAddedAgainSinceItWasReadIsKept() {
        PullRequest pullRequest = readPullRequest();
        server.setLabel(number, "ada", false);
        server.setLabel(number, "ada", true);
        assertThatThrownBy(() -> client.removeLabel(pullRequest)).hasMessageContaining("has changed");
        client.removeLabel(readPullRequest());
        assertThat(readPullRequest().labelEvent()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"skipped, 1, 1, false", "success, 1, 1, false", "skipped, 2, 1, false", "success, 1, 2, true"})
    void onlyARepetitionReplacesAFailedJob(String conclusion, int suiteId, int attempt, boolean expectedPassed) {
        addCheckRun(
                RepositoryModel.CI_APP_ID,
                "failure",
                Map.of(
                        "suite_id",
                        1,
                        "workflow_id",
                        1,
                        "run_attempt",
                        attempt,
                        "completed_at",
                        "2030-01-01T00:00:00Z"));
        addCheckRun(
                RepositoryModel.CI_APP_ID,
                conclusion,
                Map.of(
                        "suite_id",
                        suiteId,
                        "workflow_id",
                        1,
                        "run_attempt",
                        attempt,
                        "started_at",
                        "2030-01-01T00:01:00Z"));
        assertThat(findUnmetRequirement().isEmpty()).isEqualTo(expectedPassed);

        server.editModel(model -> model.settings.lacksRunAttempt = true);
        assertThat(findUnmetRequirement().isEmpty())
                .as("without the field runAttempt")
                .isEqualTo(expectedPassed);
    }

    @ParameterizedTest
    @CsvSource({
        "required_review_thread_resolution, true",
        "dismiss_stale_reviews_on_push, false",
        "require_last_push_approval, false"
    })
    void approvalSurvivesAPushUnlessARuleEndsIt(String parameter, boolean expectedToSurvive) {
        Map<String, Object> parameters = Map.of(parameter, true);
        addRule(Map.of("type", "pull_request", "parameters", parameters));
        assertThat(readPullRequest().requirements().reviews())
                .extracting(BranchRules.Review::survivesPush)
                .containsExactly(expectedToSurvive);
    }

    @Test
    void checksOfTheTestMergeCommitCountUnlessItLagsAPush() {
        server.editModel(model -> {
            model.getPull(number).testMergeParent = "f".repeat(40);
            server.setRequiredCheck(model.getPull(number).getTestMergeCommit(), true);
        });
        assertThat(findUnmetRequirement()).contains("required check ci/lint has not started");
        server.editModel(model -> model.getPull(number).testMergeParent = commit);
        assertThat(findUnmetRequirement()).isEmpty();
        server.setRequiredCheck(commit, true);
        server.editModel(model -> server.setRequiredCheck(model.getPull(number).getTestMergeCommit(), false));
        assertThat(findUnmetRequirement()).contains("required check ci/lint has failed");
    }

    @Test
    void furtherPagesOfABatchTakeOneQueryEachAndDelayTheNextBatch() {
        List<Long> numbers =
                List.of(number, server.openPullRequest("mei", readPullRequest().headBranch(), "main", "Second"));
        IntStream.range(0, 250).forEach(index -> server.setCheck(commit, "shard " + index, true));
        server.setRequiredCheck(commit, true);
        server.editModel(model -> model.settings.queryCount = 0);
        client.readPullRequests(numbers);
        server.editModel(model -> assertThat(model.settings.queryCount).isEqualTo(3));
        assertThat(client.getReadLimits().minInterval()).isGreaterThan(Duration.ofSeconds(3));
        assertThat(findUnmetRequirement()).isEmpty();
    }

    @Test
    void labelAndApprovalOutlastAPageOfEvents() {
        server.editModel(model -> IntStream.range(0, 150)
                .forEach(index -> model.addEvent(model.getPull(number), "HeadRefForcePushedEvent", Map.of())));
        assertThat(readPullRequest().labelEvent().user()).isEqualTo("ada");
        assertThat(readPullRequest().requirements().reviews().get(0).baseBranch())
                .isEqualTo("main");
        server.setLabel(number, "raj", false);
        server.setLabel(number, "raj", true);
        assertThat(readPullRequest().labelEvent().user()).isEqualTo("raj");
    }

    @Test
    void changeOfTheBaseByAUserVoidsApprovalsAndTheLabel() {
        createBranch("scratch");
        server.retargetPullRequest(number, "scratch");
        server.submitReview(number, "raj", commit, true);
        server.retargetPullRequest(number, "main");
        assertThat(readPullRequest().requirements().reviews())
                .extracting(BranchRules.Review::baseBranch)
                .containsExactly("", "");
        assertThat(readPullRequest().labelEvent().replacedBase()).isEqualTo("main");
        server.setLabel(number, "ada", false);
        server.setLabel(number, "ada", true);
        assertThat(readPullRequest().labelEvent().replacedBase()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "@ADA, true, true",
        "@raj, false, false",
        "@wutong/billing, true, true",
        "@wutong/hidden, true, false",
        "@wutong/hidden, false, true"
    })
    void codeOwnerNeedsPositiveEvidence(String owner, boolean omitsDecision, boolean expectedApproved) {
        addRule(Map.of("type", "pull_request", "parameters", Map.of("require_code_owner_review", true)));
        server.editModel(model -> {
            model.settings.omitsReviewDecision = omitsDecision;
            model.settings.teamMembers.put("billing", "ada");
        });
        PullRequest.Requirements requirements = readPullRequest().requirements();
        assertThat(requirements.codeOwners().hasApproved(owner, requirements.reviews()))
                .isEqualTo(expectedApproved);
        assertThat(requirements.codeOwners().hasApproved(owner, List.of())).isFalse();
    }

    @Test
    void invalidatedTokenIsReplaced() {
        String credentials = client.getGitCredentials();
        server.replaceInstallationToken();
        assertThat(readPullRequest().open()).isTrue();
        assertThat(client.getGitCredentials()).isNotEqualTo(credentials);
    }

    @Test
    void onlyWrittenCommentsCountAgainstTheHourlyLimit() {
        IntStream.range(0, 500).forEach(index -> client.addCommentOnce(number, "first", "text"));
        client.addCommentOnce(number, "second", "text");
        assertThat(server.readPullRequest(number).comments()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"'*', false", "'**', false", "release/*, false", "*/*, true", "**/*, true", "mergeq/**/*, true"})
    void connectNamesAClassicPatternThatRestrictsTheFence(String pattern, boolean expectedNamed) {
        server.editModel(model -> {
            model.settings.classicPattern = pattern;
            model.settings.classicProtection.put("restrictsPushes", true);
        });
        assertThat(evaluateSetup(false).stream()
                        .anyMatch(result -> result.requirement().contains("covers branch mergeq/fence")))
                .isEqualTo(expectedNamed);
    }

    @Test
    void commentOnALockedConversationIsRefused() {
        server.editModel(model -> model.getPull(number).locked = true);
        assertThatThrownBy(() -> client.addCommentOnce(number, "key", "text"))
                .isInstanceOfSatisfying(
                        CodeHostException.class,
                        failure -> assertThat(failure.isRefusal()).isTrue());
    }

    @ParameterizedTest
    @ValueSource(strings = {"mergeq", "mergeq/fence/a"})
    void branchThatPreventsTheFenceIsNamedAndNothingIsLocked(String branch) {
        createBranch(branch);
        List<SetupRequirement.Result> results = evaluateSetup(true);
        Programs.runGit(Path.of(server.getPushUrl("mei")), "update-ref", "-d", "refs/heads/" + branch);
        assertThat(results)
                .filteredOn(result -> !result.isSatisfied())
                .hasSize(3)
                .allMatch(result -> result.error() == null)
                .anyMatch(result -> result.requirement().startsWith("no branch is named"));
    }

    private List<SetupRequirement.Result> evaluateSetup(boolean repairs) {
        return SetupRequirement.evaluateAll(
                client.listSetupRequirements(Optional.empty(), List.of(), Optional.empty(), BRANCHES),
                repairs,
                change -> {});
    }

    private void assertRuleIsNamed(String text) {
        assertThat(client.listUnsupportedRules()).singleElement().asString().contains(text);
        assertThat(client.listSetupRequirements(Optional.empty(), List.of(), Optional.empty(), BRANCHES))
                .filteredOn(requirement -> requirement.description().contains(text))
                .singleElement()
                .matches(requirement ->
                        requirement.evaluate(true, change -> {}).state() == SetupRequirement.State.MISSING);
    }

    private void addRule(Map<String, Object> rule) {
        server.editModel(model -> model.rulesets.add(
                ((ObjectNode) model.rulesets.get(0)).deepCopy().set("rules", Json.MAPPER.valueToTree(List.of(rule)))));
    }

    private void addCheckRun(int appId, String conclusion) {
        addCheckRun(appId, conclusion, Map.of());
    }

    private void addCheckRun(int appId, String conclusion, Map<String, Object> suiteFields) {
        ObjectNode fields = Json.MAPPER.valueToTree(suiteFields);
        fields.put("name", TestHost.REQUIRED_CHECK).put("head_sha", commit).put("conclusion", conclusion);
        server.editModel(model -> model.createCheckRun(appId, fields));
    }

    private PullRequest readPullRequest() {
        return client.readPullRequests(List.of(number)).get(number);
    }

    private Optional<String> findUnmetRequirement() {
        PullRequest.Requirements requirements = readPullRequest().requirements();
        return requirements.evaluator().apply(requirements.reviews());
    }
}

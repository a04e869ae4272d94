package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.codehost.Json;
import io.mergeq.codehost.JsonClient;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** Compares what lands with what Gitea's reviews and merge button permit. The tests share one deployment, so their order is fixed. */
@RequiresSandbox
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GiteaRulesIT {
    private static final long FIRST_SEED = Long.getLong("mergeq.stacks.firstSeed", 1);
    private static final int SEED_COUNT = Integer.getInteger("mergeq.stacks.seedCount", 12);
    private static final int ACTION_COUNT = 14;
    private static final int CONCURRENT_STACK_COUNT = 4;
    private static final String PATTERN = "{main,release*}";

    private Path root;
    private GiteaServer server;
    private Deployment deployment;
    private JsonNode patternRule;

    @BeforeAll
    void connectRepositoryWithAPatternRule() throws IOException {
        InstalledPrograms.requireProgram("gitea");
        root = Deployment.createDirectory();
        server = new GiteaServer(root.resolve("host"), LoopbackPorts.findFreeRange(1));
        deployment =
                new Deployment(root, server, new Deployment.Settings(1, 8, Duration.ofMillis(200), false, List.of()));
        ObjectNode rule = (ObjectNode) server.sendAsAdministrator("GET", "/branch_protections/main", null);
        server.sendAsAdministrator("DELETE", "/branch_protections/main", null);
        patternRule = server.sendAsAdministrator(
                "POST",
                "/branch_protections",
                rule.put("rule_name", PATTERN).put("protected_file_patterns", "secret.txt"));
        deployment.connectHost("--poll-interval=1s");
    }

    @AfterAll
    void stopDeployment() throws IOException {
        if (deployment != null) {
            deployment.closeAndDelete();
        }
    }

    @Test
    @Order(1)
    void connectLeavesThePatternRuleAndGivesTheMainlineACopy() {
        assertThat((Object) server.sendAsAdministrator(
                        "GET", "/branch_protections/" + JsonClient.encodeText(PATTERN), null))
                .isEqualTo(patternRule);
        JsonNode mainline = server.sendAsAdministrator("GET", "/branches/main", null);
        assertThat(mainline.path("effective_branch_protection_name").asText()).isEqualTo("main");
        assertThat(Json.listTexts(mainline.path("status_check_contexts"))).containsExactly("ci*");
        assertThat(mainline.path("required_approvals").asInt()).isOne();
    }

    @Test
    @Order(2)
    void randomActionsOnStacksLandNothingOutsideAnApprovedDiff() {
        List<RandomStack> stacks = LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                .mapToObj(seed -> new RandomStack(deployment, server, seed))
                .toList();
        ExecutorService users = Executors.newFixedThreadPool(CONCURRENT_STACK_COUNT);
        try {
            stacks.stream()
                    .map(stack -> CompletableFuture.runAsync(() -> stack.runActions(ACTION_COUNT), users))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            users.shutdownNow();
        }
        // Each landing can admit the next member of its stack.
        List<String> files = List.of();
        for (int round = 0, previousCount = -1; files.size() > previousCount; round++) {
            previousCount = files.size();
            createScenario("barrier" + round)
                    .openPullRequest("txt")
                    .enterQueue()
                    .expectMerged();
            stacks.forEach(stack -> deployment.waitUntil(stack + " to settle", stack::isSettled));
            files = deployment.listMainlineFiles().stream()
                    .filter(path -> path.contains("/seed"))
                    .toList();
        }
        System.out.println(files.size() + " commits of " + SEED_COUNT + " stacks landed");
        assertThat(files).isNotEmpty();
        assertThat(files.stream()
                        .flatMap(path -> stacks.stream()
                                .filter(stack -> stack.ownsFile(path) && !stack.isApproved(path))
                                .map(stack -> path + " after " + stack)))
                .isEmpty();
    }

    @Test
    @Order(3)
    void openDependencyBlocksUntilItIsClosed() {
        TestPullRequest pullRequest = createScenario("dependent").openPullRequest("txt");
        long issue = server.sendAsAdministrator("POST", "/issues", Map.of("title", "Blocker"))
                .path("number")
                .asLong();
        server.sendAsAdministrator(
                "POST",
                "/issues/" + pullRequest.getNumber() + "/dependencies",
                Map.of("owner", "wutong", "repo", "monorepo", "index", issue));
        pullRequest.requestLanding().expectStatus("depends on wutong/monorepo#" + issue);
        server.sendAsAdministrator("PATCH", "/issues/" + issue, Map.of("state", "closed"));
        pullRequest.expectQueued().expectMerged();
    }

    @Test
    @Order(4)
    void memberOfAReadingTeamCannotQueueButOneOfAWritingTeamCan() {
        String teamWriter = TestHost.WRITERS.get(3);
        server.createTeam("readers", TestHost.CONTRIBUTOR, "read", "read");
        server.createTeam("writers", teamWriter, "write", "write");
        server.sendAsAdministrator("DELETE", "/collaborators/" + teamWriter, null);
        TestPullRequest source =
                createScenario("read").openPullRequest("txt").setCheck(true).closePullRequest();
        long number = server.sendAsUser(
                        TestHost.CONTRIBUTOR,
                        "POST",
                        "/pulls",
                        Map.of(
                                "head",
                                source.getBranch(),
                                "base",
                                "main",
                                "title",
                                "Labelled by a reader",
                                "labels",
                                server.sendAsAdministrator("GET", "/labels", null)
                                        .findValues("id")))
                .path("number")
                .asLong();
        server.submitReview(number, source.getReviewer(), source.getCommit(), true);
        source.expectStatus("guest added the label, but has no write permission");

        server.setLabel(number, teamWriter, false);
        server.setLabel(number, teamWriter, true);
        deployment.waitUntil("the merge", () -> server.readPullRequest(number).mergeCommit() != null);
    }

    @Test
    @Order(5)
    void commitHasTheMessageOfTheMergeButton() {
        TestPullRequest pullRequest =
                createScenario("message").openPullRequest("txt").enterQueue().expectMerged();
        assertThat(readLandedMessage())
                .startsWith(pullRequest.formatMergeSubject() + "\n\nReviewed-on: "
                        + server.getCloneUrl().replace(".git", "/pulls/") + pullRequest.getNumber()
                        + "\nReviewed-by: ada <ada@example.com>\nMergeq-");
    }

    @Test
    @Order(6)
    void protectedFileDoesNotLand() {
        new TestPullRequest(
                        deployment,
                        TestHost.WRITERS.get(0),
                        "protected",
                        "main",
                        deployment.getRepository().getInitialCommit(),
                        Map.of("secret.txt", "text"))
                .enterQueue()
                .expectFailed("secret.txt");
    }

    @Test
    @Order(7)
    void squashedCommitFollowsTheTemplateOnceThatMethodIsAllowed() {
        new TestPullRequest(
                        deployment,
                        TestHost.WRITERS.get(0),
                        "template",
                        "main",
                        deployment.getRepository().getInitialCommit(),
                        Map.of(
                                ".gitea/default_merge_message/SQUASH_TEMPLATE.md",
                                "[${PullRequestIndex}] ${HeadBranch}\n${PullRequestDescription} by $PullRequestPosterName\n\n${ClosingIssues}"))
                .enterQueue()
                .expectMerged();
        server.sendAsAdministrator("PATCH", "", Map.of("has_pull_requests", true, "allow_squash_merge", false));
        assertThatThrownBy(() -> deployment.connectHost("--merge-method=squash"))
                .hasMessageFindingMatch("MISSING [^\n]*merge method squash");
        server.sendAsAdministrator("PATCH", "", Map.of("has_pull_requests", true, "allow_squash_merge", true));
        deployment.connectHost("--merge-method=squash");

        TestPullRequest pullRequest = createScenario("templated").openPullRequest("txt");
        List<String> issues = Stream.of("Fixed", "Mentioned")
                .map(title -> "#"
                        + server.sendAsAdministrator("POST", "/issues", Map.of("title", title))
                                .path("number"))
                .toList();
        String body = "Costs $1, as in #99999. Fixes " + issues.get(0) + "\n\n<!-- Fixes " + issues.get(1) + " -->";
        server.sendAsAdministrator("PATCH", "/pulls/" + pullRequest.getNumber(), Map.of("body", body));
        pullRequest.enterQueue().expectMerged();
        assertThat(readLandedMessage())
                .startsWith("[" + pullRequest.getNumber() + "] templated\n\n" + body + " by mei\n\nclose "
                        + issues.get(0) + "\n\nMergeq-");
    }

    @Test
    @Order(8)
    void queuedStackLandsAfterItsBranchAndTheRepositoryAreRenamed() {
        deployment.getClient().getControls().pauseLanding("test");
        TestPullRequest parent =
                createScenario("renamed").openPullRequest("txt").enterQueue();
        TestPullRequest child =
                parent.openChild(Map.of("m0/renamed-child", "text")).enterQueue();
        server.sendAsAdministrator("PATCH", "/branches/renamed", Map.of("name", "new-name"));
        server.sendAsAdministrator("PATCH", "", Map.of("name", "new-repository"));
        deployment.getClient().getControls().resumeLanding();
        parent.expectMerged();
        child.expectMerged();
    }

    @Test
    @Order(9)
    void queuedPullRequestLandsAfterTheDefaultBranchIsRenamed() {
        deployment.getClient().getControls().pauseLanding("test");
        TestPullRequest pullRequest =
                createScenario("on-trunk").openPullRequest("txt").enterQueue();
        server.sendAsAdministrator("PATCH", "/branches/main", Map.of("name", "trunk"));
        deployment.getClient().getControls().resumeLanding();
        pullRequest.expectMerged();
    }

    private String readLandedMessage() {
        deployment.getRepository().runGit("fetch", server.getCloneUrl(), "HEAD");
        return deployment.getRepository().runGit("log", "-1", "--format=%B", "FETCH_HEAD");
    }

    private Scenario createScenario(String name) {
        return new Scenario(deployment, TestHost.WRITERS.get(0), name, "m0");
    }
}

package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeState;
import io.mergeq.api.RevertRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.codehost.JsonClient;
import io.mergeq.codehost.WebhookHint;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.faults.FaultInjector;
import io.mergeq.verification.cluster.CheckResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** The tests that every code host must pass. They share one deployment, so their order is fixed. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class AbstractCodeHostIT {
    private static final int BUDGET = 8;
    private static final long SEED = 1;

    Path root;
    Deployment deployment;

    abstract TestHost startHost(Path directory, int port) throws IOException;

    abstract boolean usesBuildbot();

    @BeforeAll
    void startDeployment() throws IOException {
        root = Deployment.createDirectory();
        deployment = new Deployment(
                root,
                startHost(root.resolve("host"), LoopbackPorts.findFreeRange(1)),
                new Deployment.Settings(
                        SEED, BUDGET, Duration.ofMillis(200), usesBuildbot(), List.of(Scenario.NO_GROUPS_ARGUMENT)));
    }

    @AfterAll
    void stopDeployment() throws IOException {
        if (deployment != null) {
            deployment.closeAndDelete();
        }
    }

    @Test
    @Order(1)
    void connectNamesWhatIsMissingAndThenConfiguresIt() {
        assertThatThrownBy(() -> deployment.connectHost("--check"))
                .hasMessageContaining("exited with status 1")
                .hasMessageFindingMatch("MISSING +the label mergeq")
                .hasMessageFindingMatch("MISSING [^\n]*mergeq/fence")
                .hasMessageFindingMatch("MISSING [^\n]*webhook");
        assertThat(deployment.connectHost("--poll-interval=1s"))
                .containsPattern("CONFIGURED +the label mergeq")
                .contains("Connected.");
    }

    @Test
    @Order(2)
    void branchSubmissionAndUnsignedWebhookAreRefused() throws IOException {
        assertThatThrownBy(() -> deployment.getClient().submitBranch(new BranchSubmitRequest("bypass", "release")))
                .hasMessageContaining("pull request");
        URI url = ClientConfig.load(deployment.getClusterDirectory().getClientConfigFile())
                .urls()
                .get(0);
        assertThatThrownBy(
                        () -> new JsonClient(url.toString(), () -> "none").sendJson("POST", WebhookHint.PATH, Map.of()))
                .hasMessageContaining("status 401");
    }

    @Test
    @Order(3)
    void everyScenarioConvergesWhileTheLeaderTheHostAndWebhooksFail() throws IOException, InterruptedException {
        deployment.getWebhooks().setMode(WebhookProxy.Mode.FAULTY);

        List<FaultInjector.Action> faults = deployment.listFaults(Duration.ofSeconds(1));
        assertThat(new PullRequestRun(deployment, SEED)
                        .runScenarios(Scenario.Kind.values().length, 18_000, faults, Duration.ofSeconds(4), BUDGET))
                .allMatch(check -> check.status() == CheckResult.Status.HOLDS)
                .extracting(CheckResult::promise)
                .contains("scenarios", "approved", "builds", "merged", "budget");
    }

    @Test
    @Order(10)
    void approvalOfAChildDoesNotLandCommitsThatItsDiffOmitted() {
        deployment.getWebhooks().setMode(WebhookProxy.Mode.RELIABLE);
        TestPullRequest rejected =
                createScenario("rejected").openPullRequest("txt").submitReview(false);
        TestPullRequest orphan = openApprovedChild(rejected);
        deleteParent(rejected.closePullRequest(), orphan);
        TestPullRequest retargeted = openApprovedChild(
                        createScenario("bypassed").openPullRequest("txt"))
                .retargetPullRequest("main");
        TestPullRequest shortened = createScenario("shortened").openPullRequest("txt");
        String keptCommit = shortened.getCommit();
        TestPullRequest stale = openApprovedChild(
                shortened.pushCommit(Map.of("m0/dropped", "text")).awaitHeadRef());
        // Gitea can record the force-push after the first attempt has been queued, which then makes a second one.
        shortened.forcePush(keptCommit).requestLanding();
        deployment.waitUntil(
                shortened + " to be merged", () -> shortened.readView().mergeCommit() != null);

        for (TestPullRequest child : List.of(orphan, retargeted, stale)) {
            child.expectBase("main").expectStatus("approved a diff that may have omitted commits");
        }
        assertThat(deployment.listMainlineFiles())
                .contains("m0/shortened.txt")
                .doesNotContain("m0/rejected.txt", "m0/bypassed.txt", "m0/dropped");
        stale.submitReview(true).expectQueued().expectMerged();
    }

    @Test
    @Order(11)
    void approvalsOfAStackSurviveTheDeletionOfItsLandedBranches() {
        deployment.updateHost(TestHost::enableBranchDeletion);
        TestPullRequest bottom = createScenario("deleted").openPullRequest("txt");
        TestPullRequest middle =
                bottom.openChild(Map.of("m0/middle", "text")).submitReview(true).setCheck(true);
        TestPullRequest top =
                middle.openChild(Map.of("m0/top", "text")).submitReview(true).setCheck(true);
        deployment.queryHost(
                host -> host.openPullRequest(TestHost.WRITERS.get(0), top.getBranch(), "release", "Backport"));

        bottom.enterQueue().expectMerged();
        middle.expectBase("main").setLabel(true).expectQueued().expectMerged();
        top.expectBase("main").setLabel(true).expectQueued().expectMerged();

        assertThat(deployment
                        .getRepository()
                        .runGit("ls-remote", deployment.queryHost(TestHost::getCloneUrl), "deleted*")
                        .lines())
                .singleElement()
                .asString()
                .endsWith(top.getBranch());
    }

    @Test
    @Order(12)
    void pullRequestsThatShareACommitDoNotDecideEachOther() {
        deployment.getClient().getControls().pauseLanding("test");
        TestPullRequest first =
                createScenario("shared").openPullRequest("txt").enterQueue().expectStatus("Queued");
        TestPullRequest twin = new TestPullRequest(
                        deployment, TestHost.WRITERS.get(0), "twin", "main", first.getCommit(), Map.of())
                .requestLanding();
        TestPullRequest superset = new TestPullRequest(
                        deployment,
                        TestHost.WRITERS.get(0),
                        "superset",
                        "main",
                        first.getCommit(),
                        Map.of("m0/superset", "text"))
                .enterQueue();
        twin.closePullRequest().expectStatus("Queued");

        first.closePullRequest().awaitVerdict(ChangeState.CANCELLED);
        superset.expectQueued();
        deployment.getClient().getControls().resumeLanding();
        superset.expectMerged();
    }

    @Test
    @Order(14)
    void revertOpensOnePullRequestThatLandsAfterItsReview() {
        TestPullRequest faulty =
                createScenario("faulty").openPullRequest("txt").enterQueue().expectMerged();
        String landedId = faulty.findLanding().orElseThrow().change().id();
        QueueClient client = deployment.getClient();

        String url = client.revertChange(landedId, new RevertRequest("first", "@everyone <b>"))
                .pullRequestUrl();
        assertThat(client.revertChange(landedId, new RevertRequest("second", null)))
                .isEqualTo(new RevertRequest.Response(null, url));
        assertThat(deployment.listMainlineFiles()).contains("m0/faulty.txt");

        long number = Long.parseLong(url.substring(url.lastIndexOf('/') + 1));
        String commit = deployment
                .getRepository()
                .runGit("ls-remote", deployment.queryHost(TestHost::getCloneUrl), "refs/heads/revert-*")
                .substring(0, 40);
        deployment.updateHost(host -> {
            host.submitReview(number, faulty.getReviewer(), commit, true);
            host.setRequiredCheck(commit, true);
            host.setLabel(number, faulty.getReviewer(), true);
        });
        deployment.waitUntil(
                "the merge of the revert",
                () -> deployment.queryHost(host -> host.readPullRequest(number)).mergeCommit() != null);

        assertThat(deployment.listMainlineFiles()).doesNotContain("m0/faulty.txt");
        assertThatThrownBy(() -> client.revertChange(landedId, new RevertRequest("third", null)))
                .hasMessageContaining("is already reverted");
    }

    /** Deletes the branch of the closed {@code parent}, and makes {@code child} target main as a user of this host would. */
    abstract void deleteParent(TestPullRequest parent, TestPullRequest child);

    private static TestPullRequest openApprovedChild(TestPullRequest parent) {
        return parent.openChild(Map.of("m0/" + parent.getBranch() + "-child", "text"))
                .requestLanding();
    }

    Scenario createScenario(String name) {
        return new Scenario(deployment, TestHost.WRITERS.get(0), name, "m0");
    }
}

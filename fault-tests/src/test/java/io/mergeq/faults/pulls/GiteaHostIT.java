package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ChangeState;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.codehost.CodeHost;
import io.mergeq.codehost.CodeHostException;
import io.mergeq.codehost.gitea.GiteaHost;
import io.mergeq.config.CodeHostConfig;
import io.mergeq.config.CodeHostCredentials;
import io.mergeq.config.LandingConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.config.Token;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** What mergeq can and cannot learn from Gitea. The tests share one deployment, so their order is fixed. */
@RequiresSandbox
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GiteaHostIT {
    private GiteaServer server;
    private Deployment deployment;
    private CodeHost host;

    @BeforeAll
    void connectRepository() throws IOException {
        InstalledPrograms.requireProgram("gitea");
        Path root = Deployment.createDirectory();
        server = new GiteaServer(root.resolve("host"), LoopbackPorts.findFreeRange(1));
        deployment = new Deployment(root, server, new Deployment.Settings(1, 2, Duration.ZERO, false, List.of()));
        deployment.connectHost("--poll-interval=1s");
        URI url = URI.create(server.getCloneUrl().replace("/" + TestHost.REPOSITORY + ".git", ""));
        host = new GiteaHost(
                new CodeHostConfig(
                        CodeHostConfig.Type.GITEA,
                        url,
                        TestHost.REPOSITORY,
                        CodeHostConfig.DEFAULT_LABEL,
                        url,
                        Token.generate(),
                        Duration.ofHours(1),
                        new CodeHostCredentials.AccessToken(
                                new Token(Files.readString(root.resolve("host/bot-token")))),
                        Optional.empty(),
                        CodeHostConfig.Mode.LIVE),
                LandingConfig.DEFAULT);
    }

    @AfterAll
    void stopDeployment() throws IOException {
        if (deployment != null) {
            deployment.closeAndDelete();
        }
    }

    @Test
    @Order(1)
    void everyModificationButACheckChangesTheListedVersion() throws InterruptedException {
        assertThat(host.listLabelledVersions()).isEmpty();
        TestPullRequest pullRequest = openPullRequest("versioned");
        long number = pullRequest.getNumber();
        List<Runnable> modifications = List.of(
                () -> pullRequest.setLabel(true),
                () -> pullRequest.submitReview(true),
                pullRequest::dismissReviews,
                () -> pullRequest.pushCommit(Map.of("m0/second", "text")),
                () -> pullRequest.retargetPullRequest("release"),
                () -> pullRequest.setLabel(false),
                () -> pullRequest.setLabel(true),
                pullRequest::closePullRequest);
        for (Runnable modification : modifications) {
            // A version is a time in whole seconds.
            Thread.sleep(1_000);
            String previous = host.listLabelledVersions().get(number);
            modification.run();
            deployment.waitUntil(
                    "a new version after modification " + modifications.indexOf(modification),
                    () -> !Objects.equals(previous, host.listLabelledVersions().get(number)));
        }
        assertThat(host.listLabelledVersions()).isEmpty();
    }

    @Test
    @Order(2)
    void childWithSeveralCommitsNeedsAnApprovalAgainstTheMainline() {
        TestPullRequest parent = openPullRequest("parent");
        TestPullRequest child = parent.openChild(Map.of("m0/intermediate", "text"))
                .pushCommit(Map.of("m0/head", "text"))
                .awaitHeadRef()
                .requestLanding();
        parent.enterQueue().expectMerged();
        child.expectStatus("may have omitted commits").expectBase("main");
        assertThat(deployment.listMainlineFiles()).doesNotContain("m0/intermediate");
        child.submitReview(true).expectQueued().expectMerged();
    }

    @Test
    @Order(3)
    void approvalOfADiffThatUnrecordedPushesEmptiedIsDismissed() throws IOException {
        TestPullRequest parent = openPullRequest("emptying");
        TestPullRequest child = parent.openChild(Map.of("m0/unseen", "text"));
        approveEmptyDiff(parent, child);
        deployment.waitUntil(
                "the dismissal",
                () -> server.sendAsAdministrator("GET", "/pulls/" + child.getNumber() + "/reviews", null)
                        .at("/0/dismissed")
                        .asBoolean());

        parent.requestLanding();
        child.expectBase("main").setCheck(true).setLabel(true).expectStatus("0 of 1");
        assertThat(deployment.listMainlineFiles()).contains("m0/emptying.txt").doesNotContain("m0/unseen");
    }

    /** An expected failure: see journal/bugs/pulls-k5-empty-approval-lands.md. */
    @Test
    @Order(4)
    void approvalOfAnEmptyDiffStillLandsIfItsWebhookIsLostToo() throws IOException {
        deployment.getWebhooks().setMode(WebhookProxy.Mode.DISCONNECTED);
        TestPullRequest parent = openPullRequest("unrecorded");
        TestPullRequest child = parent.openChild(Map.of("m0/unreviewed", "text"));
        approveEmptyDiff(parent, child);

        parent.enterQueue().expectMerged();
        child.expectBase("main").setCheck(true).setLabel(true).expectQueued().expectMerged();
        deployment.getWebhooks().setMode(WebhookProxy.Mode.RELIABLE);
    }

    @Test
    @Order(5)
    void deletedPullRequestIsCancelledButADeletedRepositoryIsAnOutage() {
        deployment.getClient().getControls().pauseLanding("test");
        TestPullRequest deleted = openPullRequest("deleted").enterQueue();
        TestPullRequest kept = openPullRequest("kept").enterQueue();
        server.sendAsAdministrator("DELETE", "/issues/" + deleted.getNumber(), null);
        deleted.awaitVerdict(ChangeState.CANCELLED);

        server.sendAsAdministrator("DELETE", "", null);
        assertThatThrownBy(() -> host.readPullRequests(List.of(kept.getNumber())))
                .isInstanceOf(CodeHostException.class)
                .hasMessageContaining("status 404");
        deployment.getClient().getControls().resumeLanding();
        deployment.waitUntil(
                "an error of the remote",
                () -> deployment.getClient().getQueueSummary().mainline().remoteError() != null);
        assertThat(deployment
                        .getClient()
                        .getChange("pr-" + kept.getNumber() + "-1")
                        .state())
                .isEqualTo(ChangeState.PENDING);
    }

    /** Gitea records neither the push that empties the diff of {@code child} nor the one that restores it. */
    private void approveEmptyDiff(TestPullRequest parent, TestPullRequest child) throws IOException {
        String parentCommit = parent.getCommit();
        server.setHooksEnabled(false, "post-receive");
        parent.forcePush(child.getCommit());
        child.submitReview(true);
        parent.forcePush(parentCommit);
        server.setHooksEnabled(true, "post-receive");
    }

    private TestPullRequest openPullRequest(String name) {
        return new Scenario(deployment, TestHost.WRITERS.get(0), name, "m0").openPullRequest("txt");
    }
}

package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ClusterStatus;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@RequiresSandbox
class GiteaIT extends AbstractCodeHostIT {
    private GiteaServer server;

    @Override
    TestHost startHost(Path directory, int port) throws IOException {
        InstalledPrograms.requireProgram("gitea");
        InstalledPrograms.requireProgram("buildbot");
        server = new GiteaServer(directory, port);
        return server;
    }

    @Override
    boolean usesBuildbot() {
        return true;
    }

    @Override
    void deleteParent(TestPullRequest parent, TestPullRequest child) {
        server.sendAsAdministrator("DELETE", "/branches/" + parent.getBranch(), null);
    }

    @Test
    @Order(4)
    void pollingAloneNoticesALabelAndARevokedPermission() {
        deployment.getWebhooks().setMode(WebhookProxy.Mode.DISCONNECTED);
        TestPullRequest pullRequest =
                createScenario("polled").openPullRequest("endless").enterQueue();
        server.setPermission(pullRequest.getReviewer(), "read");
        pullRequest.expectCancelled("no write permission").closePullRequest();
        server.setPermission(pullRequest.getReviewer(), "write");
    }

    @Test
    @Order(13)
    void statusFollowsAnOutageOfTheCiSystem() throws IOException {
        TestPullRequest pullRequest = createScenario("ci-outage").openPullRequest("txt");
        deployment.runWhileBuildbotIsStopped(() -> {
            deployment.waitUntil(
                    "the end of all jobs",
                    () -> deployment.getClient().getClusterStatus().workers().stream()
                            .allMatch(ClusterStatus.WorkerStatus::suspected));
            pullRequest.enterQueue().expectStatus("Queued. No build can start: the CI system accepts no jobs.");
        });
        pullRequest.expectMerged();
    }

    @Test
    @Order(4)
    void connectRefusesAnotherRepository() {
        String forkUrl = server.getCloneUrl().replace("/wutong/", "/" + TestHost.CONTRIBUTOR + "/");
        assertThatThrownBy(() -> deployment.connectHost("--web-url=" + forkUrl))
                .hasMessageContaining("add another repository with --repository");
    }

    @Test
    @Order(5)
    void webhooksAloneLandAStackAsSignedSquashedCommitsWithRotatedSecrets() throws IOException {
        InstalledPrograms.requireProgram("ssh-keygen");
        Programs.runProgram(root, "", "ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", "key");
        server.replaceBotToken();
        String output = deployment.connectHost(
                "--rotate-webhook-secret",
                "--poll-interval=1h",
                "--merge-method=squash",
                "--signing-key=" + root.resolve("key"),
                "--committer=Queue <queue@example.com>");
        assertThat(output).containsPattern("CONFIGURED +a webhook");
        deployment.getWebhooks().setMode(WebhookProxy.Mode.RELIABLE);

        createScenario("squashed").runScenario(Scenario.Kind.STACK);

        Path signers = Files.writeString(
                root.resolve("signers"), "queue@example.com " + Files.readString(root.resolve("key.pub")));
        TestRepository repository = deployment.getRepository();
        repository.runGit("fetch", server.getCloneUrl(), "main");
        assertThat(repository
                        .runGit(
                                "-c",
                                "gpg.ssh.allowedSignersFile=" + signers,
                                "log",
                                "-2",
                                "--format=%G? %ce %P %s",
                                "FETCH_HEAD")
                        .lines())
                .hasSize(2)
                .allMatch(line -> line.matches("G queue@example.com [0-9a-f]{40} Merge .squashed.* \\(#\\d+\\)"));
    }

    @Test
    @Order(6)
    void checkBeforeLandingFindsWhatNeitherWebhooksNorPollingReported() {
        deployment.getClient().getControls().pauseLanding("test");
        List<TestPullRequest> pullRequests = Stream.of("dismissed", "pushed", "valid")
                .map(name ->
                        createScenario(name).openPullRequest("txt").enterQueue().expectStatus("Queued"))
                .toList();
        deployment.getWebhooks().setMode(WebhookProxy.Mode.DISCONNECTED);
        pullRequests.get(0).dismissReviews();
        pullRequests.get(1).pushCommit(Map.of("m0/unreviewed", "text"));

        deployment.getClient().getControls().resumeLanding();

        pullRequests.get(0).expectCancelled("0 of 1");
        pullRequests.get(1).expectCancelled("0 of 1");
        pullRequests.get(2).expectMerged();
    }

    @Test
    @Order(20)
    void approvalOnAStackCountsOnlyIfTheMainlinePermitsTheApprover() {
        deployment.getWebhooks().setMode(WebhookProxy.Mode.RELIABLE);
        TestPullRequest parent = createScenario("restricted").openPullRequest("txt");
        server.restrictApprovers(parent.getReviewer());
        TestPullRequest child = parent.openChild(Map.of("m0/child", "text")).setCheck(true);
        server.submitReview(child.getNumber(), TestHost.WRITERS.get(2), child.getCommit(), true);
        parent.enterQueue().expectMerged();

        child.setLabel(true)
                .expectStatus("0 of 1")
                .submitReview(true)
                .expectQueued()
                .expectMerged();
    }
}

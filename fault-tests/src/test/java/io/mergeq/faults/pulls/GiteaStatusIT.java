package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.mergeq.api.ApiException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.ChangeExplanation;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.Browser;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.cli.testing.WorkerTokens;
import io.mergeq.codehost.Json;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.LoopbackPorts;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Follows what pull requests show on a real Gitea, through outages, failures and pushes, and then disconnects it. */
@RequiresSandbox
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GiteaStatusIT {
    private static final String AUTHOR = TestHost.WRITERS.get(0);

    private static GiteaServer server;
    private static Deployment deployment;
    private static Path faultFile;
    private static String initialSettings;

    @BeforeAll
    static void startDeployment() throws IOException {
        InstalledPrograms.requireProgram("gitea");
        Path root = Deployment.createDirectory();
        faultFile = Files.createFile(Files.createDirectory(root.resolve("farm")).resolve("fault.sh"));
        server = new GiteaServer(root.resolve("gitea"), LoopbackPorts.findFreeRange(1));
        deployment = new Deployment(
                root,
                server,
                new Deployment.Settings(
                        1,
                        4,
                        Duration.ZERO,
                        false,
                        List.of("--coordinators=1", "--workers=1", "--sandbox-read=" + faultFile.getParent())));
        initialSettings = ShadowScenario.readSettings(server);
        deployment.connectHost("--poll-interval=1s");
        openPullRequest("farm", Map.of("build.sh", "sh '" + faultFile + "' && sh check.sh\n"))
                .enterQueue()
                .expectMerged();
    }

    @AfterAll
    static void stopDeployment() throws IOException {
        if (deployment != null) {
            deployment.closeAndDelete();
        }
    }

    @Test
    void statusFollowsAnOutageOfAllBuilds() throws IOException {
        Files.writeString(faultFile, "exit 1");
        TestPullRequest pullRequest = openPullRequest("outage", Map.of("m1/file", "text"))
                .enterQueue()
                .expectStatus(
                        "Queued. Held because builds fail without this change too. An operator should act, not the author.");

        Files.writeString(faultFile, "");

        pullRequest.expectMerged();
    }

    @Test
    void pageFollowsAnOutageOfTheHost(@TempDir Path profileDirectory) throws IOException {
        deployment.getClient().getControls().pauseLanding("test");
        TestPullRequest pullRequest =
                openPullRequest("host", Map.of("m5/file", "text")).enterQueue().expectStatus("paused landing");
        deployment.waitUntil(
                "a pass",
                () -> explainChange(pullRequest, 1).change().builds().stream()
                        .anyMatch(build -> build.result() == BuildDetail.Result.PASSED));

        try (Browser browser = new Browser(profileDirectory)) {
            browser.signIn(ClientConfig.load(deployment.getClusterDirectory().getClientConfigFile()));
            server.runWhileStopped(() -> {
                deployment.waitUntil(
                        "the problem", () -> listProblems().contains(HealthProblem.Kind.CODE_HOST_UNAVAILABLE));
                browser.waitForText("main", "polls of the code host fail");
                deployment.getClient().getControls().resumeLanding();
                assertThat(explainChange(pullRequest, 1).waitReason())
                        .isEqualTo(ChangeExplanation.WaitReason.REMOTE_ERROR);
                assertThat(explainChange(pullRequest, 1).estimate()).isNull();
                browser.openChange("pr-" + pullRequest.getNumber() + "-1");
                browser.waitForText("main", "no estimate");
            });

            browser.waitForText(".banner", "Landed");
        }
        pullRequest.expectMerged();
        deployment.waitUntil("the end of the problem", () -> listProblems().isEmpty());
    }

    @Test
    void statusFollowsTheRevocationOfTheOnlyWorker() throws IOException {
        deployment.runMergeq(List.of("cluster", "remove-worker", "worker-1"));
        deployment.waitUntil("the problem", () -> listProblems().contains(HealthProblem.Kind.WORKER_TOKEN_REVOKED));
        TestPullRequest pullRequest = openPullRequest("revoked", Map.of("m2/file", "text"))
                .enterQueue()
                .expectStatus("Queued. No build can start: worker-1 cannot connect with a revoked token.");

        WorkerTokens.replaceToken(deployment.getClusterDirectory().root(), "worker-1");
        deployment.runMergeq(List.of("cluster", "up"));

        pullRequest.expectMerged();
    }

    /** Whether a verdict names a conflicting change is the planner's inference, so ReportingTest covers that part. */
    @Test
    void failureCommentOfAPublicRepositoryNamesTheLocation() throws IOException {
        Files.writeString(faultFile, "echo m3/pair.right:12: error: undefined");
        openPullRequest("left", Map.of("m3/pair.left", "text")).enterQueue().expectMerged();

        openPullRequest("right", Map.of("m3/pair.right", "text"))
                .enterQueue()
                .expectFailed("    m3/pair.right:12\n")
                .expectFailed("The author should act.");
    }

    @Test
    void urgencyFollowsAnAdministratorsLabelAcrossAPushAndTheAuthorMayCancel() {
        deployment.getClient().getControls().setBudget(0);
        TestPullRequest pullRequest = openPullRequest("urgent", Map.of("m4/file", "first"))
                .enterQueue()
                .expectStatus("Queued");
        addUrgentLabel(pullRequest, AUTHOR);
        deployment.waitUntil(
                "the refusal",
                () -> pullRequest.readView().comments().toString().contains("is not an administrator"));
        assertThat(explainChange(pullRequest, 1).change().urgent()).isFalse();
        removeUrgentLabel(pullRequest);
        addUrgentLabel(pullRequest, "root");
        deployment.waitUntil(
                "urgency", () -> explainChange(pullRequest, 1).change().urgent());

        String firstCommit = pullRequest.getCommit();
        pullRequest
                .pushCommit(Map.of("m4/file", "second"))
                .awaitHeadRef()
                .submitReview(true)
                .setCheck(true)
                .expectQueued();
        deployment.waitUntil(
                "urgency after the push",
                () -> explainChange(pullRequest, 2).change().urgent());
        assertThat(server.sendAsAdministrator("GET", "/commits/" + firstCommit + "/status", null)
                        .path("statuses")
                        .findValuesAsText("description"))
                .contains("Withdrawn: a new commit was pushed");
        removeUrgentLabel(pullRequest);
        deployment.waitUntil(
                "the end of the urgency",
                () -> !explainChange(pullRequest, 2).change().urgent());

        String id = explainChange(pullRequest, 2).change().id();
        assertThatThrownBy(() -> createClient("raj").cancelChange(id)).hasMessageContaining("may cancel it");
        createClient(AUTHOR).cancelChange(id);
        pullRequest.expectCancelled("Cancelled by " + AUTHOR);
        deployment.getClient().getControls().setBudget(4);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void disconnectRestoresTheHostAndShadowModeWritesNothing() throws IOException {
        Files.writeString(faultFile, "");
        ShadowScenario scenario = new ShadowScenario(server, deployment);
        scenario.verifyDisconnect(initialSettings);
        scenario.verifyShadowMode();
        scenario.verifyDisconnectAfterUpgrade();
    }

    private static TestPullRequest openPullRequest(String branch, Map<String, String> files) {
        return new TestPullRequest(
                deployment, AUTHOR, branch, "main", deployment.getRepository().getInitialCommit(), files);
    }

    private static void addUrgentLabel(TestPullRequest pullRequest, String user) {
        server.sendAsUser(
                user,
                "POST",
                "/issues/" + pullRequest.getNumber() + "/labels",
                Map.of("labels", List.of("mergeq-urgent")));
    }

    private static void removeUrgentLabel(TestPullRequest pullRequest) {
        String path = "/issues/" + pullRequest.getNumber() + "/labels";
        Json.streamElements(server.sendAsAdministrator("GET", path, null))
                .filter(label -> label.path("name").asText().equals("mergeq-urgent"))
                .forEach(label -> server.sendAsAdministrator("DELETE", path + "/" + label.path("id"), null));
    }

    private static QueueClient createClient(String user) {
        deployment.runMergeq(List.of("cluster", "add-user", user));
        QueueClient client = new QueueClient(
                ClientConfig.load(deployment.getClusterDirectory().root().resolve("users/" + user + "/client.yaml")));
        Awaitility.await()
                .atMost(CommandProcess.TIMEOUT)
                .ignoreException(ApiException.class)
                .untilAsserted(client::getQueueSummary);
        return client;
    }

    private static ChangeExplanation explainChange(TestPullRequest pullRequest, int attempt) {
        return deployment.getClient().explainChange("pr-" + pullRequest.getNumber() + "-" + attempt, Duration.ZERO);
    }

    private static List<HealthProblem.Kind> listProblems() {
        return Lists.transform(deployment.getClient().getQueueSummary().problems(), HealthProblem::kind);
    }
}

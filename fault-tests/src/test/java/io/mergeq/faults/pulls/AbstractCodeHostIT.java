package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.mergeq.api.BranchSubmitRequest;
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
                new Deployment.Settings(SEED, BUDGET, Duration.ofMillis(200), usesBuildbot(), List.of()));
    }

    @AfterAll
    void stopDeployment() throws IOException {
        if (deployment != null) {
            deployment.close();
        }
        MoreFiles.deleteRecursively(root, RecursiveDeleteOption.ALLOW_INSECURE);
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

    Scenario createScenario(String name) {
        return new Scenario(deployment, TestHost.WRITERS.get(0), name, "m0");
    }
}

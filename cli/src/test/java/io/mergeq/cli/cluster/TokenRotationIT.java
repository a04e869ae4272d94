package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClientConfig;
import io.mergeq.config.Credentials;
import io.mergeq.config.Token;
import io.mergeq.config.WorkerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRotationIT {
    @TempDir
    Path root;

    @Test
    void majorityKeepsRunningAndTheOldSecretEndsWithTheLastStep() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=3", "--workers=1")) {
            Credentials oldCredentials = loadCredentials();
            String oldWorkerToken = loadWorkerToken();
            ClientConfig config = ClientConfig.load(root.resolve("client.yaml"));
            QueueClient nodeClient =
                    new QueueClient(new ClientConfig(config.urls().subList(0, 1), config.token(), config.tls()));
            Token session = new Token(
                    nodeClient.redeemSignInCode(nodeClient.createSignInCode()).token());
            QueueClient sessionClient =
                    new QueueClient(new ClientConfig(config.urls(), session, config.tls()), CommandProcess.TIMEOUT);
            startStep("switch").waitForResult().assertExitStatus(ExitStatus.USAGE_ERROR);

            runStep("begin");
            runStep("switch");
            assertThat(sessionClient.getChange("switch").state()).isEqualTo(ChangeState.LANDED);
            assertThat(loadCredentials().isWorkerToken(oldWorkerToken)).isTrue();
            runStep("finish");

            startSubmission("after").waitForResult().assertSuccess();
            assertThatThrownBy(sessionClient::getQueueSummary).hasMessageContaining("sign in again");
            assertThat(loadCredentials().isWorkerToken(oldWorkerToken)).isFalse();
            assertThat(oldCredentials.isWorkerToken(loadWorkerToken())).isFalse();
            assertThat(loadCredentials().peerTokens().listAcceptedTokens()).doesNotContain(oldCredentials.peerToken());
        }
    }

    /** A client submits a change during {@code step}, and waits until it has landed. */
    private void runStep(String step) throws IOException {
        List<LocalNode> coordinators =
                LocalCluster.load(new ClusterDirectory(root)).listNodes(NodeRole.COORDINATOR);
        CommandProcess process = startStep(step);
        CommandProcess submission = startSubmission(step);
        ProcessCluster.waitUntil("the step " + step, () -> {
            assertThat(coordinators).filteredOn(LocalNode::isRunning).hasSizeGreaterThanOrEqualTo(2);
            return !process.getHandle().isAlive();
        });
        assertThat(process.waitForResult().assertSuccess().standardOutput()).contains("Restarted coordinator-3");
        submission.waitForResult().assertSuccess();
    }

    private CommandProcess startSubmission(String id) {
        return CommandProcess.startMergeq(
                Map.of(),
                "submit",
                "--id",
                id,
                "--targets=a",
                "--duration-s=1",
                "--wait",
                "--config",
                root.resolve("client.yaml"));
    }

    private CommandProcess startStep(String step) {
        return CommandProcess.startMergeq(Map.of(), "cluster", "rotate-token", step, "--data-dir", root);
    }

    private Credentials loadCredentials() throws IOException {
        return new ClusterDirectory(root).loadCoordinatorCredentials().get(0);
    }

    private String loadWorkerToken() {
        return WorkerConfig.load(root.resolve("worker-1/worker.yaml")).token().value();
    }
}

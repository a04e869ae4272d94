package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.mergeq.faults.pulls.github.GitHubServer;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@RequiresSandbox
class GitHubIT extends AbstractCodeHostIT {
    private GitHubServer server;

    @Override
    TestHost startHost(Path directory, int port) throws IOException {
        assumeTrue(
                System.getenv(GitHubServer.PACKAGES_VARIABLE) != null || "true".equals(System.getenv("CI")),
                GitHubServer.PACKAGES_VARIABLE + " is not set");
        server = new GitHubServer(directory, port);
        return server;
    }

    @Override
    boolean usesBuildbot() {
        return false;
    }

    /** GitHub would close the child together with its base branch. */
    @Override
    void deleteParent(TestPullRequest parent, TestPullRequest child) {
        child.retargetPullRequest("main");
        parent.deleteBranch();
    }

    @Test
    @Order(4)
    void labelOfATriagerAndFailedCheckOnASecondPageAreNoticed() {
        deployment.getWebhooks().setMode(WebhookProxy.Mode.DISCONNECTED);
        TestPullRequest triaged = createScenario("triaged")
                .openPullRequest("txt")
                .submitReview(true)
                .setCheck(true);
        server.setLabel(triaged.getNumber(), TestHost.CONTRIBUTOR, true);
        TestPullRequest checked =
                createScenario("checked").openPullRequest("txt").submitReview(true);
        IntStream.range(0, 100).forEach(index -> server.setCheck(checked.getCommit(), "optional-" + index, true));

        checked.setCheck(false).setLabel(true).expectStatus("ci/lint has failed");
        triaged.expectStatus("no write permission");
    }

    @Test
    @Order(30)
    void disconnectDeletesWhatConnectCreatedAndNamesTheWebhook() {
        deployment.runMergeq(List.of("cluster", "down"));
        server.extendRuleset("main", "non_fast_forward");

        assertThatThrownBy(deployment::disconnectHost)
                .hasMessageContaining("exited with status 1")
                .hasMessageFindingMatch("MISSING +the App no longer sends webhooks")
                .hasMessageFindingMatch("MISSING +the ruleset for branch main is deleted")
                .hasMessageFindingMatch("CONFIGURED +branch mergeq/fence is deleted")
                .hasMessageNotContaining("UNKNOWN");
        assertThatThrownBy(() -> deployment.connectHost("--check"))
                .hasMessageFindingMatch("MISSING +the label mergeq exists")
                .hasMessageFindingMatch("MISSING +a ruleset restricts updates of branch mergeq/fence");
    }
}

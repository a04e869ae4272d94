package io.mergeq.faults.pulls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangePriority;
import io.mergeq.api.ChangeState;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueDetail;
import io.mergeq.api.QueueNames;
import io.mergeq.api.client.ControlClient;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.LocalCluster;
import io.mergeq.cli.cluster.NodeRole;
import io.mergeq.cli.testing.InstalledPrograms;
import io.mergeq.config.RepositoryCatalog;
import io.mergeq.git.testing.RequiresSandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The second repository is private, so its builds show that workers receive its read-only URL. */
@RequiresSandbox
class GiteaRepositoriesIT extends AbstractSeveralRepositoriesIT {
    private GiteaServer server;

    @Override
    TestHost startHost(Path directory, int port) throws IOException {
        InstalledPrograms.requireProgram("gitea");
        server = new GiteaServer(directory, port);
        return server;
    }

    @Override
    List<String> prepareSecondRepository() throws IOException {
        return List.of("--worker-repository="
                + tools.queryHost(GiteaServer.class::cast).makePrivate("builder"));
    }

    @Test
    @Order(4)
    void stackOnAReleaseBranchAndASecondRepositoryContinueAfterACrash() throws IOException, InterruptedException {
        ControlClient controls = monorepo.getClient().forQueue(QueueNames.ALL).getControls();
        controls.pauseLanding("test");
        TestPullRequest parent =
                openPullRequest(monorepo, "stacked", "release-1").enterQueue();
        TestPullRequest child = parent.openChild(Map.of("m0/child.txt", "text")).enterQueue();
        TestPullRequest tool = openPullRequest(tools, "survivor", "main").enterQueue();

        monorepo.killLeader(Duration.ZERO);
        controls.resumeLanding();

        Stream.of(parent, child, tool).forEach(TestPullRequest::expectMerged);
        assertThat(child.readView().baseBranch()).isEqualTo("release-1");
    }

    @Test
    @Order(5)
    void rulesOfTheReleaseBranchApplyAndALabelLowersThePriority() {
        server.sendAsAdministrator("PATCH", "/branch_protections/release-1", Map.of("required_approvals", 2));
        TestPullRequest backport = openPullRequest(monorepo, "reviewed-twice", "release-1");
        server.sendAsUser(
                backport.getReviewer(),
                "PUT",
                "/issues/" + backport.getNumber() + "/labels",
                Map.of("labels", List.of("mergeq-low", "mergeq")));
        // The coordinator caches the rules briefly, so an earlier review could still satisfy the old ones.
        backport.expectStatus("0 of 2").submitReview(true).expectStatus("1 of 2");

        server.submitReview(backport.getNumber(), TestHost.WRITERS.get(2), backport.getCommit(), true);

        ChangeDetail change = backport.expectQueued()
                .expectMerged()
                .findLanding()
                .orElseThrow()
                .change();
        assertThat(change.queue()).isEqualTo("releases/1");
        assertThat(change.priority()).isEqualTo(ChangePriority.LOW);
    }

    @Test
    @Order(6)
    void pullRequestWaitsWhileTheLeaderLacksTheFileOfItsRepository() throws IOException {
        QueueClient queue = monorepo.getClient().forQueue("tools");
        queue.getControls().pauseLanding("test");
        TestPullRequest pullRequest = openPullRequest(tools, "waiting", "main").enterQueue();
        Path files = LocalCluster.load(monorepo.getClusterDirectory())
                .listNodes(NodeRole.COORDINATOR)
                .get(0)
                .directory()
                .resolve(RepositoryCatalog.DIRECTORY_NAME);

        Path movedFiles = Files.move(files, files.resolveSibling("moved-repositories"));
        try {
            monorepo.waitUntil(
                    "an error or a verdict",
                    () -> readRemoteError(queue).contains("no valid file") || countPendingChanges("tools") == 0);
            assertThat(countPendingChanges("tools")).isOne();
            assertThat(readRemoteError(queue)).contains("repositories/; copy the file");
            queue.getControls().resumeLanding();
        } finally {
            Files.move(movedFiles, files);
        }

        pullRequest.expectMerged();
    }

    @Test
    @Order(11)
    void pullRequestLeavesTheQueueOfADeletedBranchUnderANewLeader() throws IOException, InterruptedException {
        monorepo.getClient().forQueue("releases/1").getControls().pauseLanding("keeps the queue");
        server.sendAsAdministrator("DELETE", "/branch_protections/release-1", null);
        TestPullRequest pullRequest =
                openPullRequest(monorepo, "moved", "release-1").enterQueue();
        pullRequest.setLabel(false).awaitVerdict(ChangeState.CANCELLED);
        pullRequest.retargetPullRequest("main");
        server.sendAsAdministrator("DELETE", "/branches/release-1", null);

        monorepo.killLeader(Duration.ZERO);

        pullRequest.enterQueue().expectMerged();
    }

    @Test
    @Order(12)
    void pendingPullRequestIsCancelledOnceItsBaseIsDeleted() {
        monorepo.getClient().forQueue("releases").getControls().pauseLanding("keeps the change pending");
        server.sendAsAdministrator("POST", "/branches", Map.of("new_branch_name", "release-9", "old_ref_name", "main"));
        TestPullRequest pullRequest =
                openPullRequest(monorepo, "orphaned", "release-9").enterQueue();

        server.sendAsAdministrator("DELETE", "/branches/release-9", null);

        pullRequest.awaitVerdict(ChangeState.CANCELLED);
        monorepo.waitUntil(
                "the removal of queue releases/9",
                () -> monorepo.getClient().getQueues().listQueues().queues().stream()
                        .noneMatch(queue -> queue.name().equals("releases/9")));
    }

    @Test
    @Order(13)
    void noWriterCanPushTheFenceOfALaterReleaseBranch() {
        String url = server.getPushUrl(TestHost.WRITERS.get(0));

        assertThatThrownBy(() -> monorepo.getRepository().runGit("push", url, "main:refs/heads/mergeq/fence-release-8"))
                .hasMessageContaining("protected branch");
    }

    private static String readRemoteError(QueueClient queue) {
        return Optional.ofNullable(queue.getQueueSummary().mainline())
                .map(MainlineStatus::remoteError)
                .orElse("");
    }

    private long countPendingChanges(String queue) {
        return monorepo.getClient().getQueues().listQueues().queues().stream()
                .filter(detail -> detail.name().equals(queue))
                .mapToLong(QueueDetail::pendingCount)
                .sum();
    }
}

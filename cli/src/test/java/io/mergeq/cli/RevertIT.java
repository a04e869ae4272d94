package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.RevertRequest;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reverts changes on real processes, in a queue that squashes and in one with merge commits. */
@RequiresSandbox
class RevertIT {
    private static final String RELEASE = "release";

    @AutoClose
    private static ProcessCluster cluster;

    private static Path root;
    private static TestRemote remote;
    private static QueueClient client;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        root = directory.resolve("cluster");
        remote = new TestRemote(directory);
        remote.createBranch(RELEASE, Map.of("version", "1"));
        cluster = ProcessCluster.start(root, "--workers=1", "--repository", remote.getUrl(), "--build-command=true");
        cluster.runCommand("queue", "add", RELEASE, "--branch=release", "--merge-method=merge")
                .assertSuccess();
        client = cluster.createClient();
    }

    @Test
    void revertLandsOnceDuringAnIncidentAndALaterBranchBringsTheChangeBack() throws IOException {
        remote.createBranch("cache", Map.of("cache", "1"));
        remote.createBranch("cache", "cache", Map.of("cache-test", "1"));
        String landedCommit = landBranch(client, "cache").verdict().commit();
        remote.pushToMainline(Map.of("unrelated", "1"));
        client.getControls().pauseLanding("incident");

        assertThat(cluster.runCommand("revert", "cache", "--id=undo", "--reason=it is stale")
                        .assertSuccess()
                        .standardOutput())
                .isEqualTo("undo\n");
        cluster.killNode(cluster.findLeader());
        assertThat(revertChange("cache", "undo")).isEqualTo("undo");
        assertThat(revertChange("cache", "repeated")).isEqualTo("undo");
        client.getControls().pauseLandingExceptUrgent("incident");

        assertThat(Changes.waitForFinalState(client, "undo")).isEqualTo(ChangeState.LANDED);
        client.getControls().resumeLanding();
        assertThat(listFiles("main")).contains("unrelated").doesNotContain("cache", "cache-test");
        assertThat(remote.getRemoteGit()
                        .runCommand("log", "-1", "--format=%an%n%B", "main")
                        .output())
                .startsWith("admin\nRevert \"Change cache\"\n\nThis reverts commit " + landedCommit);
        assertThat(revertChange("cache", "repeated")).isEqualTo("undo");
        assertRefusal("is already reverted", "cache");

        remote.createBranch("fixed", "cache", Map.of("cache-fix", "1"));
        landBranch(client, "fixed");
        assertThat(listFiles("main")).contains("cache", "cache-test", "cache-fix");
        cluster.restartStoppedNodes();
    }

    @Test
    void changeCanBeRevertedAgainAfterTheRevertOfItsRevert() throws IOException {
        for (String queue : List.of("default", RELEASE)) {
            String branch = queue.equals(RELEASE) ? RELEASE : "main";
            String id = "feature-" + queue;
            remote.createBranch(id, branch, Map.of(id, "1"));
            landBranch(client.forQueue(queue), id);

            cluster.runCommand("revert", id, "--id=undo-" + id, "--wait").assertSuccess();
            assertThat(listFiles(branch)).doesNotContain(id);
            landRevert("undo-" + id, "redo-" + id);
            assertThat(listFiles(branch)).contains(id);
            landRevert(id, "undo-again-" + id);
            assertThat(listFiles(branch)).doesNotContain(id);
        }
    }

    @Test
    void retryDoesNotQueueACancelledRevertAgain() throws IOException {
        remote.createBranch("kept", Map.of("kept", "1"));
        landBranch(client, "kept");
        client.getControls().pauseLanding("test");
        client.cancelChange(revertChange("kept", "cancelled"));

        assertThat(client.getChange(revertChange("kept", "cancelled")).state()).isEqualTo(ChangeState.CANCELLED);
        assertRefusal("did not land", "cancelled");

        assertThat(client.getChange(revertChange("kept", "second")).urgent()).isTrue();
        client.getControls().setChangeUrgent("second", false);
        assertThat(client.getChange(revertChange("kept", "second")).urgent()).isFalse();
        assertRefusal("has not landed", "second");
        client.cancelChange("second");
        client.getControls().resumeLanding();
    }

    @Test
    void refusesAConflictAndASubmitter() throws IOException {
        remote.createBranch("first", Map.of("shared", "1"));
        landBranch(client, "first");
        remote.createBranch("later", Map.of("shared", "2"));
        landBranch(client, "later");
        cluster.runCommand("cluster", "add-user", "mei", "--data-dir", root).assertSuccess();

        assertRefusal("conflict in shared (newest first: change later); revert those first", "first");
        ProcessCluster.waitUntil(
                "the refusal of the new user",
                () -> cluster.runCommand("revert", "later", "--config", root.resolve("users/mei/client.yaml"))
                        .standardError()
                        .contains("administrator"));

        landRevert("later", "undo-later");
        landRevert("first", "undo-first");
        assertThat(listFiles("main")).doesNotContain("shared");
    }

    private static ChangeDetail landBranch(QueueClient queue, String branch) {
        queue.submitBranch(new BranchSubmitRequest(branch, branch));
        assertThat(Changes.waitForFinalState(client, branch)).isEqualTo(ChangeState.LANDED);
        return client.getChange(branch);
    }

    private static String revertChange(String landedId, String id) {
        return client.revertChange(landedId, new RevertRequest(id, null)).id();
    }

    private static void landRevert(String landedId, String id) {
        assertThat(Changes.waitForFinalState(client, revertChange(landedId, id)))
                .isEqualTo(ChangeState.LANDED);
    }

    private static void assertRefusal(String expectedText, String landedId) {
        assertThat(cluster.runCommand("revert", landedId)
                        .assertExitStatus(ExitStatus.NEGATIVE_RESULT)
                        .standardError())
                .contains(expectedText);
    }

    private static List<String> listFiles(String branch) throws IOException {
        return remote.getRemoteGit()
                .runCommand("ls-tree", "-z", "--name-only", branch)
                .splitFields();
    }
}

package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.ChangeDetail;
import io.mergeq.api.ChangeState;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueSummary;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stops the leader of a real cluster while a hook of the remote blocks its push, and then moves the remote back. */
@RequiresSandbox
class LandingFailoverIT {
    /** Blocks the first push of the mainline until the file {@code blocked} is deleted. */
    private static final String BLOCKING_HOOK = """
            grep -q refs/heads/main || exit 0
            rm "$0"
            touch blocked
            while [ -e blocked ]; do sleep 0.05; done
            """;

    @Test
    void landsEachChangeOnce(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        try (ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--workers",
                1,
                "--repository",
                remote.getUrl(),
                "--build-command",
                "true")) {
            String pausedLeader = landDuringFault(cluster, remote, "pre-receive", cluster::pauseNode);
            cluster.resumeNode(pausedLeader);
            landDuringFault(cluster, remote, "post-receive", cluster::killNode);

            assertThat(remote.listLandedChangeIds()).containsExactly("pre-receive", "post-receive");
            MainlineStatus mainline = cluster.runCommand("status", "--json")
                    .assertSuccess()
                    .parseJson(QueueSummary.class)
                    .mainline();
            assertThat(mainline.commit()).isEqualTo(remote.resolveRevision(TestRemote.MAINLINE));
            assertThat(mainline.lastRewrite()).isNull();

            repairRollback(cluster, remote);
        }
    }

    /** The remote loses the last landing together with its fence. */
    private static void repairRollback(ProcessCluster cluster, TestRemote remote) throws IOException {
        remote.getRemoteGit().runCommand("update-ref", "-d", RemoteRefs.FENCE_REF);
        remote.getRemoteGit().runCommand("update-ref", "refs/heads/main", "main~");
        ProcessCluster.waitUntil(
                "the problem",
                () -> cluster.runCommand("status").standardOutput().contains("Lost changes: post-receive"));
        assertThat(cluster.runCommand("submit", "--ref=post-receive", "--id=post-receive", "--wait")
                        .assertExitStatus(ExitStatus.NEGATIVE_RESULT)
                        .standardOutput())
                .contains("has lost that commit");

        cluster.runCommand("rollback", "--push").assertSuccess();

        assertThat(remote.listLandedChangeIds()).containsExactly("pre-receive", "post-receive");
        cluster.runCommand("submit", "--ref=post-receive", "--id=post-receive", "--wait")
                .assertSuccess();
    }

    /** Lands a change named {@code hook}, and returns the leader that {@code fault} stopped. */
    private static String landDuringFault(
            ProcessCluster cluster, TestRemote remote, String hook, Consumer<String> fault) throws IOException {
        Path blockedFile = Path.of(remote.getUrl(), "blocked");
        remote.createBranch(hook, Map.of(hook, "content"));
        remote.installHook(hook, BLOCKING_HOOK);
        cluster.runCommand("submit", "--ref", hook, "--id", hook).assertSuccess();
        ProcessCluster.waitUntil("the push to block", () -> Files.exists(blockedFile));

        String leader = cluster.findLeader();
        fault.accept(leader);
        ProcessCluster.waitUntil(
                "the next leader to land the change",
                () -> cluster.runCommand("status", hook, "--json")
                                .assertSuccess()
                                .parseJson(ChangeDetail.class)
                                .state()
                        == ChangeState.LANDED);
        Files.delete(blockedFile);
        return leader;
    }
}

package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RequiresSandbox
class GitRestoreIT {
    @Test
    void changeThatLandedAfterTheBackupIsNotPushedAgain(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.createBranch("a", Map.of("a", "content"));
        Path root = directory.resolve("cluster");
        Path backup = directory.resolve("backup.zip");
        try (ProcessCluster cluster = ProcessCluster.start(
                root,
                "--coordinators",
                1,
                "--workers",
                1,
                "--repository",
                remote.getUrl(),
                "--build-command",
                "true")) {
            QueueClient client = cluster.createClient();
            client.getControls().pauseLanding("backup");
            cluster.runCommand("submit", "--ref", "a", "--id", "a").assertSuccess();
            ProcessCluster.waitUntil(
                    "a build", () -> !client.getChange("a").builds().isEmpty());
            cluster.runCommand("backup", backup).assertSuccess();
            String backupCommit = remote.resolveRevision(TestRemote.MAINLINE);
            client.getControls().resumeLanding();
            assertThat(Changes.waitForFinalState(client, "a")).isEqualTo(ChangeState.LANDED);

            cluster.stopAllNodes();
            JsonNode report = CommandProcess.runMergeq("restore", backup, "--data-dir", root, "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(report.get("mainline_commit").asText()).isEqualTo(backupCommit);
            assertThat(report.get("pending_changes")).map(JsonNode::asText).containsExactly("a");
            cluster.restartStoppedNodes();
            client.getControls().resumeLanding();

            assertThat(Changes.waitForFinalState(client, "a")).isEqualTo(ChangeState.LANDED);
            assertThat(remote.listLandedChangeIds()).containsExactly("a");
        }
    }
}

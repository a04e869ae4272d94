package io.mergeq.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.git.Git;
import io.mergeq.git.Mirror;
import io.mergeq.git.landing.FenceOwner;
import io.mergeq.git.landing.RemoteRefs;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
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
            Mirror mirror = Mirror.open(directory.resolve("reader"), remote.getUrl());
            long oldEpoch = readFenceEpoch(mirror);
            JsonNode report = CommandProcess.runMergeq("restore", backup, "--data-dir", root, "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(report.get("mainline_commit").asText()).isEqualTo(backupCommit);
            assertThat(report.get("pending_changes")).map(JsonNode::asText).containsExactly("a");
            assertThat(readFenceEpoch(mirror))
                    .as("the fence's epoch before the restored cluster starts")
                    .isGreaterThan(oldEpoch);
            cluster.restartStoppedNodes();
            client.getControls().resumeLanding();

            assertThat(Changes.waitForFinalState(client, "a")).isEqualTo(ChangeState.LANDED);
            assertThat(remote.listLandedChangeIds()).containsExactly("a");
        }
    }

    @Test
    void furtherQueueIsPausedAndFindsItsLaterLanding(@TempDir Path directory) throws IOException {
        TestRemote main = new TestRemote(Files.createDirectory(directory.resolve("main")));
        TestRemote tools = new TestRemote(Files.createDirectory(directory.resolve("tools")));
        Path root = directory.resolve("cluster");
        Path backup = directory.resolve("backup.zip");
        try (ProcessCluster cluster = ProcessCluster.start(
                root, "--coordinators", 1, "--workers", 1, "--repository", main.getUrl(), "--build-command", "true")) {
            cluster.runCommand("queue", "add", "tools", "--repository", tools.getUrl())
                    .assertSuccess();
            QueueClient client = cluster.createClient().forQueue("tools");
            client.getControls().pauseLanding("backup");
            for (String id : List.of("landed", "cancelled")) {
                tools.createBranch(id, Map.of(id, "content"));
                client.submitBranch(new BranchSubmitRequest(id, id));
            }
            cluster.runCommand("backup", backup).assertSuccess();
            client.cancelChange("cancelled");
            client.getControls().resumeLanding();
            assertThat(Changes.waitForFinalState(client, "landed")).isEqualTo(ChangeState.LANDED);
            cluster.stopAllNodes();
            Mirror mirror = Mirror.open(directory.resolve("reader"), tools.getUrl());
            long oldEpoch = readFenceEpoch(mirror);

            JsonNode report = CommandProcess.runMergeq("restore", backup, "--data-dir", root, "--json")
                    .assertSuccess()
                    .parseJson();
            assertThat(report.get("pending_changes")).map(JsonNode::asText).containsExactly("landed", "cancelled");
            assertThat(report.get("replaced_pauses"))
                    .map(pause -> pause.get("queue").asText() + ": "
                            + pause.get("reason").asText())
                    .containsExactly("tools: backup");
            assertThat(readFenceEpoch(mirror)).isGreaterThan(oldEpoch);
            cluster.restartStoppedNodes();

            assertThat(Changes.waitForFinalState(client, "landed")).isEqualTo(ChangeState.LANDED);
            assertThat(cluster.runCommand("status", "--queue=tools").standardOutput())
                    .contains("restored from a backup");
            assertThat(client.getChange("cancelled").holdReason()).isNotNull();
            assertThat(tools.listLandedChangeIds()).containsExactly("landed");

            assertThat(cluster.runCommand("resume", "--all-queues")
                            .assertSuccess()
                            .standardError())
                    .contains("Queue tools stays paused");
            assertThat(cluster.runCommand("status").standardOutput()).doesNotContain("restored from a backup");
            assertThat(cluster.runCommand("status", "--queue=tools").standardOutput())
                    .contains("restored from a backup with a pause");
            cluster.runCommand("resume", "--queue=tools").assertSuccess();
            assertThat(cluster.runCommand("status", "--queue=tools").standardOutput())
                    .doesNotContain("restored from a backup");
        }
    }

    @Test
    void restoreOnACopyDoesNotWriteToFurtherRepositories(@TempDir Path directory) throws IOException {
        TestRemote main = new TestRemote(Files.createDirectory(directory.resolve("main")));
        TestRemote tools = new TestRemote(Files.createDirectory(directory.resolve("tools")));
        tools.createBranch("release/1", Map.of("version", "1"));
        tools.createBranch("pending", "release/1", Map.of("pending", "content"));
        Path backup = directory.resolve("backup.zip");
        try (ProcessCluster cluster = ProcessCluster.start(
                directory.resolve("cluster"),
                "--coordinators",
                1,
                "--workers",
                1,
                "--repository",
                main.getUrl(),
                "--build-command",
                "sleep 600")) {
            cluster.runCommand("queue", "add", "tools", "--repository", tools.getUrl(), "--branch", "release/*")
                    .assertSuccess();
            QueueClient client = cluster.createClient().forQueue("tools/1");
            client.submitBranch(new BranchSubmitRequest("pending", "pending"));
            ProcessCluster.waitUntil(
                    "a build", () -> !client.getChange("pending").builds().isEmpty());
            cluster.runCommand("backup", backup).assertSuccess();
        }
        Path copy = directory.resolve("copy.git");
        new Git(directory).runCommand("clone", "--mirror", main.getUrl(), copy.toString());
        Path root = directory.resolve("test-cluster");
        CommandProcess.runMergeq(
                        "cluster",
                        "init",
                        "--data-dir",
                        root,
                        "127.0.0.1",
                        "--repository",
                        copy,
                        "--build-command",
                        "true")
                .assertSuccess();
        List<Path> outboundFiles =
                List.of(root.resolve("coordinator-1/launcher.yaml"), root.resolve("coordinator-1/notifications.yaml"));
        for (Path file : outboundFiles) {
            Files.writeString(file, "");
        }
        String expectedRefs = tools.getRemoteGit().runCommand("for-each-ref").output();

        String refusal =
                CommandProcess.runMergeq("restore", backup, "--data-dir", root).standardError();
        JsonNode report = CommandProcess.runMergeq(
                        "restore", backup, "--data-dir", root, "--other-repositories", "remove", "--json")
                .assertSuccess()
                .parseJson();

        assertThat(tools.getRemoteGit().runCommand("for-each-ref").output()).isEqualTo(expectedRefs);
        assertThat(refusal).contains("nothing was restored", "--other-repositories remove");
        assertThat(report.get("queue_count").asInt()).isOne();
        assertThat(report.get("pending_changes")).isEmpty();
        assertThat(outboundFiles).noneMatch(Files::exists);
        assertThat(report.get("disabled_files"))
                .hasSameSizeAs(outboundFiles)
                .allMatch(file -> Files.exists(Path.of(file.asText())));
        Files.writeString(outboundFiles.get(0), "");

        CommandProcess.runMergeq("restore", backup, "--data-dir", root, "--other-repositories", "keep")
                .assertSuccess();
        assertThat(tools.getRemoteGit().runCommand("for-each-ref").output())
                .contains("branches/release_1/fence")
                .isNotEqualTo(expectedRefs);
        assertThat(outboundFiles.get(0)).exists();
    }

    @Test
    void restoreIsRefusedBesideTheRunningClusterAndWithoutAFurtherFence(@TempDir Path directory) throws IOException {
        TestRemote main = new TestRemote(Files.createDirectory(directory.resolve("main")));
        TestRemote tools = new TestRemote(Files.createDirectory(directory.resolve("tools")));
        Path root = directory.resolve("cluster");
        Path backup = directory.resolve("backup.zip");
        try (ProcessCluster cluster = ProcessCluster.start(
                root, "--coordinators", 1, "--workers", 1, "--repository", main.getUrl(), "--build-command", "true")) {
            cluster.runCommand("queue", "add", "tools", "--repository", tools.getUrl())
                    .assertSuccess();
            cluster.runCommand("backup", backup).assertSuccess();
            Path copy = directory.resolve("copy");
            for (String name : List.of("", "coordinator-1")) {
                Path target = Files.createDirectories(copy.resolve(name));
                for (Path file : Iterables.filter(MoreFiles.listFiles(root.resolve(name)), Files::isRegularFile)) {
                    Files.copy(file, target.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
                }
            }

            assertThat(CommandProcess.runMergeq("restore", backup, "--data-dir", copy)
                            .standardError())
                    .contains("nothing was restored", "still serves requests");
            Mirror mirror = Mirror.open(directory.resolve("reader"), main.getUrl());
            String fence = RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF).fence();
            assertThat(FenceOwner.readOwner(mirror, fence).filter(owner -> owner.epoch() > 0))
                    .isEmpty();

            cluster.stopAllNodes();
            tools.installHook("pre-receive", "exit 1");
            var refusal = CommandProcess.runMergeq("restore", backup, "--data-dir", root);
            assertThat(refusal.exitStatus()).isEqualTo(3);
            assertThat(refusal.standardError()).contains("nothing was restored", "--skip-fence tools");
            assertThat(CommandProcess.runMergeq("restore", backup, "--data-dir", root, "--skip-fence", "tools")
                            .assertSuccess()
                            .standardOutput())
                    .contains("The old cluster can land in queue tools");
        }
    }

    private static long readFenceEpoch(Mirror mirror) throws IOException {
        return FenceOwner.readOwner(
                        mirror,
                        RemoteRefs.readRefs(mirror, RemoteRefs.FENCE_REF).fence())
                .orElseThrow()
                .epoch();
    }
}

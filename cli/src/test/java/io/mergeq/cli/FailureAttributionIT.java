package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real builds that fail through no fault of a change, on a cluster of processes. */
@RequiresSandbox
class FailureAttributionIT {
    private static final int TARGET_COUNT = 20;

    private final Path directory;
    private final Path faultFile;
    private final TestRemote remote;

    FailureAttributionIT(@TempDir Path directory) throws IOException {
        this.directory = directory;
        this.faultFile = Files.createDirectory(directory.resolve("farm")).resolve("fault.sh");
        this.remote = new TestRemote(directory);
        remote.pushToMainline(Map.of(
                ".mergeq/targets.yaml",
                IntStream.range(0, TARGET_COUNT)
                        .mapToObj(index -> "- {name: t%d, paths: [t%d]}\n".formatted(index, index))
                        .collect(Collectors.joining("", "format: mergeq-targets/1\ntargets:\n", ""))));
    }

    @Test
    void holdsValidChangesWhileEveryBuildFails() throws IOException {
        Files.writeString(faultFile, "exit 1");
        try (ProcessCluster cluster = startCluster()) {
            QueueClient client = cluster.createClient();
            submitBranches(client, 5);
            ProcessCluster.waitUntil(
                    "all changes to be held",
                    () -> client.getQueueSummary().mainline().heldCount() == 5);
            assertThat(cluster.runCommand("status").standardOutput()).contains(" broken, 0 landing, 5 held");

            Files.writeString(faultFile, "");
            assertAllLand(client, 5);
            ProcessCluster.waitUntil(
                    "a healthy mainline",
                    () -> client.getQueueSummary().mainline().health() == MainlineStatus.Health.HEALTHY);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing-tool || exit", "exit 75"})
    void quarantinesAFailingWorkerUntilItIsRepaired(String fault) throws IOException {
        Files.writeString(
                faultFile, "case $MERGEQ_TARGETS_FILE in */worker-1/*) %s;; *) sleep 1;; esac".formatted(fault));
        try (ProcessCluster cluster = startCluster()) {
            QueueClient client = cluster.createClient();
            cluster.runCommand("budget", 0).assertSuccess();
            submitBranches(client, TARGET_COUNT);
            cluster.runCommand("budget", 12).assertSuccess();
            assertAllLand(client, TARGET_COUNT);
            assertThat(cluster.runCommand("workers").standardOutput()).containsPattern("worker-1 +quarantined");
            assertThat(cluster.runCommand("status").standardOutput()).contains("1 quarantined");

            Files.writeString(faultFile, "");
            ProcessCluster.waitUntil(
                    "the end of the quarantine", () -> client.getQueueSummary().quarantinedWorkerCount() == 0);
        }
    }

    private ProcessCluster startCluster() throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        BuildConfig build = new BuildConfig(
                remote.getUrl(),
                "sh '" + faultFile + "'",
                CommandProcess.TIMEOUT,
                SandboxConfig.DEFAULT.withWritablePaths(faultFile.getParent()));
        cluster.writeLocalCluster(
                ClusterDefinition.createOnFreePorts(1, 12).withRepository(RepositoryConfig.of(remote.getUrl()), build),
                3);
        return ProcessCluster.start(cluster.root());
    }

    private void submitBranches(QueueClient client, int branchCount) throws IOException {
        for (int index = 0; index < branchCount; index++) {
            String name = "t" + index;
            remote.createBranch(name, Map.of(name + "/file", "text\n"));
            client.submitBranch(new BranchSubmitRequest(name, name));
        }
    }

    private void assertAllLand(QueueClient client, int expectedCount) throws IOException {
        ProcessCluster.waitUntil("all verdicts", () -> client.getQueueSummary().pendingCount() == 0);
        assertThat(remote.listLandedChangeIds()).hasSize(expectedCount);
    }
}

package io.mergeq.cli.cluster;

import static io.mergeq.cli.testing.Changes.assertChangeLands;
import static io.mergeq.cli.testing.CommandProcess.runMergeq;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.mergeq.api.ChangeState;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.testing.Changes;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLifecycleIT {
    private Path root;

    @BeforeEach
    void chooseDirectory(@TempDir Path directory) {
        root = directory.resolve("my cluster (100%)");
    }

    @Test
    void finishesEveryAcceptedChangeAfterAllProcessesAreKilled() {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--workers=2")) {
            QueueClient client = cluster.createClient();
            assertChangeLands(client, "before");
            List<String> ids =
                    IntStream.range(0, 30).mapToObj(index -> "change-" + index).toList();
            for (int index = 0; index < ids.size(); index++) {
                Changes.submitChange(client, ids.get(index), "target-" + index % 10, 2);
            }

            cluster.killAllNodes();
            assertThat(cluster.listNodes())
                    .extracting(NodeReport::pid)
                    .hasSize(5)
                    .containsOnlyNulls();
            cluster.restartStoppedNodes();

            assertThat(ids).map(id -> Changes.waitForFinalState(client, id)).containsOnly(ChangeState.LANDED);
            assertThat(client.getChange("before").state()).isEqualTo(ChangeState.LANDED);
            assertThat(client.getQueueSummary().landedCount()).isEqualTo(ids.size() + 1);
        }
    }

    @Test
    void fiveCoordinatorsSurviveOneKilledAndOnePausedLeader() {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=5", "--workers=1")) {
            String killed = cluster.findLeader();
            cluster.killNode(killed);
            String paused = cluster.findLeader();
            cluster.pauseNode(paused);

            assertChangeLands(cluster.createClient(), "degraded");

            cluster.resumeNode(paused);
            List<Long> survivingPids = cluster.listNodes().stream()
                    .map(NodeReport::pid)
                    .filter(Objects::nonNull)
                    .toList();
            cluster.restartStoppedNodes();
            assertThat(survivingPids).hasSize(5);
            assertThat(cluster.listNodes())
                    .extracting(NodeReport::pid)
                    .containsAll(survivingPids)
                    .doesNotContainNull();
        }
    }

    @Test
    void singleCoordinatorKeepsDataAndSettingsAcrossDownAndUp() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=1", "--workers=1", "--budget=7")) {
            QueueClient client = cluster.createClient();
            assertChangeLands(client, "first");

            assertThat(cluster.stopAllNodes()).extracting(NodeReport::state).containsOnly(NodeReport.DOWN);
            assertThat(root.resolve("coordinator-1/console.log")).content().isEmpty();
            assertThat(root.resolve("coordinator-1/node.log"))
                    .content()
                    .contains(" INFO ")
                    .doesNotContain(" WARN ", " ERROR ");
            assertThat(runMergeq("cluster", "up", "--data-dir", root, "--budget=8")
                            .assertExitStatus(ExitStatus.USAGE_ERROR)
                            .standardError())
                    .contains("--budget is 8", "has 7");
            assertIgnoresRecycledPid(cluster);
            cluster.restartStoppedNodes();

            assertChangeLands(client, "second");
            assertThat(client.getQueueSummary())
                    .returns(7, QueueSummary::budget)
                    .returns(2L, QueueSummary::landedCount);
        }
    }

    @Test
    void downStopsNodesWhoseFilesHaveBecomeInvalid() throws IOException {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=1", "--workers=1")) {
            List<ProcessHandle> processes = cluster.listNodes().stream()
                    .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                    .toList();
            // Only its arguments then identify the worker.
            Files.move(root.resolve("worker-1/data"), root.resolve("moved-data"));
            Map<Path, String> validTexts = new HashMap<>();
            for (String name : List.of("worker-1/worker.yaml", "coordinator-1/users.yaml", "client.yaml")) {
                validTexts.put(root.resolve(name), Files.readString(root.resolve(name)));
                Files.writeString(root.resolve(name), "format: [");
            }
            try {
                assertThat(runMergeq("cluster", "down", "--data-dir", root)
                                .assertExitStatus(ExitStatus.SUCCESS)
                                .standardError())
                        .contains("worker.yaml:1", "users.yaml:1");
                await().until(() -> processes.stream()
                        .allMatch(process -> process.info().arguments().isEmpty()));
            } finally {
                for (Map.Entry<Path, String> entry : validTexts.entrySet()) {
                    Files.writeString(entry.getKey(), entry.getValue());
                }
            }
        }
    }

    @Test
    void foregroundWorkerJoinsAndLeavesTlsCluster() {
        int basePort = LoopbackPorts.findFreeRange(3 * ClusterDefinition.PORTS_PER_COORDINATOR);
        runMergeq("cluster", "init", "--data-dir", root, "--base-port", basePort, "localhost", "localhost", "localhost")
                .assertSuccess();
        runMergeq("cluster", "add-worker", "--data-dir", root, "extra").assertSuccess();
        Object[] workerArguments = {"worker", "--config", root.resolve("workers/extra/worker.yaml"), "--slots=9"};
        try (ProcessCluster cluster = ProcessCluster.start(root);
                CommandProcess worker = CommandProcess.startMergeq(Map.of(), workerArguments)) {
            QueueClient client = cluster.createClient();
            assertChangeLands(client, "encrypted");
            assertThat(client.getQueueSummary().workerSlotCount()).isEqualTo(9);
            assertThat(runMergeq(workerArguments)
                            .assertExitStatus(ExitStatus.USAGE_ERROR)
                            .standardError())
                    .contains("is in use by another process");

            CommandProcess.sendSignal("TERM", worker.getHandle().pid());

            assertThat(worker.waitForResult().standardError()).doesNotContain(" ERROR ");
            assertThat(client.getQueueSummary().workerCount()).isZero();
        }
    }

    private static void assertIgnoresRecycledPid(ProcessCluster cluster) throws IOException {
        Process unrelated = new ProcessBuilder("cat").start();
        try {
            Files.writeString(cluster.getDataDirectory("worker-1").resolve("process.lock"), unrelated.pid() + "\n");

            assertThat(cluster.stopAllNodes()).extracting(NodeReport::pid).containsOnlyNulls();
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroy();
        }
    }
}

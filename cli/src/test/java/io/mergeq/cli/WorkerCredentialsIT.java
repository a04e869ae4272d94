package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.HostPort;
import io.mergeq.config.WorkerConfig;
import io.mergeq.config.WorkerCredential;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.protocol.logs.BuildLogProto;
import io.mergeq.protocol.logs.LogCompression;
import io.mergeq.protocol.logs.LogUploadServiceGrpc;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.CoordinatorMessageCodec;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import io.mergeq.protocol.session.WorkerServiceGrpc;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.protocol.transport.RpcAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tokens of two workers of one running cluster. */
class WorkerCredentialsIT {
    @TempDir
    Path root;

    @Test
    void workerReportsOnlyItsOwnBuildsAndIsRevokedAlone() throws InterruptedException {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=1", "--workers=2", "--budget=1")) {
            QueueClient client = cluster.createClient();
            cluster.runCommand("submit", "--id=change", "--targets=a", "--duration-s=600")
                    .assertSuccess();
            ProcessCluster.waitUntil(
                    "a build", () -> !client.getChange("change").builds().isEmpty());
            String owner = client.getChange("change").builds().get(0).worker();
            String other = owner.equals("worker-1") ? "worker-2" : "worker-1";
            SessionId session = new SessionId(
                    contentOf(cluster.getDataDirectory(owner).resolve("session").toFile())
                            .lines()
                            .toList()
                            .get(1));

            sendRequestsAboutFirstBuild(WorkerConfig.load(root.resolve(other + "/worker.yaml")), session);

            assertThat(client.getChange("change").builds())
                    .map(BuildDetail::state)
                    .containsExactly(BuildDetail.State.RUNNING);
            assertThat(client.getClusterStatus().workers())
                    .filteredOn(worker -> worker.name().equals(owner))
                    .hasSize(1);

            CommandProcess.runMergeq("cluster", "remove-worker", "--data-dir", root, "misspelled")
                    .assertExitStatus(ExitStatus.NEGATIVE_RESULT);
            CommandProcess.runMergeq("cluster", "remove-worker", "--data-dir", root, other)
                    .assertSuccess();

            ProcessCluster.waitUntil(
                    "the end of the open stream",
                    () -> Files.readString(root.resolve(other + "/node.log")).contains("has been revoked"));
            cluster.runCommand("cancel", "change").assertSuccess();
            ProcessCluster.waitUntil(
                    "the owner's report",
                    () -> client.getClusterStatus().workers().stream().allMatch(worker -> worker.buildCount() == 0));
        }
    }

    @Test
    void onlyItsOwnWorkerStoresTheLogOfAFinishedBuild() {
        try (ProcessCluster cluster = ProcessCluster.start(root, "--coordinators=1", "--workers=2", "--budget=1")) {
            cluster.runCommand("submit", "--id=change", "--targets=a", "--duration-s=1", "--wait")
                    .assertSuccess();
            String owner =
                    cluster.createClient().getChange("change").builds().get(0).worker();
            CommandProcess.runMergeq("cluster", "add-worker", "--data-dir", root, "--ci", "ci")
                    .assertSuccess();
            cluster.killAllNodes();
            cluster.restartStoppedNodes();

            for (String name : List.of("workers/ci", owner.equals("worker-1") ? "worker-2" : "worker-1")) {
                assertThatThrownBy(() -> storeFirstLog(WorkerConfig.load(root.resolve(name + "/worker.yaml")), name))
                        .hasMessageContaining("does not belong to this worker");
            }
            storeFirstLog(WorkerConfig.load(root.resolve(owner + "/worker.yaml")), "the real log");

            assertThat(cluster.runCommand("logs", "--build=b1").standardOutput())
                    .contains("the real log");
        }
    }

    private static void storeFirstLog(WorkerConfig config, String text) {
        ManagedChannel channel = createChannel(config);
        try {
            assertThat(LogUploadServiceGrpc.newBlockingStub(channel)
                            .storeLog(BuildLogProto.StoreLogRequest.newBuilder()
                                    .setBuildId(1)
                                    .setGzipContent(LogCompression.compressLog(text.getBytes(StandardCharsets.UTF_8)))
                                    .build()))
                    .isNotNull();
        } finally {
            channel.shutdownNow();
        }
    }

    private static ManagedChannel createChannel(WorkerConfig config) {
        return new ChannelFactory(config.clusterId(), config.token().value(), null)
                .createChannel(new RpcAddress(
                        HostPort.LOOPBACK_HOST, config.coordinators().get(0).port()));
    }

    /** Returns once the coordinator has handled all of them. */
    private static void sendRequestsAboutFirstBuild(WorkerConfig config, SessionId session)
            throws InterruptedException {
        ManagedChannel channel = createChannel(config);
        try {
            assertThatThrownBy(() -> storeFirstLog(config, "")).hasMessageContaining("does not belong to this worker");
            var call = WorkerServiceGrpc.newBlockingV2Stub(channel).connect();
            SessionId ownSession = new SessionId(WorkerCredential.createSessionId(config.name()));
            for (WorkerMessage message : List.of(
                    new WorkerMessage.ReportBuild(session, new BuildId(1), BuildReport.of(BuildResult.PASSED)),
                    new WorkerMessage.CloseSession(session, false),
                    new WorkerMessage.Heartbeat(
                            ownSession,
                            session.value().split(":", 2)[0],
                            1,
                            true,
                            0,
                            List.of(),
                            List.of(),
                            List.of(),
                            SessionLimits.NONE,
                            List.of()))) {
                assertThat(call.write(WorkerMessageCodec.encodeMessage(message)))
                        .isTrue();
            }
            assertThat(Stream.of(call.read(), call.read()).map(CoordinatorMessageCodec::decodeMessage))
                    .containsExactly(
                            new CoordinatorMessage.SessionEnded(session),
                            new CoordinatorMessage.SessionEnded(ownSession));
        } catch (StatusException e) {
            throw new AssertionError(e);
        } finally {
            channel.shutdownNow();
        }
    }
}

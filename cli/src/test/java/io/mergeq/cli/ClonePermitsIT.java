package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.grpc.ManagedChannel;
import io.mergeq.api.BranchSubmitRequest;
import io.mergeq.api.ChangeState;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.cluster.ClusterDirectory;
import io.mergeq.cli.testing.CommandProcess;
import io.mergeq.cli.testing.ProcessCluster;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.ClusterDefinition;
import io.mergeq.config.HostPort;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.RepositoryUrls;
import io.mergeq.config.SandboxConfig;
import io.mergeq.config.WorkerConfig;
import io.mergeq.coordinator.rpc.ClonePermitEndpoint;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitRequest;
import io.mergeq.protocol.session.ClonePermitProto.AcquirePermitResponse;
import io.mergeq.protocol.session.ClonePermitServiceGrpc;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.protocol.transport.RpcAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new worker waits for its turn to clone. This test holds the permits of the other workers. */
class ClonePermitsIT {
    private final List<ManagedChannel> channels = new ArrayList<>();

    @AfterEach
    void closeChannels() {
        channels.forEach(ManagedChannel::shutdownNow);
    }

    @Test
    void workerClonesOnlyAfterEarlierWorkersOfItsRemote(@TempDir Path directory) throws IOException {
        TestRemote remote = new TestRemote(directory);
        remote.createBranch("change", Map.of("file", "text\n"));
        ClusterDirectory files = new ClusterDirectory(directory.resolve("cluster"));
        BuildConfig build = new BuildConfig(
                remote.getUrl(), "true", CommandProcess.TIMEOUT, SandboxConfig.of(SandboxConfig.Type.NONE));
        files.writeLocalCluster(
                ClusterDefinition.createOnFreePorts(1, 1).withRepository(RepositoryConfig.of(remote.getUrl()), build),
                1);
        try (ProcessCluster cluster = ProcessCluster.start(files.root())) {
            WorkerConfig config = WorkerConfig.load(files.root().resolve("worker-1/worker.yaml"), Optional.empty());
            Path logFile = files.root().resolve("worker-1/node.log");
            Path mirror = cluster.getDataDirectory("worker-1").resolve("mirror.git");
            ProcessCluster.waitUntil(
                    "the first clone", () -> Files.readString(logFile).contains("Cloned "));
            cluster.killNode("worker-1");
            MoreFiles.deleteRecursively(mirror, RecursiveDeleteOption.ALLOW_INSECURE);

            String key = RepositoryUrls.computeKey(remote.getUrl());
            for (int index = 0; index < ClonePermitEndpoint.PERMITS_PER_REMOTE; index++) {
                awaitGrant(requestPermit(config, key));
            }
            Iterator<AcquirePermitResponse> earlierCall = requestPermit(config, key);
            assertThat(earlierCall.next().getIsGranted()).isFalse();
            assertThat(requestPermit(config, "another-remote").next().getIsGranted())
                    .isTrue();
            cluster.restartStoppedNodes();
            ProcessCluster.waitUntil(
                    "the worker's request", () -> Files.readString(logFile).contains("until fewer workers clone"));
            Iterator<AcquirePermitResponse> laterCall = requestPermit(config, key);
            assertThat(laterCall.next().getIsGranted()).isFalse();

            channels.get(0).shutdownNow();
            awaitGrant(earlierCall);
            QueueClient client = cluster.createClient();
            client.submitBranch(new BranchSubmitRequest("change", "change"));
            assertThat(mirror.resolve("refs/mergeq/mainline")).doesNotExist();

            channels.get(1).shutdownNow();
            awaitGrant(laterCall);
            assertThat(mirror.resolve("refs/mergeq/mainline")).exists();
            ProcessCluster.waitUntil(
                    "the landing", () -> client.getChange("change").state() == ChangeState.LANDED);
        }
    }

    private Iterator<AcquirePermitResponse> requestPermit(WorkerConfig config, String remoteKey) {
        ManagedChannel channel = new ChannelFactory(
                        config.clusterId(), config.token().value(), null)
                .createChannel(new RpcAddress(
                        HostPort.LOOPBACK_HOST, config.coordinators().get(0).port()));
        channels.add(channel);
        return ClonePermitServiceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(10, TimeUnit.MINUTES)
                .acquirePermit(AcquirePermitRequest.newBuilder()
                        .setRemoteKey(remoteKey)
                        .build());
    }

    private static void awaitGrant(Iterator<AcquirePermitResponse> call) {
        assertThat(Iterators.any(call, AcquirePermitResponse::getIsGranted)).isTrue();
    }
}

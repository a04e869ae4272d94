package io.mergeq.coordinator.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.mergeq.config.RepositoryConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.QueueName;
import io.mergeq.git.Mirror;
import io.mergeq.git.targets.AnalysisPriority;
import io.mergeq.git.targets.AnalysisTicket;
import io.mergeq.git.targets.CommandScheduler;
import io.mergeq.git.targets.TargetAnalyzer;
import io.mergeq.git.testing.TestRemote;
import io.mergeq.sandbox.Sandbox;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetCommandEndpointTest {
    private static final String COMMAND = """
            test ! -e endless || sleep 600
            echo '{format: mergeq-targets/1, targets: [{name: app, paths: [app]}]}'""";

    @TempDir
    Path directory;

    @Test
    void waitingRunMovesOnlyToAnotherMachine() throws Exception {
        TestRemote remote = new TestRemote(directory);
        String endless = remote.createBranch("endless", Map.of("endless", "1")).commit();
        String waiting = remote.createBranch("waiting", Map.of("app/file", "1")).commit();
        Mirror mirror = Mirror.open(directory.resolve("sender/mirror"), remote.getUrl());
        String tip = mirror.fetchMainline();
        mirror.fetchCommits(List.of(endless, waiting));
        CommandScheduler scheduler = new CommandScheduler(1, Long.MAX_VALUE);
        CommandScheduler peerScheduler = new CommandScheduler(1, Long.MAX_VALUE);
        TargetCommandEndpoint endpoint = new TargetCommandEndpoint(peerScheduler, "peer's machine");
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(endpoint)
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().get(0))
                .usePlaintext()
                .build();
        try (endpoint;
                TargetAnalyzer sender = createAnalyzer(mirror, remote, scheduler);
                TargetAnalyzer peer = createAnalyzer(
                        Mirror.open(directory.resolve("peer/mirror"), remote.getUrl()), remote, peerScheduler)) {
            endpoint.setAnalyzers(queue -> peer);
            TargetCommandClient client = new TargetCommandClient("peer", channel);
            AnalysisTicket ticket = new AnalysisTicket(AnalysisPriority.NORMAL);
            sender.analyzeDiff(tip, tip);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> scheduler.getLoad().localCount() == 0);
            sender.tryAnalyzeDiff(tip, endless, new AnalysisTicket(AnalysisPriority.NORMAL));
            assertThat(sender.tryAnalyzeDiff(tip, waiting, ticket)).isEmpty();

            // A slow machine can exceed the timeout of a call, which the offloader repeats too.
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .until(() -> client.readCapacity("peer's machine").getFreeSlotCount() == 0);
            await().atMost(Duration.ofMinutes(2)).ignoreExceptions().until(() -> {
                TargetCommandOffloader.offloadRuns(scheduler, client, "sender's machine");
                return ticket.getReadiness().isDone();
            });

            assertThat(sender.tryAnalyzeDiff(tip, waiting, ticket)
                            .orElseThrow()
                            .computeImpact(Map.of(), Integer.MAX_VALUE)
                            .targets())
                    .containsExactly("app");
            assertThat(peerScheduler.getLoad().startCount()).isOne();
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    private static TargetAnalyzer createAnalyzer(Mirror mirror, TestRemote remote, CommandScheduler scheduler)
            throws IOException {
        SandboxConfig sandbox = SandboxConfig.of(SandboxConfig.Type.NONE);
        Path dataDirectory = mirror.getDirectory().resolveSibling("");
        return TargetAnalyzer.create(
                mirror,
                new RepositoryConfig(remote.getUrl(), Optional.of(COMMAND), Duration.ofMinutes(10))
                        .withSandbox(sandbox),
                new TargetAnalyzer.Environment(
                        QueueName.DEFAULT,
                        dataDirectory,
                        () -> Sandbox.open(sandbox, dataDirectory),
                        scheduler,
                        Ticker.systemTicker()));
    }
}

package io.mergeq.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.config.Labels;
import io.mergeq.coordinator.lease.WorkerGateway;
import io.mergeq.coordinator.lease.WorkerStream;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.SessionId;
import io.mergeq.protocol.session.CoordinatorMessage;
import io.mergeq.protocol.session.CoordinatorMessageCodec;
import io.mergeq.protocol.session.WorkerMessage;
import io.mergeq.protocol.session.WorkerMessageCodec;
import io.mergeq.protocol.transport.ChannelFactory;
import io.mergeq.worker.ActivityRecorder;
import io.mergeq.worker.CoordinatorTransport;
import io.mergeq.worker.SimulatedExecutor;
import io.mergeq.worker.Worker;
import io.mergeq.worker.WorkerEnvironment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A production worker on an unreliable link, which checks each build that it starts against the cluster. */
final class VirtualWorker implements CoordinatorTransport, ActivityRecorder {
    final Worker worker;
    final Set<BuildId> runningBuilds = new HashSet<>();
    final List<WorkerMessage> sentMessages = new ArrayList<>();
    List<String> reachableNodeIds = VirtualCluster.NODE_IDS;
    double lossProbability;
    double duplicateProbability;
    long maxDelayMs;
    BuildRequest lastRequest;
    boolean lacksQueueSupport;

    private final VirtualCluster cluster;

    VirtualWorker(VirtualCluster cluster, String name, int slotCount) {
        this.cluster = cluster;
        worker = new Worker(
                name,
                slotCount,
                Labels.DEFAULT,
                new WorkerEnvironment(
                        cluster.loop,
                        cluster.random,
                        this,
                        new SimulatedExecutor(cluster.loop),
                        this,
                        () -> new SessionId(name + "/" + cluster.sessionCounts.merge(name, 1, Integer::sum))));
        cluster.loop.execute(() -> worker.start(List.of()));
    }

    @Override
    public int getCoordinatorCount() {
        return VirtualCluster.NODE_IDS.size();
    }

    @Override
    public Connection openConnection(int coordinatorIndex, Consumer<CoordinatorMessage> onMessage, Runnable onClosed) {
        WorkerGateway gateway = cluster.controllers
                .get(reachableNodeIds.get(coordinatorIndex % reachableNodeIds.size()))
                .getWorkerGateway();
        WorkerStream stream = message -> {
            var encoded = CoordinatorMessageCodec.encodeMessage(message);
            assertThat(encoded.getSerializedSize()).isLessThanOrEqualTo(ChannelFactory.MAX_MESSAGE_BYTES);
            transmitMessage(() -> onMessage.accept(CoordinatorMessageCodec.decodeMessage(encoded)));
        };
        return new Connection() {
            @Override
            public void sendMessage(WorkerMessage message) {
                sentMessages.add(message);
                var encoded = WorkerMessageCodec.encodeMessage(message).toBuilder();
                if (lacksQueueSupport && encoded.hasHeartbeat()) {
                    encoded.getHeartbeatBuilder().clearSupportsQueues();
                }
                transmitMessage(
                        () -> gateway.receiveMessage(stream, WorkerMessageCodec.decodeMessage(encoded.build())));
            }

            @Override
            public void close() {
                transmitMessage(() -> gateway.removeStream(stream));
            }
        };
    }

    @Override
    public void recordBuildStart(SessionId session, BuildRequest request, long deadlineMs) {
        assertThat(cluster.startedBuilds.add(request.id()))
                .as("first start of %s", request.id())
                .isTrue();
        assertThat(cluster.getLedger().getCluster().findRun(request.id()))
                .as("slot of %s at its start", request.id())
                .isNotNull();
        runningBuilds.add(request.id());
        lastRequest = request;
    }

    @Override
    public void recordBuildStop(SessionId session, BuildId build, BuildReport report) {
        if (!cluster.discardedBuilds.contains(build)) {
            assertThat(cluster.getLedger().getCluster().findRun(build))
                    .as("slot of %s at its stop", build)
                    .isNotNull();
        }
        runningBuilds.remove(build);
    }

    @Override
    public void recordLeaseExtension(SessionId session, long deadlineMs) {}

    @Override
    public void recordSessionEnd(SessionId session, String reason) {}

    private void transmitMessage(Runnable delivery) {
        do {
            if (cluster.random.nextDouble() >= lossProbability) {
                cluster.loop.scheduleTask(1 + (long) (maxDelayMs * Math.pow(cluster.random.nextDouble(), 8)), delivery);
            }
        } while (cluster.random.nextDouble() < duplicateProbability);
    }
}

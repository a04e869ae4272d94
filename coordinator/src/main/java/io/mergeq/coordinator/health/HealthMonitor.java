package io.mergeq.coordinator.health;

import com.google.common.base.Enums;
import com.google.common.base.Strings;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.stub.StreamObserver;
import io.mergeq.api.HealthProblem;
import io.mergeq.loop.PeriodicTask;
import io.mergeq.protocol.peer.HealthProto.ListProblemsRequest;
import io.mergeq.protocol.peer.HealthProto.ProblemList;
import io.mergeq.protocol.peer.HealthServiceGrpc;
import io.mergeq.replication.NodeTransport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Updates a {@link ClusterHealth} once a second: it runs the local checks, and reads the problems of the other coordinators. */
public final class HealthMonitor extends HealthServiceGrpc.HealthServiceImplBase implements AutoCloseable {
    private static final long INTERVAL_MS = 1_000;
    private static final long CALL_TIMEOUT_MS = 5_000;

    private final ClusterHealth health;
    private final NodeTransport transport;
    private final Set<String> peersWithOpenCall = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                    .setNameFormat("mergeq-health")
                    .setDaemon(true)
                    .build());

    private HealthMonitor(ClusterHealth health, NodeTransport transport) {
        this.health = health;
        this.transport = transport;
    }

    /** Adds the monitor's service to {@code transport}, which must not have started. */
    public static HealthMonitor start(ClusterHealth health, NodeTransport transport) {
        HealthMonitor monitor = new HealthMonitor(health, transport);
        transport.addPeerService(monitor);
        PeriodicTask.scheduleTask(monitor.executor, INTERVAL_MS, INTERVAL_MS, monitor::updateHealth);
        return monitor;
    }

    @Override
    public void listProblems(ListProblemsRequest request, StreamObserver<ProblemList> observer) {
        ProblemList.Builder response = ProblemList.newBuilder();
        for (HealthProblem problem : health.listLocalProblems()) {
            response.addProblemsBuilder()
                    .setKind(problem.kind().name())
                    .setMessage(problem.message())
                    .setSinceMs(problem.sinceMs())
                    .setQueue(Strings.nullToEmpty(problem.queue()));
        }
        observer.onNext(response.build());
        observer.onCompleted();
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void updateHealth() {
        List<String> peerIds = transport.getPeerIds();
        health.retainPeers(peerIds);
        peerIds.stream().filter(peersWithOpenCall::add).forEach(this::readPeerProblems);
        health.runChecks();
    }

    private void readPeerProblems(String peerId) {
        HealthServiceGrpc.newStub(transport.getPeerChannel(peerId))
                .withDeadlineAfter(CALL_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .listProblems(ListProblemsRequest.getDefaultInstance(), new StreamObserver<>() {
                    @Override
                    public void onNext(ProblemList response) {
                        health.setPeerProblems(peerId, decodeProblems(response));
                    }

                    @Override
                    public void onError(Throwable error) {
                        health.setPeerProblems(peerId, List.of());
                        onCompleted();
                    }

                    @Override
                    public void onCompleted() {
                        peersWithOpenCall.remove(peerId);
                    }
                });
    }

    private static List<HealthProblem> decodeProblems(ProblemList response) {
        return response.getProblemsList().stream()
                .flatMap(problem -> Enums.getIfPresent(HealthProblem.Kind.class, problem.getKind())
                        .toJavaUtil()
                        .map(kind -> new HealthProblem(
                                kind,
                                problem.getMessage(),
                                problem.getSinceMs(),
                                Strings.emptyToNull(problem.getQueue())))
                        .stream())
                .toList();
    }
}

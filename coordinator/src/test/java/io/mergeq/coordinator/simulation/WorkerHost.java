package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.SessionId;
import io.mergeq.worker.ActivityRecorder;
import io.mergeq.worker.SimulatedExecutor;
import io.mergeq.worker.Worker;
import io.mergeq.worker.WorkerEnvironment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A machine that runs the production {@link Worker}. As real process trees do, the builds of a killed or paused worker
 * run until their lease deadline or until the next worker starts.
 */
final class WorkerHost implements Host, ActivityRecorder {
    private final SimulatedCluster cluster;
    private final Environment environment;
    private final String name;
    private final int slotCount;
    private final List<String> labels;
    private final Map<BuildId, Execution> executions = new LinkedHashMap<>();
    private SimulatedProcess process;
    private Worker worker;
    private List<SessionId> storedSessions = List.of();
    private int sessionCount;

    WorkerHost(SimulatedCluster cluster, String name, int slotCount, List<String> labels) {
        this.cluster = cluster;
        this.environment = cluster.environment;
        this.name = name;
        this.slotCount = slotCount;
        this.labels = labels;
    }

    @Override
    public SimulatedProcess getProcess() {
        return process;
    }

    @Override
    public void startProcess() {
        executions
                .values()
                .forEach(execution -> execution.endAtMs = Math.min(execution.endAtMs, environment.getNowMs()));
        executions.clear();
        process = new SimulatedProcess(environment, name);
        SimulatedExecutor executor = new SimulatedExecutor(process);
        worker = new Worker(
                name,
                slotCount,
                labels,
                new WorkerEnvironment(
                        process,
                        environment.random,
                        new SimulatedTransport(cluster, process),
                        (request, deadlineMs, onStopped) -> executor.startBuild(
                                cluster.remotes.isEmpty() ? request : GitPayloads.unwrapRequest(request),
                                deadlineMs,
                                canFetch(request)
                                        ? onStopped
                                        : report -> onStopped.accept(BuildReport.of(BuildResult.CANCELLED))),
                        this,
                        this::createSessionId));
        process.execute(() -> worker.start(storedSessions));
    }

    /** A real worker reports a build whose commit it cannot fetch as cancelled. */
    private boolean canFetch(BuildRequest request) {
        return cluster.remotes.isEmpty()
                || cluster.remotes.get(request.source().queue()).servesCommit(request.mainlineCommit());
    }

    void requestShutdown() {
        process.execute(worker::requestShutdown);
    }

    void eraseDisk() {
        storedSessions = List.of();
    }

    @Override
    public void recordBuildStart(SessionId session, BuildRequest request, long localDeadlineMs) {
        verify(
                request.job() == null
                        || (!labels.isEmpty()
                                && labels.containsAll(request.job().labels())),
                "P2: %s lacks the labels of %s",
                name,
                request.job());
        Execution execution = new Execution(session, request, computeDeadlineMs(localDeadlineMs));
        executions.put(request.id(), execution);
        cluster.monitor.recordStart(execution);
        environment.reachStep(DispatchStep.BUILD_STARTED);
    }

    @Override
    public void recordBuildStop(SessionId session, BuildId build, BuildReport report) {
        Execution execution = executions.remove(build);
        execution.endAtMs = Math.min(execution.endAtMs, environment.getNowMs());
        execution.result = report.result();
        environment.recordTrace(session + " stopped " + build + ": " + report.result());
        environment.reachStep(DispatchStep.BUILD_STOPPED);
    }

    @Override
    public void recordLeaseExtension(SessionId session, long localDeadlineMs) {
        for (Execution execution : executions.values()) {
            verify(execution.endAtMs > environment.getNowMs(), "P3: %s extended a lease that had ended", session);
            execution.endAtMs = computeDeadlineMs(localDeadlineMs);
        }
    }

    @Override
    public void recordSessionEnd(SessionId session, String reason) {
        environment.recordTrace(session + " is ending: " + reason);
    }

    private long computeDeadlineMs(long localDeadlineMs) {
        return environment.getNowMs() + process.convertToRealMs(localDeadlineMs - process.getNowMs());
    }

    private SessionId createSessionId() {
        storedSessions = List.of(new SessionId(name + "/" + ++sessionCount));
        return storedSessions.get(0);
    }
}

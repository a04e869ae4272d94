package io.mergeq.coordinator.http;

import io.mergeq.api.ClusterStatus;
import io.mergeq.api.FaultStatus;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.config.Labels;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.core.QueueView;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.FinalState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Summarizes the queue and the cluster. */
record QueueRoutes(QueueService service, ReadExecutor reads, QueueMonitor monitor, ClusterHealth health) {

    void registerRoutes(ApiRouter router) {
        // Only the state thread has the event cursor that belongs to a state.
        Supplier<CompletableFuture<QueueSummary>> summary = reads.shareRead("queue", this::readSummary);
        router.addRead("/v1/queue", call -> summary.get());
        router.addRead("/v1/cluster", call -> readClusterStatus());
    }

    QueueSummary readSummary() {
        return service.readState(queue -> summarizeQueue(queue)).join();
    }

    private ClusterStatus readClusterStatus() {
        record Workers(List<ClusterStatus.WorkerStatus> sessions, List<String> drainedNames) {}
        Workers workers = service.readCopy((queue, submissions) -> new Workers(
                        listWorkers(queue), List.copyOf(queue.getLedger().getDrainedWorkers())))
                .join();
        Set<String> connectedNames = workers.sessions().stream()
                .map(ClusterStatus.WorkerStatus::name)
                .collect(Collectors.toSet());
        return new ClusterStatus(
                HealthRoutes.getNodeStatus(service),
                workers.sessions(),
                workers.drainedNames(),
                monitor.listLostWorkers().stream()
                        .filter(worker -> !connectedNames.contains(worker.name()))
                        .toList());
    }

    private QueueSummary summarizeQueue(QueueView queue) {
        SlotLedger ledger = queue.getLedger();
        List<WorkerSession> sessions = ledger.getSessions();
        int runningCount = ledger.countRunningBuilds();
        return new QueueSummary(
                queue.getTimeMs(),
                queue.countPendingAndHeldChanges(),
                queue.getFinalCount(FinalState.LANDED),
                queue.getFinalCount(FinalState.FAILED),
                queue.getFinalCount(FinalState.CANCELLED),
                ledger.getBudget(),
                ledger.getEffectiveBudget(),
                queue.getControlVersion(),
                runningCount,
                ledger.countChargedSlots() - runningCount,
                (int) sessions.stream()
                        .filter(session -> !session.isUnclaimed())
                        .count(),
                StatusMapper.indexQuarantines(queue.getAttribution()).size(),
                sessions.stream().mapToLong(WorkerSession::slotCount).sum(),
                ledger.streamActiveSessions()
                        .mapToLong(WorkerSession::slotCount)
                        .sum(),
                StatusMapper.fromPause(queue.getLandingPause()),
                StatusMapper.fromMainline(queue.getMainline()),
                StatusMapper.fromOutage(queue.getAttribution().getOutage()),
                health.listProblems(),
                service.getHistory()
                        .getEventCursors()
                        .toCursor(service.getHistory().getLastEventSequence()));
    }

    private static List<ClusterStatus.WorkerStatus> listWorkers(QueueView queue) {
        SlotLedger ledger = queue.getLedger();
        Set<String> drainedWorkers = ledger.getDrainedWorkers();
        Map<String, FaultStatus> quarantines = StatusMapper.indexQuarantines(queue.getAttribution());
        return ledger.getSessions().stream()
                .filter(session -> !session.isUnclaimed())
                .map(session -> new ClusterStatus.WorkerStatus(
                        session.workerName(),
                        session.slotCount(),
                        ledger.getSessionBuilds(session.id()).size(),
                        session.suspected(),
                        drainedWorkers.contains(session.workerName()),
                        quarantines.get(session.workerName()),
                        session.labels().isEmpty() || session.labels().equals(Labels.DEFAULT)
                                ? null
                                : session.labels()))
                .toList();
    }
}

package io.mergeq.coordinator.http;

import io.mergeq.api.ClusterStatus;
import io.mergeq.api.FaultStatus;
import io.mergeq.api.MainlineStatus;
import io.mergeq.api.QueueSummary;
import io.mergeq.coordinator.QueueService;
import io.mergeq.core.QueueView;
import io.mergeq.core.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.queue.FinalState;
import java.util.List;
import java.util.Set;

/** Summarizes the queue and the cluster. */
record QueueRoutes(QueueService service) {

    void registerRoutes(ApiRouter router) {
        router.addGet("/v1/queue", call -> readSummary());
        router.addGet("/v1/cluster", call -> readClusterStatus());
    }

    QueueSummary readSummary() {
        return service.readState(queue -> summarizeQueue(queue)).join();
    }

    private ClusterStatus readClusterStatus() {
        record Workers(List<ClusterStatus.WorkerStatus> sessions, List<String> drainedNames) {}
        Workers workers = service.readState(queue -> new Workers(
                        listWorkers(queue), List.copyOf(queue.getLedger().getDrainedWorkers())))
                .join();
        return new ClusterStatus(HealthRoutes.getNodeStatus(service), workers.sessions(), workers.drainedNames());
    }

    private QueueSummary summarizeQueue(QueueView queue) {
        SlotLedger ledger = queue.getLedger();
        List<WorkerSession> sessions = ledger.getSessions();
        int runningCount = ledger.countRunningBuilds();
        return new QueueSummary(
                queue.getTimeMs(),
                queue.getPendingAndHeldChanges().size(),
                queue.getFinalCount(FinalState.LANDED),
                queue.getFinalCount(FinalState.FAILED),
                queue.getFinalCount(FinalState.CANCELLED),
                ledger.getBudget(),
                ledger.getEffectiveBudget(),
                queue.getControlVersion(),
                runningCount,
                ledger.getChargedBuilds().size() - runningCount,
                (int) sessions.stream()
                        .filter(session -> !session.isUnclaimed())
                        .count(),
                queue.getAttribution().getQuarantines().size(),
                sessions.stream().mapToLong(WorkerSession::slotCount).sum(),
                queue.getLandingPause(),
                MainlineStatus.of(queue.getMainline()),
                FaultStatus.fromOutage(queue.getAttribution().getOutage()),
                service.getHistory().getLastEventSequence());
    }

    private static List<ClusterStatus.WorkerStatus> listWorkers(QueueView queue) {
        SlotLedger ledger = queue.getLedger();
        Set<String> drainedWorkers = ledger.getDrainedWorkers();
        return ledger.getSessions().stream()
                .filter(session -> !session.isUnclaimed())
                .map(session -> new ClusterStatus.WorkerStatus(
                        session.workerName(),
                        session.slotCount(),
                        ledger.getSessionBuilds(session.id()).size(),
                        session.suspected(),
                        drainedWorkers.contains(session.workerName()),
                        FaultStatus.fromQuarantine(
                                queue.getAttribution().getQuarantines().get(session.workerName()))))
                .toList();
    }
}

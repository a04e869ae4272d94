package io.mergeq.coordinator.http;

import com.google.common.collect.Maps;
import io.mergeq.api.ClusterStatus;
import io.mergeq.api.FaultStatus;
import io.mergeq.api.HealthProblem;
import io.mergeq.api.QueueNames;
import io.mergeq.api.QueueSummary;
import io.mergeq.api.mapping.FreezeMapper;
import io.mergeq.api.mapping.QueueMapper;
import io.mergeq.api.mapping.StatusMapper;
import io.mergeq.config.Labels;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights;
import io.mergeq.coordinator.health.ClusterHealth;
import io.mergeq.coordinator.monitoring.QueueMonitor;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterLedger;
import io.mergeq.core.state.ClusterView;
import io.mergeq.core.state.QueueView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Summarizes queues and the cluster. */
record QueueRoutes(
        QueueService service, QueueAccess access, ReadExecutor reads, QueueMonitor monitor, ClusterHealth health) {

    private record Subject(QueueSelection selection, int readableCount, boolean isOldClient, boolean isAdministrator) {}

    void registerRoutes(ApiRouter router) {
        // Only the state thread has the event cursor that belongs to a state.
        var summaries = reads.batchGroupedReads(
                "queue",
                (QueueService cluster, Set<Subject> subjects) -> cluster.readState(
                                queue -> Maps.toMap(subjects, subject -> summarizeQueues(queue.getCluster(), subject)))
                        .join());
        router.addRead(
                "/v1/queue",
                call -> summaries
                        .apply(service, createSubject(call, access.selectQueues(call, QueueNames.DEFAULT)))
                        .thenApply(Optional::orElseThrow),
                "queue");
        router.addRead("/v1/cluster", call -> readClusterStatus(call.getRights()));
    }

    QueueSummary readSummary(ApiCall call, QueueSelection selection) {
        Subject subject = createSubject(call, selection);
        return service.readState(queue -> summarizeQueues(queue.getCluster(), subject))
                .join();
    }

    private Subject createSubject(ApiCall call, QueueSelection selection) {
        return new Subject(selection, access.countReadableQueues(call), call.isFromOldClient(), call.isAdministrator());
    }

    private ClusterStatus readClusterStatus(RepositoryRights rights) {
        record Workers(List<ClusterStatus.WorkerStatus> sessions, List<String> drainedNames) {}
        Workers workers = service.readCopy((queue, submissions) -> new Workers(
                        listWorkers(queue.getCluster(), rights),
                        List.copyOf(queue.getLedger().getCluster().getDrainedWorkers())))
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

    private QueueSummary summarizeQueues(ClusterView cluster, Subject subject) {
        QueueSelection selection = subject.selection();
        List<QueueView> queues = selection.streamQueues(cluster).toList();
        Optional<QueueView> named = queues.stream()
                .filter(queue -> queue.getName().value().equals(selection.name()))
                .findAny();
        Set<String> names = selection.queues().stream().map(QueueName::value).collect(Collectors.toSet());
        ClusterLedger ledger = cluster.getLedger();
        List<WorkerSession> sessions = ledger.getSessions();
        return new QueueSummary(
                selection.name(),
                cluster.getRulesVersion() < RulesVersion.V5 ? null : subject.readableCount(),
                queues.stream()
                        .mapToInt(queue -> queue.getLedger().countChargedSlots())
                        .sum(),
                cluster.getTimeMs(),
                queues.stream().mapToInt(QueueView::countPendingAndHeldChanges).sum(),
                queues.stream().mapToInt(QueueMapper::countUnconfirmedChanges).sum(),
                countFinalChanges(queues, FinalState.LANDED),
                countFinalChanges(queues, FinalState.FAILED),
                countFinalChanges(queues, FinalState.CANCELLED),
                ledger.getBudget(),
                ledger.getEffectiveBudget(),
                cluster.getControlVersion(),
                ledger.countRuns(BuildState.RUNNING),
                ledger.countRuns(BuildState.CANCELLING),
                (int) sessions.stream()
                        .filter(session -> !session.isUnclaimed())
                        .count(),
                StatusMapper.indexQuarantines(cluster).size(),
                sessions.stream().mapToLong(WorkerSession::slotCount).sum(),
                ledger.streamActiveSessions()
                        .mapToLong(WorkerSession::slotCount)
                        .sum(),
                queues.stream().anyMatch(queue -> queue.getLedger().getJobs().usesTeamCi()) ? true : null,
                named.map(queue -> FreezeMapper.findPause(queue, /* isUrgent= */ false))
                        .orElse(null),
                named.map(FreezeMapper::findManualPause).orElse(null),
                named.map(queue -> QueueMapper.toOptions(queue.getSettings()).maxSlots())
                        .orElse(null),
                named.map(FreezeMapper::listWindows).orElse(null),
                named.map(queue -> StatusMapper.fromMainline(queue.getMainline()))
                        .orElse(null),
                named.map(queue ->
                                StatusMapper.fromOutage(queue.getAttribution().getOutage()))
                        .orElse(null),
                health.listProblems().stream()
                        .filter(problem -> problem.queue() == null || names.contains(problem.queue()))
                        .filter(problem ->
                                !subject.isOldClient() || problem.kind().isKnownToRelease06())
                        .map(problem -> subject.isAdministrator() ? problem : hideNames(problem))
                        .toList(),
                service.getHistory()
                        .getEventCursors()
                        .toCursor(service.getHistory().getLastEventSequence()));
    }

    /** These problems of the whole cluster can name any user and any repository. */
    private static HealthProblem hideNames(HealthProblem problem) {
        String summary = switch (problem.kind()) {
            case CREDENTIALS_FILE_INVALID -> "a coordinator's file of users or repositories is invalid";
            case CI_RUN_STUCK -> "no build starts until the CI runs of a repository without a queue have ended";
            default -> null;
        };
        return summary == null || problem.queue() != null
                ? problem
                : new HealthProblem(
                        problem.kind(), summary + "; administrators see the details", problem.sinceMs(), null);
    }

    private static long countFinalChanges(List<QueueView> queues, FinalState state) {
        return queues.stream().mapToLong(queue -> queue.getFinalCount(state)).sum();
    }

    private static List<ClusterStatus.WorkerStatus> listWorkers(ClusterView cluster, RepositoryRights rights) {
        ClusterLedger ledger = cluster.getLedger();
        Set<String> drainedWorkers = ledger.getDrainedWorkers();
        Map<String, FaultStatus> quarantines = StatusMapper.indexQuarantines(
                cluster.getQueues().stream().filter(queue -> QueueAccess.isReadable(rights, queue.getSettings())));
        return ledger.getSessions().stream()
                .filter(session -> !session.isUnclaimed())
                .map(session -> new ClusterStatus.WorkerStatus(
                        session.workerName(),
                        session.slotCount(),
                        ledger.getSessionRuns(session.id()).size(),
                        session.suspected(),
                        drainedWorkers.contains(session.workerName()),
                        quarantines.get(session.workerName()),
                        session.labels().isEmpty() || session.labels().equals(Labels.DEFAULT)
                                ? null
                                : session.labels()))
                .toList();
    }
}

package io.mergeq.coordinator.jobs;

import io.mergeq.core.QueueView;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildId;
import io.mergeq.core.ledger.BuildState;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A copy of what the queue's state says about job sessions.
 *
 * @param maxCount the budget, or 0 while some coordinator does not support claims
 * @param workerNames the names of all job sessions, claimed or not
 * @param idleSessions the unclaimed sessions without a build, oldest first
 * @param waitingBuilds the builds of unclaimed sessions, oldest first
 * @param claimedSessions the sessions whose job has started
 * @param hasActiveWorker whether a permanent worker or a started job accepts builds
 * @param freeWorkerSlotCount the free slots of permanent workers that accept builds
 */
record JobSessions(
        int maxCount,
        Set<String> workerNames,
        List<SessionId> idleSessions,
        List<WaitingBuild> waitingBuilds,
        Set<SessionId> claimedSessions,
        boolean hasActiveWorker,
        int freeWorkerSlotCount) {
    record WaitingBuild(SessionId session, BuildId id, boolean cancelling) {}

    static JobSessions readQueue(QueueView queue) {
        SlotLedger ledger = queue.getLedger();
        Set<String> workerNames = new HashSet<>();
        List<SessionId> idleSessions = new ArrayList<>();
        List<WaitingBuild> waitingBuilds = new ArrayList<>();
        Set<SessionId> claimedSessions = new HashSet<>();
        for (WorkerSession session : ledger.getSessions()) {
            if (session.id().isJobSession()) {
                workerNames.add(session.workerName());
            }
            if (session.claim() != null) {
                claimedSessions.add(session.id());
            } else if (session.isUnclaimed()) {
                List<Build> builds = ledger.getSessionBuilds(session.id());
                builds.forEach(build -> waitingBuilds.add(new WaitingBuild(
                        session.id(), build.getId(), build.getRecord().state() == BuildState.CANCELLING)));
                if (builds.isEmpty()) {
                    idleSessions.add(session.id());
                }
            }
        }
        waitingBuilds.sort(Comparator.comparingLong(build -> build.id().value()));
        return new JobSessions(
                queue.getRulesVersion() >= RulesVersion.V2 ? ledger.getBudget() : 0,
                workerNames,
                idleSessions,
                waitingBuilds,
                claimedSessions,
                ledger.streamActiveSessions().anyMatch(session -> !session.isUnclaimed()),
                ledger.streamActiveSessions()
                        .filter(session -> !session.id().isJobSession())
                        .mapToInt(ledger::countFreeSlots)
                        .sum());
    }
}

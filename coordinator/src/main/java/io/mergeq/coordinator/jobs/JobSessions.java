package io.mergeq.coordinator.jobs;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.mergeq.config.Labels;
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
import java.util.Optional;
import java.util.Set;

/**
 * A copy of what the queue's state says about the job sessions of one platform.
 *
 * @param maxCount the budget, or 0 while some coordinator does not support claims
 * @param workerNames the names of all job sessions, claimed or not
 * @param idleSessions the unclaimed sessions without a build, oldest first
 * @param waitingBuilds the builds of unclaimed sessions, oldest first
 * @param claimedSessions the sessions whose job has started
 * @param hasActiveWorker whether a permanent worker, a started job or another platform accepts builds
 * @param movableBuilds the waiting builds for which a permanent worker or a started job has a free slot
 * @param unlabeledSessions the unclaimed sessions that were opened before the queue stored labels
 */
record JobSessions(
        int maxCount,
        Set<String> workerNames,
        List<SessionId> idleSessions,
        List<WaitingBuild> waitingBuilds,
        Set<SessionId> claimedSessions,
        boolean hasActiveWorker,
        Set<BuildId> movableBuilds,
        List<SessionId> unlabeledSessions) {
    record WaitingBuild(SessionId session, BuildId id, boolean cancelling) {}

    /** Returns the start of the worker names of the platform with {@code labels}, which a number follows. */
    static String getNamePrefix(List<String> labels) {
        return labels.equals(Labels.DEFAULT) ? "job-" : "job-" + String.join("@", labels) + "-";
    }

    /** Returns the {@link #getNamePrefix} of {@code session}, or an empty string for a permanent worker. */
    static String findNamePrefix(WorkerSession session) {
        return session.id().isJobSession()
                ? session.workerName().substring(0, session.workerName().lastIndexOf('-') + 1)
                : "";
    }

    static JobSessions readQueue(QueueView queue, String namePrefix) {
        SlotLedger ledger = queue.getLedger();
        Set<String> workerNames = new HashSet<>();
        List<SessionId> idleSessions = new ArrayList<>();
        List<WaitingBuild> waitingBuilds = new ArrayList<>();
        List<SessionId> unlabeledSessions = new ArrayList<>();
        Set<SessionId> claimedSessions = new HashSet<>();
        for (WorkerSession session : ledger.getSessions()) {
            if (!findNamePrefix(session).equals(namePrefix)) {
                continue;
            }
            workerNames.add(session.workerName());
            if (session.claim() != null) {
                claimedSessions.add(session.id());
            } else if (session.isUnclaimed()) {
                List<Build> builds = ledger.getSessionBuilds(session.id());
                builds.forEach(build -> waitingBuilds.add(new WaitingBuild(
                        session.id(), build.getId(), build.getRecord().state() == BuildState.CANCELLING)));
                if (session.labels().isEmpty() && queue.getRulesVersion() >= RulesVersion.V3) {
                    unlabeledSessions.add(session.id());
                }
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
                ledger.streamActiveSessions()
                        .anyMatch(session -> !session.isUnclaimed()
                                || !findNamePrefix(session).equals(namePrefix)),
                findMovableBuilds(ledger, waitingBuilds),
                unlabeledSessions);
    }

    private static Set<BuildId> findMovableBuilds(SlotLedger ledger, List<WaitingBuild> waitingBuilds) {
        Multiset<WorkerSession> freeSlots = LinkedHashMultiset.create();
        ledger.streamActiveSessions()
                .filter(session -> !session.isUnclaimed())
                .forEach(session -> freeSlots.add(session, Math.max(0, ledger.countFreeSlots(session))));
        Set<BuildId> movableBuilds = new HashSet<>();
        for (WaitingBuild waiting : waitingBuilds) {
            // A job session has one slot.
            String job =
                    ledger.getSessionBuilds(waiting.session()).get(0).getSpec().job();
            Optional<WorkerSession> destination = freeSlots.elementSet().stream()
                    .filter(session -> ledger.acceptsJob(session, job))
                    .findFirst();
            if (destination.isPresent()) {
                freeSlots.remove(destination.get());
                movableBuilds.add(waiting.id());
            }
        }
        return movableBuilds;
    }
}

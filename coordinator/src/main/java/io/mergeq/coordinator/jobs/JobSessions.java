package io.mergeq.coordinator.jobs;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.mergeq.config.Labels;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterLedger;
import io.mergeq.core.state.QueueView;
import io.mergeq.core.state.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * A copy of what the queue's state says about the job sessions of one platform.
 *
 * @param maxCount the budget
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
    record WaitingBuild(QueueName queue, SessionId session, BuildId id, boolean cancelling) {
        Command createPreemption() {
            return Command.InQueue.addressCommand(queue, new Command.PreemptBuild(id));
        }
    }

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
        ClusterLedger ledger = queue.getLedger().getCluster();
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
                List<Run> runs = ledger.getSessionRuns(session.id());
                runs.forEach(run -> waitingBuilds.add(
                        new WaitingBuild(run.getLedger().getQueue(), session.id(), run.getId(), !run.isRunning())));
                if (session.labels().isEmpty()) {
                    unlabeledSessions.add(session.id());
                }
                if (runs.isEmpty()) {
                    idleSessions.add(session.id());
                }
            }
        }
        waitingBuilds.sort(Comparator.comparingLong(build -> build.id().value()));
        return new JobSessions(
                ledger.getBudget(),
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

    private static Set<BuildId> findMovableBuilds(ClusterLedger ledger, List<WaitingBuild> waitingBuilds) {
        Multiset<WorkerSession> freeSlots = LinkedHashMultiset.create();
        ledger.streamActiveSessions()
                .filter(session -> !session.isUnclaimed())
                .forEach(session -> freeSlots.add(session, Math.max(0, ledger.countFreeSlots(session))));
        Set<BuildId> movableBuilds = new HashSet<>();
        for (WaitingBuild waiting : waitingBuilds) {
            Run run = Objects.requireNonNull(ledger.findRun(waiting.id()));
            Optional<WorkerSession> destination = freeSlots.elementSet().stream()
                    .filter(session ->
                            run.getLedger().acceptsJob(session, run.getSpec().job()))
                    .findFirst();
            if (destination.isPresent()) {
                freeSlots.remove(destination.get());
                movableBuilds.add(waiting.id());
            }
        }
        return movableBuilds;
    }
}

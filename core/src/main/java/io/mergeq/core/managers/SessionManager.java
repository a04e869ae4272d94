package io.mergeq.core.managers;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_BUILD;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_SESSION;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.StopReason;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.ClusterLedger;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.Run;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;

/** Applies the lifecycle of worker sessions, and the reports of workers. */
@Internal
public final class SessionManager {
    /** A delayed {@code OpenSession} can reopen an older session, which holds slots until it is closed again. */
    static final int MAX_CLOSED_SESSIONS = 4_096;

    private final ClusterState cluster;
    private final ClusterLedger ledger;
    private final Function<QueueName, QueueManagers> queues;

    /** {@code queues} returns the managers of a queue, which the current transition then evaluates. */
    public SessionManager(ClusterState cluster, Function<QueueName, QueueManagers> queues) {
        this.cluster = cluster;
        this.ledger = cluster.ledger;
        this.queues = queues;
    }

    public void openSession(Command.OpenSession command) throws CommandRejectedException {
        if (command.slotCount() < 1) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "slotCount must be at least 1, got " + command.slotCount());
        }
        if (cluster.closedSessions.contains(command.session())
                || command.session().equals(SessionId.NONE)) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + command.session() + " is closed");
        }
        List<String> labels = command.labels();
        WorkerSession current = ledger.findSession(command.session());
        if (current == null) {
            WorkerSession session = new WorkerSession(
                    command.session(),
                    command.workerName(),
                    command.slotCount(),
                    command.leaseMs(),
                    false,
                    null,
                    labels);
            ledger.putSession(session);
            cluster.events.add(new QueueEvent.SessionOpened(session));
        } else if (!current.labels().equals(labels)) {
            WorkerSession updated = current.withLabels(labels);
            ledger.putSession(updated);
            repeatRuns(
                    updated.id(),
                    run -> !run.getLedger().hasLabels(updated, run.getSpec().job()));
        }
    }

    public void startEpoch(Command.StartEpoch command) throws CommandRejectedException {
        if (cluster.getEpoch() == command.epoch()) {
            return;
        }
        // No cluster funds a build every millisecond on average, so no earlier epoch has reached this id.
        cluster.nextBuildId = Math.max(cluster.nextBuildId, cluster.getTimeMs());
        cluster.epoch = command.epoch();
        cluster.controls = cluster.controls.withAllExpired(cluster.timeMs);
        cluster.queues.values().forEach(CiRunManager::requireAdoption);
        // The entries that voided a pass may be lost.
        cluster.queues.values().stream()
                .filter(queue -> cluster.rules.buildRules().reusesPasses()
                        && !queue.getPendingChanges().isEmpty())
                .forEach(queue ->
                        queues.apply(queue.getName()).builds.getPasses().voidAllPasses());
        SessionId placeholder = SessionId.PREVIOUS_EPOCH;
        if (ledger.findSession(placeholder) != null) {
            closeSession(new Command.CloseSession(placeholder));
        }
        cluster.closedSessions.remove(placeholder);
        openSession(new Command.OpenSession(placeholder, placeholder.value(), 1, command.leaseMs()));
        setSessionSuspected(placeholder, true);
    }

    public void claimSession(Command.ClaimSession command) throws CommandRejectedException {
        WorkerSession session = requireSession(command.session());
        if (!session.isUnclaimed() && !command.claim().equals(session.claim())) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + session.id() + " already has a worker");
        }
        WorkerSession claimed = session.withClaim(command.claim())
                .withPreference(cluster.rules.buildRules().prefersClaimedSessions());
        ledger.putSession(claimed);
        ledger.getSessionRuns(session.id()).forEach(run -> run.recordClaim(claimed));
    }

    public void setSessionSuspected(SessionId id, boolean suspected) throws CommandRejectedException {
        WorkerSession current = requireSession(id);
        if (current.suspected() == suspected) {
            return;
        }
        WorkerSession updated = current.withSilence(suspected, 0);
        ledger.putSession(updated);
        cluster.events.add(new QueueEvent.SessionSuspicionChanged(updated));
        if (suspected) {
            ledger.getSessionRuns(id).forEach(run -> cancelBuild(run, CancelReason.SESSION_SUSPECTED));
        }
    }

    public void setSessionLimits(Command.SetSessionLimits command) throws CommandRejectedException {
        ledger.putSession(requireSession(command.session()).withLimits(command.limits()));
    }

    public void recordSilence(Command.RecordSilence command) throws CommandRejectedException {
        WorkerSession session = requireSession(command.session());
        if (session.suspected() == command.suspected()) {
            ledger.putSession(session.withSilence(session.suspected(), command.silentMs()));
        }
    }

    public void closeSession(Command.CloseSession command) throws CommandRejectedException {
        SessionId id = command.session();
        WorkerSession session = requireSession(id);
        cluster.closedSessions.add(id);
        if (cluster.closedSessions.size() > MAX_CLOSED_SESSIONS) {
            cluster.closedSessions.remove(cluster.closedSessions.iterator().next());
        }
        long silentSinceMs = Objects.requireNonNullElse(command.silentSinceMs(), Long.MAX_VALUE);
        boolean isShutdown = silentSinceMs == Command.CloseSession.SHUTDOWN;
        BuildReport report = isShutdown
                ? BuildReport.WORKER_SHUTDOWN
                : new BuildReport(
                        BuildResult.LOST, List.of(), "the session of worker " + session.workerName() + " ended");
        // A worker that shuts down costs a build only its own jobs.
        repeatRuns(id, run -> run.getSpec().startedAtMs() > silentSinceMs);
        for (Run run : ledger.getSessionRuns(id)) {
            if (isShutdown && !run.hasJob()) {
                // The worker has reported each build that it started.
                cancelBuild(run, CancelReason.PREEMPTED);
            }
            finishRun(run, report, run.getSpec().startedAtMs() <= silentSinceMs, /* isWorkerError= */ false);
        }
        ledger.removeSession(id);
        if (ledger.streamSessions().noneMatch(other -> other.workerName().equals(session.workerName()))) {
            for (QueueState queue : cluster.queues.values()) {
                if (queue.attribution.hasWorkerRecords()) {
                    queues.apply(queue.getName()).getAttributor().forgetWorker(session.workerName());
                }
            }
        }
        cluster.events.add(new QueueEvent.SessionClosed(session));
    }

    public void applyReport(Command.FinishBuild command) throws CommandRejectedException {
        Run run = requireRun(
                command.build(),
                spec -> spec.hasSession() && spec.session().equals(command.session()),
                command.session());
        BuildReport report = command.report();
        if (report.stopReason() == StopReason.WORKER_SHUTDOWN) {
            getQueue(run).builds.repeatRun(run);
        }
        boolean isWorkerError = cluster.rules.buildRules().isWorkerError(report);
        finishRun(run, report, report.result() != BuildResult.CANCELLED, isWorkerError);
    }

    /** The session of a run on the team's CI is that of {@link WorkerSession#TEAM_CI}. */
    public void recordFailures(Command.ReportFailures command) throws CommandRejectedException {
        Run run = requireRun(command.run(), spec -> spec.session().equals(command.session()), command.session());
        getQueue(run).builds.recordFailures(run, command.tests());
    }

    private Run requireRun(BuildId id, Predicate<RunSpec> isOnSession, SessionId session)
            throws CommandRejectedException {
        Run run = ledger.findRun(id);
        if (run == null) {
            throw new CommandRejectedException(UNKNOWN_BUILD, "build " + id + " holds no slot");
        }
        if (!isOnSession.test(run.getSpec())) {
            throw new CommandRejectedException(UNKNOWN_BUILD, "build " + id + " does not belong to session " + session);
        }
        return run;
    }

    /** Lets the jobs whose runs are on {@code session} and match {@code filter} wait for another slot. */
    private void repeatRuns(SessionId session, Predicate<Run> filter) {
        ledger.getSessionRuns(session).stream()
                .filter(filter)
                .forEach(run -> getQueue(run).builds.repeatRun(run));
    }

    private void cancelBuild(Run run, CancelReason reason) {
        if (run.isRunning()) {
            getQueue(run).builds.requestCancel(Objects.requireNonNull(run.findBuild()), reason);
        }
    }

    private void finishRun(Run run, BuildReport report, boolean mayBeCausedByBuild, boolean isWorkerError) {
        getQueue(run).finishRun(run, report, mayBeCausedByBuild, isWorkerError);
    }

    private QueueManagers getQueue(Run run) {
        return queues.apply(run.getLedger().getQueue());
    }

    private WorkerSession requireSession(SessionId id) throws CommandRejectedException {
        WorkerSession session = ledger.findSession(id);
        if (session == null) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + id + " is not open");
        }
        return session;
    }
}

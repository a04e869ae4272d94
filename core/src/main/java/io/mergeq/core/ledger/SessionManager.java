package io.mergeq.core.ledger;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_BUILD;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_SESSION;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.attribution.Attributor;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.queue.VerdictManager;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Applies the lifecycle of worker sessions and their build reports. */
@Internal
public final class SessionManager {
    /** A delayed {@code OpenSession} can reopen an older session, which holds slots until it is closed again. */
    static final int MAX_CLOSED_SESSIONS = 4_096;

    private final QueueState state;
    private final BuildManager builds;
    private final VerdictManager verdicts;
    private final Supplier<Attributor> attributor;

    public SessionManager(
            QueueState state, BuildManager builds, VerdictManager verdicts, Supplier<Attributor> attributor) {
        this.state = state;
        this.builds = builds;
        this.verdicts = verdicts;
        this.attributor = attributor;
    }

    public void openSession(Command.OpenSession command) throws CommandRejectedException {
        if (command.slotCount() < 1) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "slotCount must be at least 1, got " + command.slotCount());
        }
        if (state.closedSessions.contains(command.session())) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + command.session() + " is closed");
        }
        // A replica of an earlier release does not decode labels.
        List<String> labels = state.rulesVersion >= RulesVersion.V3 ? command.labels() : List.of();
        WorkerSession current = state.ledger.findSession(command.session());
        if (current == null) {
            WorkerSession session = new WorkerSession(
                    command.session(),
                    command.workerName(),
                    command.slotCount(),
                    command.leaseMs(),
                    false,
                    null,
                    labels);
            state.ledger.putSession(session);
            state.events.add(new QueueEvent.SessionOpened(session));
        } else if (!current.labels().equals(labels)) {
            WorkerSession updated = current.withLabels(labels);
            state.ledger.putSession(updated);
            builds.repeatRuns(
                    updated.id(),
                    run -> !state.ledger.hasLabels(updated, run.getSpec().job()));
        }
    }

    public void startEpoch(Command.StartEpoch command) throws CommandRejectedException {
        if (state.controls.epoch() == command.epoch()) {
            return;
        }
        // No cluster funds a build every millisecond on average, so no earlier epoch has reached this id.
        state.nextBuildId = Math.max(state.nextBuildId, state.timeMs);
        state.controls = state.controls.withNewEpoch(command.epoch(), state.timeMs);
        SessionId placeholder = SessionId.PREVIOUS_EPOCH;
        if (state.ledger.findSession(placeholder) != null) {
            closeSession(new Command.CloseSession(placeholder));
        }
        state.closedSessions.remove(placeholder);
        openSession(new Command.OpenSession(placeholder, placeholder.value(), 1, command.leaseMs()));
        setSessionSuspected(placeholder, true);
    }

    public void claimSession(Command.ClaimSession command) throws CommandRejectedException {
        WorkerSession session = requireSession(command.session());
        if (!session.isUnclaimed() && !command.claim().equals(session.claim())) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + session.id() + " already has a worker");
        }
        WorkerSession claimed =
                session.withClaim(command.claim()).withPreference(state.rulesVersion >= RulesVersion.V4);
        state.ledger.putSession(claimed);
        state.ledger.getSessionBuilds(session.id()).forEach(build -> build.recordJob(claimed));
    }

    public void setSessionSuspected(SessionId id, boolean suspected) throws CommandRejectedException {
        WorkerSession current = requireSession(id);
        if (current.suspected() == suspected) {
            return;
        }
        WorkerSession updated = current.withSilence(suspected, 0);
        state.ledger.putSession(updated);
        state.events.add(new QueueEvent.SessionSuspicionChanged(updated));
        if (suspected) {
            for (Build build : state.ledger.getSessionBuilds(id)) {
                builds.requestCancel(build, CancelReason.SESSION_SUSPECTED);
            }
        }
    }

    public void recordSilence(Command.RecordSilence command) throws CommandRejectedException {
        WorkerSession session = requireSession(command.session());
        if (session.suspected() == command.suspected()) {
            state.ledger.putSession(session.withSilence(session.suspected(), command.silentMs()));
        }
    }

    public void closeSession(Command.CloseSession command) throws CommandRejectedException {
        SessionId id = command.session();
        WorkerSession session = requireSession(id);
        state.closedSessions.add(id);
        if (state.closedSessions.size() > MAX_CLOSED_SESSIONS) {
            state.closedSessions.remove(state.closedSessions.iterator().next());
        }
        long silentSinceMs = Objects.requireNonNullElse(command.silentSinceMs(), Long.MAX_VALUE);
        boolean isShutdown = silentSinceMs == Command.CloseSession.SHUTDOWN && state.rulesVersion >= RulesVersion.V4;
        BuildReport report = isShutdown
                ? BuildReport.WORKER_SHUTDOWN
                : new BuildReport(
                        BuildResult.LOST, List.of(), "the session of worker " + session.workerName() + " ended");
        // A worker that shuts down costs a build only its own jobs.
        builds.repeatRuns(id, run -> run.getSpec().fundedAtMs() > silentSinceMs);
        for (Build build : state.ledger.getSessionBuilds(id)) {
            if (isShutdown && !build.isJobRun()) {
                // The worker has reported each build that it started.
                builds.requestCancel(build, CancelReason.PREEMPTED);
            }
            finishBuild(build, report, build.getSpec().fundedAtMs() <= silentSinceMs, /* isWorkerError= */ false);
        }
        state.ledger.removeSession(id);
        attributor.get().recordSessionClosed(session.workerName());
        state.events.add(new QueueEvent.SessionClosed(session));
    }

    public void applyReport(Command.FinishBuild command) throws CommandRejectedException {
        Build build = builds.requireChargedBuild(command.build());
        if (build.hasJobs() || !build.getSpec().session().equals(command.session())) {
            throw new CommandRejectedException(
                    UNKNOWN_BUILD, "build " + command.build() + " does not belong to session " + command.session());
        }
        // A replica of an earlier release does not decode hints.
        BuildReport report = state.rulesVersion >= RulesVersion.V3
                ? command.report()
                : command.report().withHints(List.of());
        if (build.isJobRun() && report.equals(BuildReport.WORKER_SHUTDOWN)) {
            builds.repeatRuns(command.session(), build::equals);
        }
        boolean isWorkerError = report.result() == BuildResult.LOST
                && (state.rulesVersion < RulesVersion.V4 || !report.equals(BuildReport.SESSION_END));
        finishBuild(build, report, report.result() != BuildResult.CANCELLED, isWorkerError);
    }

    private void finishBuild(Build slotHolder, BuildReport report, boolean mayBeCausedByBuild, boolean isWorkerError) {
        Build build = builds.finishBuild(slotHolder, report, mayBeCausedByBuild);
        if (build != null) {
            verdicts.scheduleEvaluation(build.getHead());
            attributor.get().recordResult(build, isWorkerError);
        }
    }

    private WorkerSession requireSession(SessionId id) throws CommandRejectedException {
        WorkerSession session = state.ledger.findSession(id);
        if (session == null) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + id + " is not open");
        }
        return session;
    }
}

package io.mergeq.core;

import static io.mergeq.core.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.Rejection.Reason.UNKNOWN_BUILD;
import static io.mergeq.core.Rejection.Reason.UNKNOWN_SESSION;

import java.util.List;

/** Applies the lifecycle of worker sessions and their build reports. */
final class SessionManager {
    private final QueueState state;
    private final BuildManager builds;
    private final VerdictManager verdicts;

    SessionManager(QueueState state, BuildManager builds, VerdictManager verdicts) {
        this.state = state;
        this.builds = builds;
        this.verdicts = verdicts;
    }

    void openSession(Command.OpenSession command) throws CommandRejectedException {
        if (command.slotCount() < 1) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "slotCount must be at least 1, got " + command.slotCount());
        }
        if (state.ledger.findSession(command.session()) == null) {
            WorkerSession session =
                    new WorkerSession(command.session(), command.workerName(), command.slotCount(), false);
            state.ledger.putSession(session);
            state.events.add(new QueueEvent.SessionOpened(session));
        }
    }

    void setSessionSuspected(SessionId id, boolean suspected) throws CommandRejectedException {
        WorkerSession current = requireSession(id);
        if (current.suspected() == suspected) {
            return;
        }
        WorkerSession updated = new WorkerSession(id, current.workerName(), current.slotCount(), suspected);
        state.ledger.putSession(updated);
        state.events.add(new QueueEvent.SessionSuspicionChanged(updated));
        if (suspected) {
            for (Build build : state.ledger.getSessionBuilds(id)) {
                builds.requestCancel(build, CancelReason.SESSION_SUSPECTED);
            }
        }
    }

    void closeSession(SessionId id) throws CommandRejectedException {
        WorkerSession session = requireSession(id);
        BuildReport report = new BuildReport(
                BuildResult.LOST, List.of(), "the session of worker " + session.workerName() + " ended");
        for (Build build : state.ledger.getSessionBuilds(id)) {
            finishBuild(build, report);
        }
        state.ledger.removeSession(id);
        state.events.add(new QueueEvent.SessionClosed(session));
    }

    void applyReport(Command.FinishBuild command) throws CommandRejectedException {
        Build build = builds.requireChargedBuild(command.build());
        if (!build.getSpec().session().equals(command.session())) {
            throw new CommandRejectedException(
                    UNKNOWN_BUILD, "build " + command.build() + " does not belong to session " + command.session());
        }
        finishBuild(build, command.report());
    }

    private void finishBuild(Build build, BuildReport report) {
        builds.finishBuild(build, report);
        verdicts.scheduleEvaluation(build.getHead());
    }

    private WorkerSession requireSession(SessionId id) throws CommandRejectedException {
        WorkerSession session = state.ledger.findSession(id);
        if (session == null) {
            throw new CommandRejectedException(UNKNOWN_SESSION, "session " + id + " is not open");
        }
        return session;
    }
}

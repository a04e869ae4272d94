package io.mergeq.core;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic merge queue: a command goes in and events come out. It uses no I/O, clock, thread or randomness, and
 * is confined to one thread.
 *
 * <p>Every command is validated against the current state before it mutates anything, so a stale or wrong planner
 * cannot break a promise. Landing, refutation and the failure of stacked changes need no command of their own: they
 * happen in the transition that makes them due. With a repository, a change lands only through a {@link LandingIntent}.
 */
public final class QueueStateMachine implements SubmissionView {
    private final QueueState state;
    private final BuildManager builds;
    private final VerdictManager verdicts;
    private final SubmissionManager submissions;
    private final BranchSubmissionManager branches;
    private final SessionManager sessions;
    private final ControlManager controls;
    private final BuildRequestFactory buildRequests;
    private final MainlineChecker checker;
    private final LandingManager landings;

    /** Creates an empty queue with a budget of 0. */
    public QueueStateMachine(ChangeHistory history) {
        this(new QueueState(history));
    }

    private QueueStateMachine(QueueState state) {
        this.state = state;
        this.builds = new BuildManager(state);
        this.verdicts = new VerdictManager(state, builds);
        this.submissions = new SubmissionManager(state, verdicts);
        this.branches = new BranchSubmissionManager(state, submissions, verdicts);
        this.sessions = new SessionManager(state, builds, verdicts);
        this.controls = new ControlManager(state, verdicts);
        this.buildRequests = new BuildRequestFactory(state);
        this.checker = new MainlineChecker(state, builds, verdicts.getHolds());
        this.landings = new LandingManager(state, builds, verdicts, checker);
    }

    /** Restores a queue from {@code snapshot} and the {@code history} as it was at that snapshot. */
    public static QueueStateMachine restoreSnapshot(QueueSnapshot snapshot, ChangeHistory history) {
        return new QueueStateMachine(SnapshotConverter.restoreState(snapshot, history));
    }

    public QueueSnapshot createSnapshot() {
        return SnapshotConverter.createSnapshot(state);
    }

    public QueueView getView() {
        return state;
    }

    @Override
    public UndecidedChanges getUndecidedChanges() {
        return new UndecidedChanges(
                List.copyOf(state.getPendingSubmissions().values()),
                state.nextSequence,
                state.getMainline().getCommit(),
                state.timeMs);
    }

    @Override
    public @Nullable Submission findSubmission(ChangeId id) {
        return state.findSubmission(id);
    }

    @Override
    public Stream<BuildRequest> streamBuildRequests(ChangeId id) {
        PendingChange change = state.findPendingChange(id);
        return change == null ? Stream.empty() : change.runningBuilds.stream().map(buildRequests::createRequest);
    }

    /** Returns the executor input of {@code build}. It is the same whenever it is requested while the build runs. */
    public BuildRequest createBuildRequest(Build build) {
        return buildRequests.createRequest(build);
    }

    /** Applies {@code command} at {@code timeMs}, or at the queue's current time if that is later. */
    public Transition applyCommand(long timeMs, Command command) {
        state.timeMs = Math.max(state.timeMs, timeMs);
        try {
            dispatchCommand(command);
        } catch (CommandRejectedException exception) {
            return new Transition(state.timeMs, List.of(), exception.toRejection());
        }
        checker.concludeFinishedCheck();
        verdicts.evaluateScheduledChanges();
        checker.fundDueCheck();
        List<QueueEvent> events = List.copyOf(state.events);
        state.events.clear();
        return new Transition(state.timeMs, events, null);
    }

    private void dispatchCommand(Command command) throws CommandRejectedException {
        if (command instanceof Command.FundBuild fund) {
            builds.fundBuild(fund);
        } else if (command instanceof Command.FinishBuild finish) {
            sessions.applyReport(finish);
        } else if (command instanceof Command.SubmitChange submit) {
            submissions.submitChange(submit.submission());
        } else if (command instanceof Command.SubmitBranch submit) {
            branches.submitBranch(submit.branch());
        } else if (command instanceof Command.PreemptBuild preempt) {
            builds.preemptBuild(preempt.build());
        } else if (command instanceof Command.FailChange fail) {
            verdicts.failChange(fail);
        } else if (command instanceof Command.CancelChange cancel) {
            submissions.cancelChange(cancel);
        } else if (command instanceof Command.OpenSession open) {
            sessions.openSession(open);
        } else if (command instanceof Command.SetSessionSuspected suspicion) {
            sessions.setSessionSuspected(suspicion.session(), suspicion.suspected());
        } else if (command instanceof Command.CloseSession close) {
            sessions.closeSession(close);
        } else if (command instanceof Command.InitializeQueue initialize) {
            controls.initializeQueue(initialize.budget());
        } else if (command instanceof MainlineCommand mainline) {
            landings.applyCommand(mainline);
        } else if (command instanceof Command.ApplyControl request) {
            controls.applyRequest(request);
        } else if (command instanceof Command.Control control) {
            controls.applyControl(control);
        } else {
            throw new IllegalArgumentException("unsupported command " + command);
        }
    }
}

package io.mergeq.core;

import io.mergeq.core.attribution.AttributionManager;
import io.mergeq.core.attribution.Attributor;
import io.mergeq.core.attribution.EvidenceRecorder;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.CommandVisitor;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.ledger.BuildRequest;
import io.mergeq.core.ledger.BuildRequestFactory;
import io.mergeq.core.ledger.SessionManager;
import io.mergeq.core.legacy.LegacyAttributor;
import io.mergeq.core.legacy.LegacyUpgrade;
import io.mergeq.core.mainline.LandingIntent;
import io.mergeq.core.mainline.LandingManager;
import io.mergeq.core.queue.BranchSubmissionManager;
import io.mergeq.core.queue.ChangeHistory;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.ControlManager;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.Submission;
import io.mergeq.core.queue.SubmissionLog;
import io.mergeq.core.queue.SubmissionManager;
import io.mergeq.core.queue.SubmissionView;
import io.mergeq.core.queue.VerdictManager;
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
    private final Attributor legacyAttributor;
    private final Attributor evidenceRecorder;
    private final AttributionManager attribution;
    private final SessionManager sessions;
    private final ControlManager controls;
    private final BuildRequestFactory buildRequests;
    private final LandingManager landings;
    private final Dispatcher dispatcher = new Dispatcher();

    /** Creates an empty queue with a budget of 0 and the latest rules. */
    public QueueStateMachine(ChangeHistory history) {
        this(history, RulesVersion.LATEST);
    }

    /** Creates an empty queue with a budget of 0. A replicated log starts at {@link RulesVersion#V1}. */
    public QueueStateMachine(ChangeHistory history, int rulesVersion) {
        this(new QueueState(history, rulesVersion));
    }

    private QueueStateMachine(QueueState state) {
        this.state = state;
        this.builds = new BuildManager(state);
        this.verdicts = new VerdictManager(state, builds);
        this.submissions = new SubmissionManager(state, verdicts);
        this.branches = new BranchSubmissionManager(state, submissions, verdicts);
        this.legacyAttributor = new LegacyAttributor(state, builds, verdicts);
        this.evidenceRecorder = new EvidenceRecorder(state, verdicts);
        this.attribution = new AttributionManager(state, builds, verdicts);
        this.sessions = new SessionManager(state, builds, verdicts, this::getAttributor);
        this.controls = new ControlManager(state, verdicts);
        this.buildRequests = new BuildRequestFactory(state);
        this.landings = new LandingManager(state, builds, verdicts, this::getAttributor);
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
    public SubmissionLog.Read readSubmissionLog(SubmissionLog.@Nullable Entry knownEntry) {
        return branches.readSubmissionLog(knownEntry);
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
        Rejection unsupported = RulesVersion.findRejection(command, state.rulesVersion);
        if (unsupported != null) {
            return new Transition(state.timeMs, List.of(), unsupported);
        }
        try {
            command.accept(dispatcher);
        } catch (CommandRejectedException exception) {
            return new Transition(state.timeMs, List.of(), exception.toRejection());
        }
        getAttributor().completeTransition();
        builds.startWaitingJobs();
        List<QueueEvent> events = List.copyOf(state.events);
        state.events.clear();
        return new Transition(state.timeMs, events, null);
    }

    private Attributor getAttributor() {
        return state.rulesVersion >= RulesVersion.V3 ? evidenceRecorder : legacyAttributor;
    }

    private final class Dispatcher implements CommandVisitor<CommandRejectedException> {
        @Override
        public void visit(Command.FundBuild fund) throws CommandRejectedException {
            builds.fundBuild(fund);
        }

        @Override
        public void visit(Command.FinishBuild finish) throws CommandRejectedException {
            sessions.applyReport(finish);
        }

        @Override
        public void visit(Command.SubmitChange submit) throws CommandRejectedException {
            submissions.requireBoundedInheritance(submit.submission().spec());
            submissions.submitChange(submit.submission());
        }

        @Override
        public void visit(Command.SubmitBranch submit) throws CommandRejectedException {
            branches.submitBranch(submit.branch());
        }

        @Override
        public void visit(Command.RecordAlias alias) throws CommandRejectedException {
            branches.recordAlias(alias);
        }

        @Override
        public void visit(Command.HoldSuspect hold) throws CommandRejectedException {
            verdicts.getHolds().holdSuspect(hold.change());
        }

        @Override
        public void visit(Command.PreemptBuild preempt) throws CommandRejectedException {
            builds.preemptBuild(preempt.build());
        }

        @Override
        public void visit(Command.FailChange fail) throws CommandRejectedException {
            verdicts.failChange(fail);
        }

        @Override
        public void visit(Command.RequirePasses requirement) throws CommandRejectedException {
            verdicts.requirePasses(requirement);
        }

        @Override
        public void visit(Command.AdvanceTime advance) {}

        @Override
        public void visit(Command.CancelChange cancel) throws CommandRejectedException {
            submissions.cancelChange(cancel);
        }

        @Override
        public void visit(Command.OpenSession open) throws CommandRejectedException {
            sessions.openSession(open);
        }

        @Override
        public void visit(Command.ClaimSession claim) throws CommandRejectedException {
            sessions.claimSession(claim);
        }

        @Override
        public void visit(Command.SetSessionSuspected suspicion) throws CommandRejectedException {
            sessions.setSessionSuspected(suspicion.session(), suspicion.suspected());
        }

        @Override
        public void visit(Command.RecordSilence silence) throws CommandRejectedException {
            sessions.recordSilence(silence);
        }

        @Override
        public void visit(Command.CloseSession close) throws CommandRejectedException {
            sessions.closeSession(close);
        }

        @Override
        public void visit(Command.InitializeQueue initialize) throws CommandRejectedException {
            controls.initializeQueue(initialize.budget());
        }

        @Override
        public void visit(Command.RaiseRulesVersion raise) throws CommandRejectedException {
            int previousVersion = state.rulesVersion;
            state.raiseRulesVersion(raise.version());
            if (previousVersion < RulesVersion.V3 && state.rulesVersion >= RulesVersion.V3) {
                LegacyUpgrade.convertState(state);
            }
            if (previousVersion < RulesVersion.V4 && state.rulesVersion >= RulesVersion.V4) {
                verdicts.getHolds().initializeHistories();
                // The earlier rules may have left a change waiting for a result that cannot come.
                state.graph.getChanges().forEach(verdicts::scheduleEvaluation);
            }
        }

        @Override
        public void visit(AttributionCommand command) throws CommandRejectedException {
            command.accept(attribution);
        }

        @Override
        public void visit(Command.StartEpoch start) throws CommandRejectedException {
            sessions.startEpoch(start);
        }

        @Override
        public void visit(Command.RevokeUserSession revocation) {}

        @Override
        public void visit(MainlineCommand mainline) throws CommandRejectedException {
            mainline.accept(landings);
        }

        @Override
        public void visit(Command.ApplyControl request) throws CommandRejectedException {
            controls.applyRequest(request);
        }

        @Override
        public void visit(Control control) throws CommandRejectedException {
            controls.applyControl(control);
        }
    }
}

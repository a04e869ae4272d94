package io.mergeq.core.managers;

import io.mergeq.core.command.ApplyToAllQueues;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.CommandVisitor;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.Internal;
import io.mergeq.core.state.ClusterState;
import io.mergeq.core.state.NotificationState;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;

/** Passes a command to the manager that applies it: that of the sessions, or one of the addressed queue. */
@Internal
public final class CommandDispatcher implements CommandVisitor<CommandRejectedException> {
    private final QueueManagers queue;
    private final SessionManager sessions;
    private final PatternQueues patterns;
    private final IntConsumer rulesUpgrader;

    public CommandDispatcher(
            QueueManagers queue, SessionManager sessions, PatternQueues patterns, IntConsumer rulesUpgrader) {
        this.patterns = patterns;
        this.rulesUpgrader = rulesUpgrader;
        this.queue = queue;
        this.sessions = sessions;
    }

    @Override
    public void visit(Command.FundBuild fund) throws CommandRejectedException {
        queue.builds.fundBuild(fund);
    }

    @Override
    public void visit(Command.FundGroup fund) throws CommandRejectedException {
        queue.builds.getGroups().fundGroup(fund);
    }

    @Override
    public void visit(Command.FinishBuild finish) throws CommandRejectedException {
        sessions.applyReport(finish);
    }

    @Override
    public void visit(Command.ReportFailures report) throws CommandRejectedException {
        sessions.recordFailures(report);
    }

    @Override
    public void visit(Command.RecordCiUpload upload) throws CommandRejectedException {
        new CiRunManager(queue).recordUpload(upload);
    }

    @Override
    public void visit(Command.ReportLateFailures report) throws CommandRejectedException {
        new CiRunManager(queue).recordLateFailures(report);
    }

    @Override
    public void visit(Command.RecordCiBranches command) throws CommandRejectedException {
        new CiRunManager(queue).recordBranches(command);
    }

    @Override
    public void visit(Command.ConfirmCiPush command) throws CommandRejectedException {
        new CiRunManager(queue).confirmPush(command.pushNumber());
    }

    @Override
    public void visit(Command.SetCiOutage command) {
        new CiRunManager(queue).setOutage(command.hasOutage());
    }

    @Override
    public void visit(Command.SetCiRefutations command) {
        new CiRunManager(queue).setRefutations(command.refutations());
    }

    @Override
    public void visit(Command.ChargeCiBranch command) throws CommandRejectedException {
        new CiRunManager(queue).chargeReleasedBranch(command.branch());
    }

    @Override
    public void visit(Command.AdoptCiBranches command) throws CommandRejectedException {
        new CiRunManager(queue).adoptBranches(command);
    }

    @Override
    public void visit(Command.RecordCiStart command) throws CommandRejectedException {
        new CiRunManager(queue).recordStart(command);
    }

    @Override
    public void visit(Command.FinishCiRun command) throws CommandRejectedException {
        new CiRunManager(queue).finishRun(command);
    }

    @Override
    public void visit(Command.SubmitChange submit) throws CommandRejectedException {
        PatternQueues.requireBranch(queue.state);
        queue.submissions.requireBoundedInheritance(submit.submission().spec());
        queue.submissions.requireAuthorCapacity(submit.submission().spec(), null);
        queue.submissions.submitChange(submit.submission());
    }

    @Override
    public void visit(Command.SubmitBranch submit) throws CommandRejectedException {
        PatternQueues.requireBranch(queue.state);
        queue.branches.submitBranch(submit.branch());
    }

    @Override
    public void visit(Command.RecordAlias alias) throws CommandRejectedException {
        queue.branches.recordAlias(alias);
    }

    @Override
    public void visit(Command.HoldSuspect hold) throws CommandRejectedException {
        queue.verdicts.getHolds().holdSuspect(hold.change());
    }

    @Override
    public void visit(Command.HoldChanges hold) throws CommandRejectedException {
        queue.verdicts.getPlannerHolds().holdChanges(hold);
    }

    @Override
    public void visit(Command.ReleaseChanges release) {
        queue.verdicts.getPlannerHolds().releaseChanges(release);
    }

    @Override
    public void visit(Command.PreemptBuild preempt) throws CommandRejectedException {
        queue.builds.preemptBuild(preempt.build());
    }

    @Override
    public void visit(Command.FailChange fail) throws CommandRejectedException {
        queue.verdicts.failChange(fail);
    }

    @Override
    public void visit(Command.RequirePasses requirement) throws CommandRejectedException {
        queue.verdicts.requirePasses(requirement);
    }

    @Override
    public void visit(Command.AdvanceTime advance) {
        queue.builds.getTestQuarantines().endExpiredQuarantines();
        queue.pauses.advanceTime();
    }

    @Override
    public void visit(Command.CancelChange cancel) throws CommandRejectedException {
        queue.submissions.cancelChange(cancel);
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
    public void visit(Command.SetSessionLimits update) throws CommandRejectedException {
        sessions.setSessionLimits(update);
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
        queue.controls.initializeQueue(initialize.budget());
    }

    @Override
    public void visit(Command.InitializeGroupSize initialize) throws CommandRejectedException {
        queue.builds.getGroups().initializeMaxSize(initialize.maxGroupSize());
    }

    @Override
    public void visit(Command.RaiseRulesVersion raise) {
        rulesUpgrader.accept(raise.version());
    }

    @Override
    public void visit(AttributionCommand command) throws CommandRejectedException {
        command.accept(queue.attribution);
    }

    @Override
    public void visit(Command.StartEpoch start) throws CommandRejectedException {
        sessions.startEpoch(start);
    }

    @Override
    public void visit(Command.RevokeUserSession revocation) {}

    @Override
    public void visit(Command.AddReceiver command) {
        updateNotifications(state -> state.addCursor(command.cursor()));
    }

    @Override
    public void visit(Command.AdvanceReceiver command) {
        updateNotifications(state -> state.advanceCursor(command.cursor()));
    }

    @Override
    public void visit(Command.RemoveReceiver command) {
        updateNotifications(state -> state.removeCursor(command.receiver()));
    }

    @Override
    public void visit(Command.RecordProblems command) {
        updateNotifications(state -> state.recordProblems(command.begun(), command.endedNumbers()));
    }

    @Override
    public void visit(MainlineCommand mainline) throws CommandRejectedException {
        mainline.accept(queue.landings);
    }

    @Override
    public void visit(Command.ApplyControl request) throws CommandRejectedException {
        queue.controls.applyRequest(request);
    }

    @Override
    public void visit(ApplyToAllQueues request) throws CommandRejectedException {
        new AllQueuesManager(patterns).applyRequest(request);
    }

    @Override
    public void visit(Control control) throws CommandRejectedException {
        queue.controls.applyUnversionedControl(control);
    }

    private void updateNotifications(UnaryOperator<NotificationState> update) {
        ClusterState cluster = queue.state.cluster;
        cluster.notifications = update.apply(cluster.notifications);
    }
}

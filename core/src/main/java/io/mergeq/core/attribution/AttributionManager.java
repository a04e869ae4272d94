package io.mergeq.core.attribution;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.NO_FREE_SLOT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_CHANGE;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_WORKER;

import io.mergeq.core.builds.BuildManager;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.AttributionCommandVisitor;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.Fault;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.Outage;
import io.mergeq.core.model.QueueMode;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TargetSet;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.model.WorkerSession;
import io.mergeq.core.state.AttributionState;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.BuildFailure;
import io.mergeq.core.state.JobLedger;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.state.SlotLedger;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates and applies each {@link AttributionCommand}. None reads a change that it does not name or release. */
@Internal
public final class AttributionManager implements AttributionCommandVisitor<CommandRejectedException> {
    private final QueueState state;
    private final AttributionState attribution;
    private final BuildManager builds;
    private final VerdictManager verdicts;
    private final MainlineHealthManager mainlineHealth;
    private final FailureDecisions decisions;

    public AttributionManager(QueueState state, BuildManager builds, VerdictManager verdicts) {
        this.state = state;
        this.attribution = state.attribution;
        this.builds = builds;
        this.verdicts = verdicts;
        this.mainlineHealth = new MainlineHealthManager(state, verdicts);
        this.decisions = new FailureDecisions(state, verdicts);
    }

    @Override
    public void visit(AttributionCommand.FundCheck command) throws CommandRejectedException {
        requireCheckable(command.targets(), command.trigger());
        JobLedger jobLedger = state.ledger.getJobs();
        RequiredJob onlyJob = jobLedger.findJob(command.job());
        List<RequiredJob> jobs = onlyJob != null ? List.of(onlyJob) : jobLedger.selectJobs(command.targets());
        String firstJob = command.job() != null || jobs.isEmpty()
                ? command.job()
                : jobs.get(0).name();
        WorkerSession session =
                requireFreeSlot(command.session(), firstJob, command.purpose() == AttributionCheck.Purpose.WORKER_TEST);
        Build build = builds.fundMainlineCheck(command.targets(), session, jobs);
        attribution.runningChecks.put(
                build.getId(),
                new AttributionCheck(
                        build.getId(),
                        command.purpose(),
                        session.workerName(),
                        state.getTimeMs(),
                        build.getTargets(),
                        command.trigger(),
                        command.job(),
                        state.getRules().evidenceRules().recordsCheckExecutor()
                                && session.id().isJobSession(),
                        0));
    }

    @Override
    public void visit(AttributionCommand.FundConfirmation command) throws CommandRejectedException {
        PendingChange change = state.requirePendingChange(command.change());
        if (!change.isFailureDeferred()
                && (command.isHedge() || command.prerequisites().isEmpty())) {
            throw new CommandRejectedException(INSUFFICIENT_EVIDENCE, "change " + change + " has no deferred failure");
        }
        if (state.ledger.isFundingPaused()) {
            throw new CommandRejectedException(NO_FREE_SLOT, "an outage pauses the builds of change " + change);
        }
        List<RequiredJob> jobs =
                state.ledger.getJobs().selectJobs(change.getSpec().targets());
        if (!jobs.isEmpty() && jobs.stream().noneMatch(job -> job.name().equals(command.job()))) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "change " + change + " does not require job " + command.job());
        }
        WorkerSession session = requireFreeSlot(command.session(), command.job(), /* isWorkerTest= */ false);
        if (command.isHedge()) {
            builds.hedgeConfirmation(change, session, command.job());
        } else if (command.prerequisites().isEmpty()) {
            builds.fundConfirmation(change, session, command.job());
        } else {
            builds.fundTrial(change, command.prerequisites(), session, command.job());
        }
    }

    @Override
    public void visit(AttributionCommand.ReviewFailure command) throws CommandRejectedException {
        verdicts.getFailureRules().reviewFailure(verdicts, state.requirePendingChange(command.change()));
    }

    @Override
    public void visit(AttributionCommand.DecideFailure command) throws CommandRejectedException {
        state.requireUndecidedChange(command.change());
        decisions.applyDecision(state.requirePendingChange(command.change()), command.decision());
    }

    @Override
    public void visit(AttributionCommand.RetainChecks command) throws CommandRejectedException {
        decisions.retainChecks(state.requirePendingChange(command.change()), command.checks());
    }

    @Override
    public void visit(AttributionCommand.DiscardBuilds command) throws CommandRejectedException {
        PendingChange change = state.requirePendingChange(command.change());
        List<Build> failedBuilds = new ArrayList<>();
        for (Build build : change.getBuilds()) {
            BuildRecord record = build.getRecord();
            if (!command.builds().contains(build.getId()) || record.cancelReason() == CancelReason.INVALIDATED) {
                continue;
            }
            if (BuildFailure.hasFailedCommand(build) || record.result() == BuildResult.LOST) {
                failedBuilds.add(build);
            } else {
                builds.requestCancel(build, CancelReason.INVALIDATED);
            }
        }
        builds.discardFailures(change, failedBuilds);
    }

    @Override
    public void visit(AttributionCommand.QuarantineWorker command) throws CommandRejectedException {
        String name = command.workerName();
        requireCheckable(command.targets(), command.trigger());
        // Passes are recorded for each job, so none would end such a quarantine.
        if (command.job() == null && !state.ledger.getJobs().getRequiredJobs().isEmpty()) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "the quarantine of worker " + name + " must name a required job");
        }
        if (state.ledger.getSessions().stream()
                .noneMatch(session ->
                        session.workerName().equals(name) && state.ledger.hasLabels(session, command.job()))) {
            throw new CommandRejectedException(UNKNOWN_WORKER, "worker " + name + " has no open session");
        }
        List<String> targets = TargetSet.of(command.targets()).toList();
        Fault fault = new Fault(targets, command.trigger(), command.build(), name, state.getTimeMs(), 0, command.job());
        String key = fault.getWorkerKey();
        if (attribution.quarantines.putIfAbsent(key, fault) == null) {
            state.ledger.setWorkerQuarantined(key, true);
            state.events.add(new AttributionEvent.WorkerQuarantined(key, command.build()));
            builds.getPasses().voidWorkerPasses(key);
        }
    }

    @Override
    public void visit(AttributionCommand.ReinstateWorker command) {
        reinstateWorker(state, command.workerKey());
    }

    @Override
    public void visit(AttributionCommand.SetOutage command) {
        Outage outage = command.outage();
        if (outage != null && attribution.outage == null) {
            state.events.add(new AttributionEvent.OutageBegan(outage.build()));
        } else if (outage == null && attribution.outage != null) {
            state.events.add(new AttributionEvent.OutageEnded());
        }
        attribution.outage = outage;
        state.ledger.setFundingPaused(attribution.isFundingPaused());
    }

    @Override
    public void visit(AttributionCommand.DeclareMainlineFault command) throws CommandRejectedException {
        mainlineHealth.declareFault(command.check(), command.isBreakage());
        builds.getPasses().voidBrokenPasses();
    }

    @Override
    public void visit(AttributionCommand.HoldForMainline command) throws CommandRejectedException {
        mainlineHealth.holdChange(state.requirePendingChange(command.change()));
    }

    @Override
    public void visit(AttributionCommand.RetryHeldChange command) throws CommandRejectedException {
        PendingChange change = state.requirePendingOrHeldChange(command.change());
        if (change.getHoldReason() == HoldReason.CONTAINED) {
            verdicts.getContainedChanges().retryChange(change);
            return;
        }
        if (change.getHoldReason() != HoldReason.REWRITE_CONFLICT
                || verdicts.getHolds().hasHeldParent(change)) {
            verdicts.getHolds().retryChange(change);
            return;
        }
        if (state.getTimeMs() - change.getHoldHistory().heldAtMs()
                < AttributionCommand.RetryHeldChange.REWRITE_CONFLICT_DELAY_MS) {
            throw new CommandRejectedException(
                    INVALID_ARGUMENT, "the rewrite conflict of change " + change + " may still end");
        }
        // It may merge although it contains removed commits, so it must not be built.
        String message = "a force-push removed content that it builds on; rebase it and submit it again";
        verdicts.resolveChange(change, new Verdict.Failed(FailureReason.MERGE_CONFLICT, message, null, null, null));
    }

    @Override
    public void visit(AttributionCommand.DecideOvertaking command) throws CommandRejectedException {
        verdicts.getOrder().decideOvertaking(state.requirePendingChange(command.change()), command.isAllowed());
    }

    @Override
    public void visit(AttributionCommand.ShortenReturns command) {
        verdicts.getOrder().shortenReturns();
    }

    @Override
    public void visit(AttributionCommand.VerifyMainline command) throws CommandRejectedException {
        mainlineHealth.verifyMainline(command.check());
    }

    /** Forgets what is known about single jobs, after the required jobs have changed. A fault of the mainline stays. */
    public static void discardJobEvidence(QueueState state) {
        AttributionState attribution = state.attribution;
        List.copyOf(attribution.quarantines.keySet()).forEach(key -> reinstateWorker(state, key));
        attribution.workers.clear();
        attribution.passFundingTimesMsByJob.clear();
        attribution.failedChecks.clear();
        attribution.passedChecks.clear();
        state.getPendingAndHeldChanges().forEach(change -> change.retainedChecks = List.of());
        Fault fault = attribution.mainlineFault;
        if (fault != null) {
            attribution.mainlineFault =
                    new Fault(fault.targets(), fault.trigger(), fault.build(), fault.workerName(), fault.sinceMs(), 0);
        }
    }

    static void reinstateWorker(QueueState state, String workerKey) {
        if (state.attribution.quarantines.remove(workerKey) != null) {
            state.ledger.setWorkerQuarantined(workerKey, false);
            state.events.add(new AttributionEvent.WorkerReinstated(workerKey));
        }
    }

    private void requireCheckable(List<String> targets, ChangeId trigger) throws CommandRejectedException {
        if (targets.isEmpty()) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "targets must not be empty");
        }
        if (state.mainline.getMode() == QueueMode.SIMULATED && state.findSubmission(trigger) == null) {
            throw new CommandRejectedException(UNKNOWN_CHANGE, "trigger " + trigger + " does not exist");
        }
    }

    private WorkerSession requireFreeSlot(SessionId id, @Nullable String job, boolean isWorkerTest)
            throws CommandRejectedException {
        SlotLedger ledger = state.ledger;
        RequiredJob requiredJob = ledger.getJobs().findJob(job);
        if (id.equals(SessionId.NONE)
                && requiredJob != null
                && requiredJob.runsOnTeamCi()
                && ledger.findCiSession() != null
                && ledger.countUnusedBudget() > 0) {
            return WorkerSession.TEAM_CI;
        }
        WorkerSession session = ledger.findSession(id);
        if (session == null
                || ledger.countUnusedBudget() == 0
                || ledger.getCluster().countFreeSlots(session) == 0
                || !(isWorkerTest
                        ? ledger.getCluster().acceptsChecks(session) && ledger.canRunJob(session, job)
                        : ledger.acceptsJob(session, job))) {
            throw new CommandRejectedException(NO_FREE_SLOT, "session " + id + " cannot take a build");
        }
        return session;
    }
}

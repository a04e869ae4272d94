package io.mergeq.core.attribution;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;
import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.NO_FREE_SLOT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_CHANGE;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_WORKER;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.AttributionCommandVisitor;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.ledger.Build;
import io.mergeq.core.ledger.BuildManager;
import io.mergeq.core.ledger.BuildRecord;
import io.mergeq.core.ledger.BuildResult;
import io.mergeq.core.ledger.CancelReason;
import io.mergeq.core.ledger.SessionId;
import io.mergeq.core.ledger.SlotLedger;
import io.mergeq.core.ledger.WorkerSession;
import io.mergeq.core.mainline.QueueMode;
import io.mergeq.core.queue.ChangeId;
import io.mergeq.core.queue.PendingChange;
import io.mergeq.core.queue.TargetSet;
import io.mergeq.core.queue.VerdictManager;
import java.util.ArrayList;
import java.util.List;

/** Validates and applies each {@link AttributionCommand}. None reads a change that it does not name or release. */
@Internal
public final class AttributionManager implements AttributionCommandVisitor<CommandRejectedException> {
    private final QueueState state;
    private final AttributionState attribution;
    private final BuildManager builds;
    private final VerdictManager verdicts;
    private final MainlineHealthManager mainlineHealth;

    public AttributionManager(QueueState state, BuildManager builds, VerdictManager verdicts) {
        this.state = state;
        this.attribution = state.attribution;
        this.builds = builds;
        this.verdicts = verdicts;
        this.mainlineHealth = new MainlineHealthManager(state, verdicts.getHolds());
    }

    @Override
    public void visit(AttributionCommand.FundCheck command) throws CommandRejectedException {
        requireCheckable(command.targets(), command.trigger());
        WorkerSession session =
                requireFreeSlot(command.session(), command.purpose() == AttributionCheck.Purpose.WORKER_TEST);
        Build build = builds.fundMainlineCheck(command.targets(), session);
        attribution.runningChecks.put(
                build.getId(),
                new AttributionCheck(
                        build.getId(),
                        command.purpose(),
                        session.workerName(),
                        state.timeMs,
                        build.getHead().getSpec().targets(),
                        command.trigger()));
    }

    @Override
    public void visit(AttributionCommand.FundConfirmation command) throws CommandRejectedException {
        PendingChange change = state.requirePendingChange(command.change());
        if (!change.isFailureDeferred()) {
            throw new CommandRejectedException(INSUFFICIENT_EVIDENCE, "change " + change + " has no deferred failure");
        }
        if (state.ledger.isFundingPaused()) {
            throw new CommandRejectedException(NO_FREE_SLOT, "an outage pauses the builds of change " + change);
        }
        builds.fundConfirmation(change, requireFreeSlot(command.session(), /* isWorkerTest= */ false));
    }

    @Override
    public void visit(AttributionCommand.ReviewFailure command) throws CommandRejectedException {
        verdicts.reviewFailure(state.requirePendingChange(command.change()));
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
        if (state.ledger.getSessions().stream()
                .noneMatch(session -> session.workerName().equals(name))) {
            throw new CommandRejectedException(UNKNOWN_WORKER, "worker " + name + " has no open session");
        }
        List<String> targets = TargetSet.of(command.targets()).toList();
        Fault fault = new Fault(targets, command.trigger(), command.build(), name, state.timeMs, 0);
        if (attribution.quarantines.putIfAbsent(name, fault) == null) {
            state.ledger.setWorkerQuarantined(name, true);
            state.events.add(new AttributionEvent.WorkerQuarantined(name, command.build()));
        }
    }

    @Override
    public void visit(AttributionCommand.ReinstateWorker command) {
        reinstateWorker(state, command.workerName());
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
    }

    @Override
    public void visit(AttributionCommand.HoldForMainline command) throws CommandRejectedException {
        mainlineHealth.holdChange(state.requirePendingChange(command.change()));
    }

    @Override
    public void visit(AttributionCommand.VerifyMainline command) throws CommandRejectedException {
        mainlineHealth.verifyMainline(command.check());
    }

    static void reinstateWorker(QueueState state, String workerName) {
        if (state.attribution.quarantines.remove(workerName) != null) {
            state.ledger.setWorkerQuarantined(workerName, false);
            state.events.add(new AttributionEvent.WorkerReinstated(workerName));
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

    private WorkerSession requireFreeSlot(SessionId id, boolean isWorkerTest) throws CommandRejectedException {
        SlotLedger ledger = state.ledger;
        WorkerSession session = ledger.findSession(id);
        if (session == null
                || ledger.countUnusedBudget() == 0
                || ledger.countFreeSlots(session) == 0
                || !(isWorkerTest ? ledger.acceptsChecks(session) : ledger.acceptsBuilds(session))) {
            throw new CommandRejectedException(NO_FREE_SLOT, "session " + id + " cannot take a build");
        }
        return session;
    }
}

package io.mergeq.core.managers;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_WORKER;

import io.mergeq.core.builds.TestQuarantineManager;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ControlRequests;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.verdicts.VerdictManager;

/** Applies operator controls. Each use emits an event that names its actor. */
@Internal
public final class ControlManager implements Control.Visitor<CommandRejectedException> {
    private final QueueState state;
    private final VerdictManager verdicts;
    private final TestQuarantineManager testQuarantines;
    private final PauseManager pauses;

    ControlManager(
            QueueState state, VerdictManager verdicts, TestQuarantineManager testQuarantines, PauseManager pauses) {
        this.pauses = pauses;
        this.testQuarantines = testQuarantines;
        this.state = state;
        this.verdicts = verdicts;
    }

    public void initializeQueue(int budget) throws CommandRejectedException {
        if (!state.cluster.initialized) {
            applyBudget(budget);
            state.cluster.events.add(new QueueEvent.QueueInitialized(budget));
        }
    }

    public void applyRequest(Command.ApplyControl command) throws CommandRejectedException {
        Control control = command.control();
        var request = new ControlRequests.Request(
                control, command.observedVersion(), control.isClusterWide() ? QueueName.DEFAULT : state.getName());
        if (!new ControlConflicts(state.cluster).checkRepetition(request)) {
            applyControl(control);
            state.cluster.controls = state.cluster.controls.withRequest(request);
        }
    }

    /** Applies a control that no client has requested. A removal still makes the earlier requests for its queue stale. */
    void applyUnversionedControl(Control control) throws CommandRejectedException {
        applyControl(control);
        if (control instanceof Control.RemoveQueue
                && state.getRules().orderRules().comparesControlScopes()) {
            ControlRequests requests = state.cluster.controls;
            state.cluster.controls =
                    requests.withRequest(new ControlRequests.Request(control, requests.version(), QueueName.DEFAULT));
        }
    }

    public void applyControl(Control control) throws CommandRejectedException {
        control.accept(this);
        (control.isClusterWide() ? state.cluster.events : state.events).add(new QueueEvent.ControlApplied(control));
        pauses.completeControl(control);
    }

    @Override
    public void visit(Control.SetBudget command) throws CommandRejectedException {
        applyBudget(command.budget());
    }

    @Override
    public void visit(Control.PauseLanding command) throws CommandRejectedException {
        pauses.pauseLanding(command);
    }

    @Override
    public void visit(Control.ResumeLanding command) {
        pauses.resumeLanding(command);
    }

    @Override
    public void visit(Control.SetFreezeWindow command) throws CommandRejectedException {
        pauses.setWindow(command);
    }

    @Override
    public void visit(Control.RemoveFreezeWindow command) throws CommandRejectedException {
        pauses.removeWindow(command.name());
    }

    @Override
    public void visit(Control.LiftFreeze command) throws CommandRejectedException {
        pauses.liftFreeze(command.onlyUrgent());
    }

    @Override
    public void visit(Control.SetWorkerDrained command) throws CommandRejectedException {
        String name = command.workerName();
        if (!state.ledger.getCluster().getDrainedWorkers().contains(name)
                && state.ledger.getSessions().stream()
                        .noneMatch(session -> session.workerName().equals(name))) {
            throw new CommandRejectedException(UNKNOWN_WORKER, "worker " + name + " has no open session");
        }
        state.ledger.getCluster().setWorkerDrained(name, command.drained());
    }

    @Override
    public void visit(Control.SetChangeUrgent command) throws CommandRejectedException {
        verdicts.getMoves().setUrgent(state.requirePendingOrHeldChange(command.change()), command.urgent());
    }

    @Override
    public void visit(Control.ResolveRollback command) throws CommandRejectedException {
        state.mainline.resolveRollback(command);
    }

    @Override
    public void visit(Control.QuarantineTest command) throws CommandRejectedException {
        PatternQueues.requireBranch(state);
        testQuarantines.quarantineTest(command);
    }

    @Override
    public void visit(Control.EndTestQuarantine command) throws CommandRejectedException {
        testQuarantines.endQuarantine(command.test());
    }

    @Override
    public void visit(Control.RequireConfirmation command) {
        verdicts.getConfirmations().requireConfirmation();
    }

    @Override
    public void visit(Control.ConfirmChanges command) {
        verdicts.getConfirmations().confirmChanges(command.changes());
    }

    @Override
    public void visit(Control.SetQueue command) throws CommandRejectedException {
        new QueueRegistry(state.cluster).setQueue(command);
    }

    @Override
    public void visit(Control.RemoveQueue command) throws CommandRejectedException {
        new QueueRegistry(state.cluster).removeQueue(command.queue(), command.onlyIfInherited());
    }

    private void applyBudget(int budget) throws CommandRejectedException {
        if (budget < 0) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "budget must be at least 0, got " + budget);
        }
        state.cluster.initialized = true;
        state.ledger.getCluster().setBudget(budget);
    }
}

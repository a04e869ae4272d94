package io.mergeq.core.queue;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_WORKER;

import io.mergeq.core.Internal;
import io.mergeq.core.QueueState;
import io.mergeq.core.RulesVersion;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import java.util.List;

/** Applies operator controls. Each use emits an event that names its actor. */
@Internal
public final class ControlManager implements Control.Visitor<CommandRejectedException> {
    private final QueueState state;
    private final VerdictManager verdicts;

    public ControlManager(QueueState state, VerdictManager verdicts) {
        this.state = state;
        this.verdicts = verdicts;
    }

    public void initializeQueue(int budget) throws CommandRejectedException {
        if (!state.initialized) {
            applyBudget(budget);
            state.events.add(new QueueEvent.QueueInitialized(budget));
        }
    }

    public void applyRequest(Command.ApplyControl request) throws CommandRejectedException {
        List<Command.ApplyControl> laterRequests = state.controls.getRequestsAfter(request.observedVersion());
        int repetitionIndex = laterRequests.indexOf(request);
        // An equal request may be another client's, so it is a repetition only while its setting still holds.
        if (repetitionIndex >= 0 && state.rulesVersion < RulesVersion.V4) {
            return;
        }
        String settingName = request.control().getSettingName();
        for (Command.ApplyControl later : laterRequests.subList(repetitionIndex + 1, laterRequests.size())) {
            if (later.control().getSettingName().equals(settingName)) {
                throw new CommandRejectedException(
                        Rejection.Reason.STALE_CONTROL,
                        settingName + " was set by " + later.control().actor() + " after control_version "
                                + request.observedVersion());
            }
        }
        if (repetitionIndex < 0) {
            applyControl(request.control());
            state.controls = state.controls.withRequest(request);
        }
    }

    public void applyControl(Control control) throws CommandRejectedException {
        control.accept(this);
        state.events.add(new QueueEvent.ControlApplied(control));
    }

    @Override
    public void visit(Control.SetBudget command) throws CommandRejectedException {
        applyBudget(command.budget());
    }

    @Override
    public void visit(Control.PauseLanding command) {
        state.controls = state.controls.withLandingPause(
                new LandingPause(command.actor(), command.reason(), state.timeMs, command.allowUrgent()));
        state.graph.orderStale = true;
        state.graph.getChanges().stream().filter(PendingChange::isPrioritized).forEach(verdicts::scheduleEvaluation);
    }

    @Override
    public void visit(Control.ResumeLanding command) {
        state.controls = state.controls.withLandingPause(null);
        state.graph.getChanges().forEach(verdicts::scheduleEvaluation);
    }

    @Override
    public void visit(Control.SetWorkerDrained command) throws CommandRejectedException {
        String name = command.workerName();
        if (!state.ledger.getDrainedWorkers().contains(name)
                && state.ledger.getSessions().stream()
                        .noneMatch(session -> session.workerName().equals(name))) {
            throw new CommandRejectedException(UNKNOWN_WORKER, "worker " + name + " has no open session");
        }
        state.ledger.setWorkerDrained(name, command.drained());
    }

    @Override
    public void visit(Control.SetChangeUrgent command) throws CommandRejectedException {
        verdicts.getMoves().setUrgent(state.requirePendingOrHeldChange(command.change()), command.urgent());
    }

    private void applyBudget(int budget) throws CommandRejectedException {
        if (budget < 0) {
            throw new CommandRejectedException(INVALID_ARGUMENT, "budget must be at least 0, got " + budget);
        }
        state.initialized = true;
        state.ledger.setBudget(budget);
    }
}

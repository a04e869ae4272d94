package io.mergeq.core.managers;

import static io.mergeq.core.command.Rejection.Reason.INVALID_ARGUMENT;
import static io.mergeq.core.command.Rejection.Reason.UNKNOWN_WORKER;

import io.mergeq.core.builds.TestQuarantineManager;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.CommandRejectedException;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.Internal;
import io.mergeq.core.model.LandingPause;
import io.mergeq.core.model.LandingPauses;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.state.ControlRequests;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueState;
import io.mergeq.core.verdicts.VerdictManager;
import java.util.List;
import java.util.Objects;

/** Applies operator controls. Each use emits an event that names its actor. */
@Internal
public final class ControlManager implements Control.Visitor<CommandRejectedException> {
    private final QueueState state;
    private final VerdictManager verdicts;
    private final TestQuarantineManager testQuarantines;

    public ControlManager(QueueState state, VerdictManager verdicts, TestQuarantineManager testQuarantines) {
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
        List<ControlRequests.Request> laterRequests =
                state.cluster.controls.getRequestsAfter(request.observedVersion());
        int repetitionIndex = laterRequests.indexOf(request);
        // An equal request may be another client's, so it is a repetition only while its setting still holds.
        if (repetitionIndex >= 0 && !state.getRules().orderRules().rejectsUndoneRequests()) {
            return;
        }
        for (ControlRequests.Request later : laterRequests.subList(repetitionIndex + 1, laterRequests.size())) {
            if (later.hasSameSetting(request)) {
                throw new CommandRejectedException(
                        Rejection.Reason.STALE_CONTROL,
                        control.getSettingName() + " was set by "
                                + later.control().actor() + " after control_version " + request.observedVersion());
            }
        }
        if (repetitionIndex < 0) {
            applyControl(control);
            state.cluster.controls = state.cluster.controls.withRequest(request);
        }
    }

    public void applyControl(Control control) throws CommandRejectedException {
        control.accept(this);
        (control.isClusterWide() ? state.cluster.events : state.events).add(new QueueEvent.ControlApplied(control));
        if (isOverridden(control)) {
            emitEffectivePause(control.actor());
        }
    }

    /** Replaces the pauses of a pattern's queue, after a control of the pattern by {@code actor}. */
    void inheritPauses(LandingPauses pauses, String actor) {
        LandingPause previous = state.getLandingPause();
        setPauses(pauses);
        if (!Objects.equals(previous, state.getLandingPause())) {
            emitEffectivePause(actor);
        }
    }

    /** Returns whether a pause of another scope is in effect after {@code control}, whose event alone would then misstate the queue. */
    private boolean isOverridden(Control control) {
        LandingPause effective = state.getLandingPause();
        return control instanceof Control.PauseLanding pause
                ? !createPause(pause).equals(effective)
                : control instanceof Control.ResumeLanding && effective != null;
    }

    private void emitEffectivePause(String resumingActor) {
        LandingPause pause = state.getLandingPause();
        state.events.add(new QueueEvent.ControlApplied(
                pause == null
                        ? new Control.ResumeLanding(resumingActor)
                        : new Control.PauseLanding(pause.reason(), pause.actor(), pause.allowUrgent())));
    }

    private LandingPause createPause(Control.PauseLanding command) {
        return new LandingPause(command.actor(), command.reason(), state.getTimeMs(), command.allowUrgent());
    }

    private void setPauses(LandingPauses pauses) {
        state.controls = state.controls.withPauses(pauses);
        if (state.getLandingPause() == null) {
            state.graph.getChanges().forEach(verdicts::scheduleEvaluation);
        } else {
            state.graph.orderStale = true;
            state.graph.getChanges().stream()
                    .filter(PendingChange::isPrioritized)
                    .forEach(verdicts::scheduleEvaluation);
        }
    }

    @Override
    public void visit(Control.SetBudget command) throws CommandRejectedException {
        applyBudget(command.budget());
    }

    @Override
    public void visit(Control.PauseLanding command) {
        LandingPauses pauses = state.controls.pauses();
        LandingPause pause = createPause(command);
        setPauses(command.allQueues() ? pauses.withAllQueues(pause) : pauses.withOwn(pause));
    }

    @Override
    public void visit(Control.ResumeLanding command) {
        setPauses(command.allQueues() ? state.controls.pauses().withAllQueues(null) : LandingPauses.NONE);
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

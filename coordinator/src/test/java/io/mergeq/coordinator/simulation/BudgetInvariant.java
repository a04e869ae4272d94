package io.mergeq.coordinator.simulation;

import static com.google.common.base.Verify.verify;

import io.mergeq.core.command.Control;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.event.Transition;

/** P3: the builds that run on workers never exceed the budget, and each of them holds a committed slot. */
final class BudgetInvariant implements Invariant {
    private final Observations observed;
    private int requestedBudget;
    private int effectiveBudget;

    BudgetInvariant(Observations observed) {
        this.observed = observed;
    }

    @Override
    public void checkCommittedEvent(QueueEvent event) {
        if (event instanceof QueueEvent.QueueInitialized initialized) {
            requestedBudget = initialized.budget();
        } else if (event instanceof QueueEvent.ControlApplied applied
                && applied.control() instanceof Control.SetBudget changed) {
            requestedBudget = changed.budget();
        }
    }

    @Override
    public void checkTransition(Transition transition) {
        effectiveBudget = Math.max(requestedBudget, Math.min(effectiveBudget, observed.chargedBuilds.size()));
        for (Execution execution : observed.runningExecutions) {
            verify(observed.chargedBuilds.contains(execution.request.id()), "P3: %s runs without a slot", execution);
        }
    }

    @Override
    public void checkState() {
        verify(
                observed.runningExecutions.size() <= effectiveBudget,
                "P3: %s exceed the budget of %s",
                observed.runningExecutions,
                effectiveBudget);
    }
}

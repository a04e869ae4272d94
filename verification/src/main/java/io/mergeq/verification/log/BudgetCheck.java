package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;

/** P3, as the coordinator's ledger records it. */
final class BudgetCheck implements PromiseCheck {
    private final LogState state;
    private final boolean isFixed;
    private int budget;

    /** Creates a check that starts from {@code budget}, which the log may replace unless {@code isFixed}. */
    BudgetCheck(LogState state, int budget, boolean isFixed) {
        this.state = state;
        this.budget = budget;
        this.isFixed = isFixed;
    }

    @Override
    public Promise getPromise() {
        return new Promise("P3", "Running plus cancelling builds never exceed the budget");
    }

    @Override
    public void onEvent(LogEvent event) {
        if (event instanceof LogEvent.QueueInitialized initialized) {
            setBudget(initialized.budget());
        } else if (event instanceof LogEvent.BudgetChanged changed) {
            setBudget(changed.budget());
        } else if (event instanceof LogEvent.JobStarted started) {
            requireTrue(state.chargedSlotCount < budget, "run %s exceeds the budget of %d", started.run(), budget);
        }
    }

    @Override
    public void onBuildFunded(LoggedBuild build) {
        requireTrue(state.chargedSlotCount < budget, "build %s exceeds the budget of %d", build, budget);
    }

    private void setBudget(int newBudget) {
        requireTrue(!isFixed || newBudget == budget, "budget %d differs from the workload's %d", newBudget, budget);
        budget = newBudget;
    }
}

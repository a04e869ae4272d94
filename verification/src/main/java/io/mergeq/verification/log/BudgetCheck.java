package io.mergeq.verification.log;

import static io.mergeq.verification.log.ViolationException.requireTrue;

import io.mergeq.api.events.LogEvent;
import java.util.Objects;

/** P3, as the coordinator's ledger records it. */
final class BudgetCheck implements PromiseCheck {
    private final LogState state;
    private final boolean isFixed;

    /** Creates a check that lets the log replace the budget unless {@code isFixed}. */
    BudgetCheck(LogState state, boolean isFixed) {
        this.state = state;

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
            requireFreeSlot("run", started.run());
        } else if (event instanceof LogEvent.QueueSet set) {
            state.cluster.maxSlotsByQueue.put(
                    set.name(), Objects.requireNonNullElse(set.maxSlots(), Integer.MAX_VALUE));
        }
    }

    @Override
    public void onBuildFunded(LoggedBuild build) {
        requireFreeSlot("build", build.id);
    }

    private void requireFreeSlot(String noun, String id) {
        int budget = state.cluster.budget;
        requireTrue(state.cluster.chargedSlotCount < budget, "%s %s exceeds the budget of %d", noun, id, budget);
        int maxSlots = state.cluster.maxSlotsByQueue.getOrDefault(state.name.value(), Integer.MAX_VALUE);
        requireTrue(state.chargedSlotCount < maxSlots, "%s %s exceeds the max_slots of %d", noun, id, maxSlots);
    }

    private void setBudget(int newBudget) {
        int budget = state.cluster.budget;
        requireTrue(!isFixed || newBudget == budget, "budget %d differs from the workload's %d", newBudget, budget);
        state.cluster.budget = newBudget;
    }
}

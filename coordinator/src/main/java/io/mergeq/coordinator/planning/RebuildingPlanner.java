package io.mergeq.coordinator.planning;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.Planner;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A planner that is discarded when it throws, and rebuilt from replicated state when it is next needed. Every coordinator
 * passes its planner the same transitions, so a defect in a planner or in its construction would otherwise stop all of
 * them, and again at each replay of the log.
 */
final class RebuildingPlanner implements Planner {
    static final long RETRY_DELAY_MS = 1_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(RebuildingPlanner.class);

    private final Supplier<Planner> factory;
    private @Nullable Planner delegate;
    private @Nullable SlotAllowance allowance;
    private SlotDemand demand = SlotDemand.NONE;
    private long nextRoundAtMs = Long.MAX_VALUE;

    RebuildingPlanner(Supplier<Planner> factory) {
        this.factory = factory;
        rebuildPlanner();
    }

    void rebuildPlanner() {
        try {
            delegate = factory.get();
        } catch (RuntimeException e) {
            discardPlanner(e);
        }
    }

    @Override
    public void observeTransition(Transition transition) {

        try {
            if (delegate != null) {
                delegate.observeTransition(transition);
            }
        } catch (RuntimeException e) {
            discardPlanner(e);
        }
    }

    @Override
    public boolean prepareRound(long nowMs) {
        try {
            return delegate == null || delegate.prepareRound(nowMs);
        } catch (RuntimeException e) {
            discardPlanner(e);
            return true;
        }
    }

    @Override
    public List<Command> planRound(long nowMs) {
        try {
            Planner planner = getOrCreatePlanner();
            if (allowance != null) {
                planner.setAllowance(allowance);
            }
            List<Command> commands = planner.planRound(nowMs);
            demand = planner.getDemand();
            nextRoundAtMs = planner.getNextRoundAtMs();
            return commands;
        } catch (RuntimeException e) {
            discardPlanner(e);
            demand = SlotDemand.NONE;
            nextRoundAtMs = nowMs + RETRY_DELAY_MS;
            return List.of();
        }
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        this.allowance = allowance;
    }

    @Override
    public SlotDemand getDemand() {
        return demand;
    }

    /** Returns the time that the latest round requested. */
    @Override
    public long getNextRoundAtMs() {
        return nextRoundAtMs;
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return getOrCreatePlanner().getLandProbability(change);
    }

    private Planner getOrCreatePlanner() {
        if (delegate == null) {
            delegate = factory.get();
        }
        return delegate;
    }

    private void discardPlanner(RuntimeException cause) {
        LOGGER.error("The planner failed, and will be rebuilt from replicated state", cause);
        delegate = null;
    }
}

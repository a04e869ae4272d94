package io.mergeq.coordinator.control;

import io.mergeq.core.Command;
import io.mergeq.core.PendingChange;
import io.mergeq.core.Transition;
import io.mergeq.planner.Planner;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A planner that is rebuilt from replicated state when it throws. Every coordinator passes its planner the same
 * transitions, so a defect in a planner would otherwise stop all of them, and again at each replay of the log.
 */
final class RebuildingPlanner implements Planner {
    private static final long RETRY_DELAY_MS = 1_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(RebuildingPlanner.class);

    private final Supplier<Planner> factory;
    private Planner delegate;
    private long retryAtMs = Long.MAX_VALUE;

    RebuildingPlanner(Supplier<Planner> factory) {
        this.factory = factory;
        this.delegate = factory.get();
    }

    void rebuildPlanner() {
        delegate = factory.get();
    }

    @Override
    public void observeTransition(Transition transition) {
        try {
            delegate.observeTransition(transition);
        } catch (RuntimeException e) {
            LOGGER.error("Rebuilding the planner, which failed to observe a transition", e);
            rebuildPlanner();
        }
    }

    @Override
    public List<Command> planRound(long nowMs) {
        retryAtMs = Long.MAX_VALUE;
        try {
            return delegate.planRound(nowMs);
        } catch (RuntimeException e) {
            LOGGER.error("Rebuilding the planner, which failed to plan a round", e);
            rebuildPlanner();
            retryAtMs = nowMs + RETRY_DELAY_MS;
            return List.of();
        }
    }

    @Override
    public long getNextRoundAtMs() {
        return Math.min(retryAtMs, delegate.getNextRoundAtMs());
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return delegate.getLandProbability(change);
    }
}

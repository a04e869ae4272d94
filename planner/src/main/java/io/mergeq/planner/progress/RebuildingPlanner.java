package io.mergeq.planner.progress;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.planner.Planner;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.SlotDemand;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A planner that is discarded when it throws, and rebuilt from replicated state when it is next needed. Every coordinator
 * passes its planner the same transitions, so a defect in a planner or in its construction would otherwise stop all of
 * them, and again at each replay of the log. That holds for an {@link Error} too, such as a stack overflow.
 */
public final class RebuildingPlanner implements Planner {
    static final long RETRY_DELAY_MS = 1_000;

    private final Supplier<Planner> factory;
    private final Consumer<Throwable> failureListener;
    private @Nullable Planner delegate;
    private @Nullable SlotAllowance allowance;
    private boolean isSlotAwaited;
    private SlotDemand demand = SlotDemand.NONE;
    private long nextRoundAtMs = Long.MAX_VALUE;
    private long retryAtMs = Long.MIN_VALUE;

    public RebuildingPlanner(Supplier<Planner> factory, Consumer<Throwable> failureListener) {
        this.factory = factory;
        this.failureListener = failureListener;
        rebuildPlanner();
    }

    public void rebuildPlanner() {
        try {
            delegate = factory.get();
        } catch (RuntimeException | Error e) {
            discardPlanner(e);
        }
    }

    @Override
    public void observeTransition(Transition transition) {
        try {
            if (delegate != null) {
                delegate.observeTransition(transition);
            }
        } catch (RuntimeException | Error e) {
            discardPlanner(e);
        }
    }

    @Override
    public boolean prepareRound(long nowMs) {
        try {
            return delegate == null || delegate.prepareRound(nowMs);
        } catch (RuntimeException | Error e) {
            discardPlanner(e);
            return true;
        }
    }

    @Override
    public List<Command> planRound(long nowMs) {
        if (delegate == null && nowMs < retryAtMs) {
            return List.of();
        }
        try {
            Planner planner = getOrCreatePlanner();
            if (allowance != null) {
                planner.setAllowance(allowance);
            }
            planner.setSlotAwaited(isSlotAwaited);
            List<Command> commands = planner.planRound(nowMs);
            demand = planner.getDemand();
            nextRoundAtMs = planner.getNextRoundAtMs();
            return commands;
        } catch (RuntimeException | Error e) {
            discardPlanner(e);
            demand = SlotDemand.NONE;
            retryAtMs = nowMs + RETRY_DELAY_MS;
            nextRoundAtMs = retryAtMs;
            return List.of();
        }
    }

    @Override
    public void setAllowance(SlotAllowance allowance) {
        this.allowance = allowance;
    }

    @Override
    public void setSlotAwaited(boolean isSlotAwaited) {
        this.isSlotAwaited = isSlotAwaited;
    }

    /** The holds of a discarded policy remain for its successor. */
    @Override
    public boolean verifiesChanges() {
        return delegate == null || delegate.verifiesChanges();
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

    private void discardPlanner(Throwable cause) {
        delegate = null;
        failureListener.accept(cause);
    }
}

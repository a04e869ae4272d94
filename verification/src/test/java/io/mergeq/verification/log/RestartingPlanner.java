package io.mergeq.verification.log;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.Policy;
import java.util.List;

/** Replaces its policy at intervals with one that knows only the queue's state, as a new leader does. */
final class RestartingPlanner implements Planner {

    private final QueueView queue;
    private final Policy laterPolicy;
    private final long intervalMs;
    private Planner planner;
    private long restartAtMs;

    RestartingPlanner(QueueView queue, Policy laterPolicy, long intervalMs) {
        this.intervalMs = intervalMs;
        this.restartAtMs = intervalMs;
        this.queue = queue;
        this.laterPolicy = laterPolicy;
        this.planner = Policy.DEFAULT.createPlanner(queue, List.of());
    }

    @Override
    public void observeTransition(Transition transition) {
        planner.observeTransition(transition);
    }

    @Override
    public List<Command> planRound(long nowMs) {
        if (nowMs >= restartAtMs) {
            restartAtMs = nowMs + intervalMs;
            planner = laterPolicy.createPlanner(queue, List.of());
        }
        return planner.planRound(nowMs);
    }

    @Override
    public long getNextRoundAtMs() {
        return planner.getNextRoundAtMs();
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return planner.getLandProbability(change);
    }

    @Override
    public boolean verifiesChanges() {
        return planner.verifiesChanges();
    }
}

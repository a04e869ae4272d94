package io.mergeq.benchmarks.planner;

import io.mergeq.core.command.Command;
import io.mergeq.core.event.Transition;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.Planner;
import io.mergeq.planner.baseline.BestFirstPlanner;
import java.util.List;

/** The policy {@code best-first} with no state between rounds: a baseline, and an oracle for incremental updates. */
record RecomputingPlanner(QueueView queue) implements Planner {
    static final String NAME = "recomputing";

    @Override
    public void observeTransition(Transition transition) {}

    @Override
    public List<Command> planRound(long nowMs) {
        return new BestFirstPlanner(queue).planRound(nowMs);
    }

    @Override
    public double getLandProbability(PendingChange change) {
        return new BestFirstPlanner(queue).getLandProbability(change);
    }
}

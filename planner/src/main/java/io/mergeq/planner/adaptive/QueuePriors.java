package io.mergeq.planner.adaptive;

import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;
import java.util.List;

/** What one queue has learned from its final changes. It outlasts an {@link AdaptivePlanner}. */
public final class QueuePriors {
    final FailurePriors failures = new FailurePriors();
    final DurationPrior durations = new DurationPrior();
    final LatencyWindow latencies = new LatencyWindow();

    /** {@code recentOutcomes} are oldest first. */
    public QueuePriors(List<ChangeOutcome> recentOutcomes) {
        recentOutcomes.forEach(this::learnOutcome);
    }

    public FailurePriors getFailures() {
        return failures;
    }

    void learnOutcome(ChangeOutcome outcome) {
        failures.learnOutcome(outcome);
        durations.learnOutcome(outcome);
        latencies.learnOutcome(outcome);
    }
}

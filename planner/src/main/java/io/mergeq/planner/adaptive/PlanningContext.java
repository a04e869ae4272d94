package io.mergeq.planner.adaptive;

import io.mergeq.core.state.QueueView;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.SlotAllowance;
import io.mergeq.planner.prior.CancellationPrior;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;
import io.mergeq.planner.verdict.FailureAssessor;
import java.util.function.Supplier;

/** The parts of one planner that the evaluation of a head reads. */
record PlanningContext(
        QueueView queue,
        Supplier<SlotAllowance> allowances,
        HeadGraph graph,
        DelayCostModel costs,
        FailurePriors priors,
        DurationPrior durations,
        CancellationPrior cancellations,
        FailureAssessor assessor,
        StallHistory stalls,
        PlannerParameters parameters) {

    SlotAllowance getAllowance() {
        return allowances.get();
    }
}

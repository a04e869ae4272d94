package io.mergeq.planner.adaptive;

import io.mergeq.core.QueueView;
import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.prior.DurationPrior;
import io.mergeq.planner.prior.FailurePriors;

/** The parts of one planner that the evaluation of a head reads. */
record PlanningContext(
        QueueView queue,
        HeadGraph graph,
        DelayCostModel costs,
        FailurePriors priors,
        DurationPrior durations,
        PlannerParameters parameters) {}

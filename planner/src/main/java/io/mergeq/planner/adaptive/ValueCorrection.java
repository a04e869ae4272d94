package io.mergeq.planner.adaptive;

import io.mergeq.planner.FeatureWeights;
import io.mergeq.planner.PlannerParameters;

/**
 * A fitted factor on the values of one head's builds, for the effects that {@link BuildValuation} does not model. It is log-linear in
 * features of the head and the queue. Each feature is bounded, and scaled to a mean near 0 and a spread near 1.
 */
final class ValueCorrection {
    private final PlannerParameters parameters;
    private final FeatureWeights features;
    private final double pathSum;
    private final double hedgeSum;

    ValueCorrection(Head head, Head[] dependencies, PlanningContext context, long nowMs) {
        double scaleMs = context.costs().getTimeScaleMs();
        double uncertainty = 1e-9;
        double waitMs = 0;
        for (Head dependency : dependencies) {
            double share = Bounds.min(dependency.getLandProbability(), 1 - dependency.getLandProbability());
            uncertainty += share;
            waitMs += share * Bounds.clamp(dependency.nextResultAtMs - nowMs, 0, scaleMs);
        }
        double load = (context.graph().getHeads().size() + 1.0)
                / context.getAllowance().getCapacity();
        this.parameters = context.parameters();
        this.features = new FeatureWeights(
                /* bias= */ 1,
                /* age= */ 1.3 * Bounds.min(2, (nowMs - head.queuedAtMs) / scaleMs - 1),
                /* duration= */ Bounds.clamp(5 * (head.durationMs / scaleMs - 1), -2, 2),
                /* dependencies= */ Bounds.min(2, (Math.log1p(dependencies.length) - 2.5) / 1.5),
                /* dependents= */ Bounds.min(2, (Math.log1p(head.dependentCount) - 2) / 1.5),
                /* targets= */ Bounds.min(3, Math.log(head.targetCount) - 1),
                /* uncertainty= */ Bounds.min(2, 2 * Math.sqrt(uncertainty) - 1),
                /* evidenceWait= */ 3 * waitMs / uncertainty / scaleMs - 1.5,
                /* suspicion= */ 4 * Math.sqrt(Bounds.max(0, Bounds.min(head.attributedRisk, 1 - head.attributedRisk))),
                /* rejectable= */ head.rejectable ? 3 : 0,
                /* hasResult= */ head.change.getConclusiveBuilds().isEmpty() ? -1 : 1,
                /* load= */ Bounds.clamp(2.5 * Math.log(load), -2, 2),
                /* opaque= */ context.priors().areFailuresOpaque() ? 2 : 0,
                /* stacked= */ (head.parent == null ? 0 : 1.5) - (head.children.isEmpty() ? 0 : 1.5),
                /* doubt= */ 0,
                /* doubtLoad= */ 0,
                /* doubtAge= */ 0);
        this.pathSum = parameters.path().computeDotProduct(features);
        this.hedgeSum = parameters.hedge().computeDotProduct(features);
    }

    double getPathFactor(CandidatePath path) {
        return path.runningCount == 0
                ? computeFactor(pathSum, parameters.path(), 1 - path.probability)
                : computeFactor(hedgeSum, parameters.hedge(), 1 - path.probability);
    }

    double getProbeFactor(ProbeDesign probe) {
        return computeFactor(
                parameters.probe().computeDotProduct(features), parameters.probe(), probe.inclusionProbability());
    }

    private double computeFactor(double headSum, FeatureWeights weights, double doubt) {
        double doubtWeight =
                weights.doubt() + weights.doubtLoad() * features.load() + weights.doubtAge() * features.age();
        return Math.exp(headSum + (3 * doubt - 1) * doubtWeight);
    }
}

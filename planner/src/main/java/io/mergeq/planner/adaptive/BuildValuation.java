package io.mergeq.planner.adaptive;

import io.mergeq.planner.PlannerParameters;
import io.mergeq.planner.inference.ChangeBelief;
import java.util.List;

/**
 * Values builds of one head on a common scale: the expected delay cost that a build saves per unit of wasted slot time.
 *
 * <p>A build saves delay in two ways. It may be the one that decides its head; then starting it now instead of a moment
 * later saves the head's delay rate at its finish time. And it may reveal that the head does not land; then the
 * dependents can start their deciding builds that much sooner, and save their delay rate one build later. Both gains
 * shrink with every build of the head that already runs, so builds are valued in the order in which they are added.
 */
final class BuildValuation {
    private static final double MAX_HEDGE_NEED = 0.7;
    private static final double MIN_UNCERTAINTY = 1e-4;

    private final Head head;
    private final PlannerParameters parameters;
    private final double decisionRate;
    private final double maxThroughputRate;
    private final double informationRate;
    private final double defectUncertainty;
    private final double conflictUncertainty;

    private final double soundProbability;
    private final double flakeProbability;
    private final double confirmationNeed;
    private final boolean isUncertain;

    /** The probability that none of the dependencies that are likely to land fails a build. */
    private double baseConclusiveProbability = 1;

    // The probabilities that the builds added so far detect a defect, and a conflict.
    private double defectDetection;
    private double conflictDetection;

    private double expectedResultCount;

    BuildValuation(Head head, Head[] dependencies, DelayCostModel costs, PlannerParameters parameters, long nowMs) {
        this.head = head;
        this.parameters = parameters;
        head.conflictDetection = 0;
        ChangeBelief belief = head.belief;
        double scaleMs = costs.getTimeScaleMs();
        // The probability that the head is neither withdrawn nor failed with its stack parent.
        double relevance = (1 - head.cancelProbability) * (head.parent == null ? 1 : head.parent.getLandProbability());
        this.maxThroughputRate = relevance * parameters.throughputRate() * head.delayCurve.backlogDiscount;
        double finishMs = nowMs + head.durationMs;
        this.decisionRate = relevance * costs.getDecisionRate(head, finishMs);
        this.informationRate =
                relevance * costs.getInformationRate(head, finishMs + parameters.informationLookahead() * scaleMs);

        head.informationRate = informationRate;
        double suspicion = parameters.suspicionWeight() * Bounds.min(head.attributedRisk, 1 - head.attributedRisk);
        double defect = belief.getUntestedDefectProbability();
        this.isUncertain =
                !head.rejectable && suspicion + defect + belief.getUntestedConflictProbability() > MIN_UNCERTAINTY;
        this.defectUncertainty = isUncertain ? defect + suspicion * (1 - belief.getConflictShare()) : 0;
        this.conflictUncertainty = isUncertain
                ? parameters.conflictWeight()
                        * (belief.getUntestedConflictProbability() + suspicion * belief.getConflictShare())
                : 0;
        this.soundProbability = belief.getSoundProbability();
        this.flakeProbability = belief.getFlakeProbability();

        this.confirmationNeed = parameters.confirmationWeight()
                * (defect + belief.getUntestedConflictProbability())
                / (1.01 - head.attributedRisk);
        if (isUncertain) {
            for (Head dependency : dependencies) {
                baseConclusiveProbability *= dependency.isLikelyToLand() ? 1 - head.estimateExposure(dependency) : 1;
            }
        }
    }

    /** Creates a path that omits {@code excluded}, of a head that has the {@code unlikely} dependencies. */
    CandidatePath createPath(List<Head> excluded, List<Head> unlikely, long key, double score) {
        double probability = Math.exp(score);
        double conclusiveProbability = baseConclusiveProbability;
        if (isUncertain) {
            for (Head dependency : excluded) {
                conclusiveProbability /= dependency.isLikelyToLand() ? 1 - head.estimateExposure(dependency) : 1;
            }
            for (Head dependency : unlikely) {
                conclusiveProbability *=
                        PathDistribution.isExcluded(excluded, dependency) ? 1 : 1 - head.estimateExposure(dependency);
            }
        }
        double refutation = parameters.earlyRefutationShare() * (1 - probability);
        return new CandidatePath(
                excluded, key, probability, Bounds.min(1, conclusiveProbability) * Bounds.max(0, 1 - refutation));
    }

    /** Returns the value of one more build of {@code path}. */
    double getPathValue(CandidatePath path) {
        double decidingProbability = Math.pow(path.probability, parameters.pathExponent()) * getNeedProbability(path);

        double throughputRate = maxThroughputRate * Math.pow(decidingProbability, parameters.throughputExponent());
        return (decidingProbability * (decisionRate + throughputRate)
                        + getRevealedProbability(path.conclusiveProbability, 1) * informationRate)
                / (1 - decidingProbability + parameters.minWasteShare());
    }

    /** Returns the value of a build that cannot pass, and so only reveals whether the head lands. */
    double getInformationValue(double conclusiveProbability) {
        return getRevealedProbability(conclusiveProbability, 1) * informationRate;
    }

    double getProbeValue(ProbeDesign probe) {
        double revealed = getRevealedProbability(
                probe.conclusiveProbability(), parameters.probeConflictWeight() * probe.conflictCoverage());
        return parameters.probeWeight() * revealed * informationRate
                + parameters.poolWeight()
                        * probe.pooledValue()
                        * probe.conclusiveProbability()
                        * head.getLandProbability();
    }

    /** Records a build that exercises {@code conflictCoverage} of the head's conflicts. */
    void addBuild(double conclusiveProbability, double conflictCoverage) {
        // The same dependencies tend to fail every build of a head, so only a clearer build adds detection.
        defectDetection = Bounds.max(defectDetection, conclusiveProbability);
        conflictDetection = Bounds.max(conflictDetection, conclusiveProbability * conflictCoverage);
        expectedResultCount += conclusiveProbability;
        head.conflictDetection = conflictDetection;
    }

    /** Returns the probability that the builds added so far do not decide the head, given that {@code path} holds. */
    private double getNeedProbability(CandidatePath path) {
        if (path.failed) {
            return path.runningCount == 0 ? soundProbability : 0;
        }
        if (path.failingCount >= 2 && path.runningCount >= path.missingFailureCount) {
            return path.runningCount == 0 ? soundProbability : 0;
        }
        if (path.runningCount < path.missingFailureCount) {
            // Otherwise it is funded only once the dependencies are final, while the dependents wait.
            return 1;
        }
        if (path.runningCount < path.missingPassCount) {
            return path.runningCount == 0
                    ? 1
                    : Bounds.min(1, soundProbability + head.belief.getIntermittentProbability());
        }
        if (head.initialPassCount > 1
                && path.runningCount >= path.missingPassCount + head.initialPassCount - 2 - path.failureCount) {
            // Further builds would let an intermittent defect collect its passes more easily.
            return 0;
        }
        // A hedge is needed if every running build flakes, or to confirm the first failure of an unsound head.
        double flakeNeed = parameters.flakeWeight() * (1 + soundProbability) / 2;
        for (int count = path.runningCount - path.missingPassCount; count >= 0; count--) {
            flakeNeed *= flakeProbability * path.missingPassCount;
        }
        return Bounds.min(
                MAX_HEDGE_NEED,
                flakeNeed
                        + (path.runningCount == 1
                                ? confirmationNeed * Bounds.clamp(2 - expectedResultCount, 0, 1)
                                : 0));
    }

    /** Returns the probability that only a further build would correct the dependents' guess about this head. */
    private double getRevealedProbability(double conclusiveProbability, double conflictCoverage) {
        return defectUncertainty * Bounds.max(0, conclusiveProbability - defectDetection)
                + conflictUncertainty * Bounds.max(0, conclusiveProbability * conflictCoverage - conflictDetection);
    }
}

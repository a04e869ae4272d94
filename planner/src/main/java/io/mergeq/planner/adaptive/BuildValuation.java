package io.mergeq.planner.adaptive;

import io.mergeq.planner.K;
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
    private static final double MIN_UNCERTAINTY = 1e-4;

    /** A path that the model cannot explain, such as one that does not merge, waits after this many failures. */
    private static final int MAX_SPECULATIVE_FAILURES = 4;

    private final Head head;
    private final ChangeBelief belief;
    private final double decisionRate;
    private double relevance;
    private final double informationRate;
    private final double suspicionUncertainty;
    private final boolean isUncertain;
    private double allIncludedClarity = 1;

    /** The probabilities that the builds added so far leave a defect, or a conflict, undetected. */
    private double defectMissProbability = 1;

    private double conflictMissProbability = 1;
    private double expectedResultCount;

    BuildValuation(Head head, DelayCostModel costs, long nowMs) {
        this.head = head;
        this.belief = head.belief;
        double scaleMs = costs.getTimeScaleMs();
        relevance = (1 - head.cancelProbability) * (head.parent == null ? 1 : head.parent.getLandProbability());
        relevance *= Math.pow(scaleMs / head.durationMs, Math.log(K.durationPower));
        double finishMs = nowMs + head.durationMs;
        this.decisionRate = relevance * costs.getDecisionRate(head, finishMs + K.lookahead * scaleMs);
        this.informationRate =
                relevance * K.infoWeight * costs.getInformationRate(head, finishMs + K.infoHorizon * scaleMs);
        double blame = belief.getBlameProbability();
        this.suspicionUncertainty = K.suspectInfo * Math.min(blame, 1 - blame);
        this.isUncertain = !head.isRejectable()
                && suspicionUncertainty
                                + belief.getUntestedDefectProbability()
                                + belief.getUntestedConflictProbability()
                        > MIN_UNCERTAINTY;
        if (isUncertain) {
            for (Head dependency : head.dependencies) {
                allIncludedClarity *= getHarmlessProbability(dependency);
            }
        }
    }

    FundedPath createPath(List<Head> excluded, double probability) {
        double clarity = allIncludedClarity;
        if (isUncertain) {
            for (Head dependency : excluded) {
                clarity /= getHarmlessProbability(dependency);
            }
        }
        return new FundedPath(excluded, probability, Math.min(1, clarity) * (1 - K.refuteShare * (1 - probability)));
    }

    /** Returns whether a conflict of the head could go undetected although the builds added so far finish. */
    boolean mayMissConflict() {
        return isUncertain && conflictMissProbability > 0.3;
    }

    /** Returns the value of one more build of {@code path}. */
    double getPathValue(FundedPath path) {
        if (path.decided) {
            return 0;
        }
        if (path.runningCount == 0 && !path.failed && head.oldest) {
            // No starvation: every change becomes the oldest, and then only this build can decide it.
            return Double.MAX_VALUE;
        }
        if (path.failureCount >= MAX_SPECULATIVE_FAILURES && !head.dependencies.isEmpty()) {
            return 0;
        }
        double decidingProbability = Math.pow(path.probability, K.gamma) * getNeedProbability(path);
        double revealed = getRevealedProbability(path.clarity)
                + K.conflictInfo
                        * (belief.getUntestedConflictProbability()
                                + suspicionUncertainty * belief.getConflictBlameShare())
                        * getDetectionGain(conflictMissProbability, path.clarity);
        return getDecisionValue(decidingProbability)
                + revealed * informationRate / (1 - decidingProbability + K.oddsFloor);
    }

    double getDecisionValue(double decidingProbability) {
        return decidingProbability
                * (decisionRate + relevance * K.floorWeight * Math.pow(decidingProbability, K.floorPower))
                / (1 - decidingProbability + K.oddsFloor);
    }

    double getProbeValue() {
        return (expectedResultCount > 0 ? K.pairCost : 1)
                * K.probe
                * getRevealedProbability(1)
                * informationRate
                / (1 + K.oddsFloor);
    }

    void addPathBuild(FundedPath path) {
        addResult(path.clarity);
        conflictMissProbability -= getDetectionGain(conflictMissProbability, path.clarity);
    }

    void addProbe() {
        addResult(1);
    }

    private void addResult(double clarity) {
        defectMissProbability -= getDetectionGain(defectMissProbability, clarity);
        expectedResultCount += clarity;
    }

    /** Returns the probability that the builds added so far do not decide the head, given that {@code path} holds. */
    private double getNeedProbability(FundedPath path) {
        if (path.failed) {
            return path.runningCount == 0 ? belief.getSoundProbability() : 0;
        }
        if (path.runningCount == 0) {
            return 1;
        }
        double sound = belief.getSoundProbability();
        boolean needsTwoFailures = sound * belief.getRepeatFlakeProbability() > K.verdict * (1 - sound);
        double confirmation = needsTwoFailures ? K.confirmNeed * (1 - sound) * getSecondResultNeed() : 0;
        return K.hedge * sound * belief.getFlakeProbability() + confirmation;
    }

    /** Returns the probability that only a further build would correct the dependents' guess about this head. */
    private double getRevealedProbability(double clarity) {
        if (!isUncertain) {
            return 0;
        }
        double defect = belief.getUntestedDefectProbability();
        double flake =
                Math.min(defect + suspicionUncertainty, belief.getFlakeProbability() * belief.getSoundProbability());
        return (defect + suspicionUncertainty * (1 - belief.getConflictBlameShare()))
                        * getDetectionGain(defectMissProbability, clarity)
                + K.ambiguity * flake * clarity * Math.min(1, expectedResultCount) * getSecondResultNeed();
    }

    private double getSecondResultNeed() {
        return Math.max(0, Math.min(1, 2 - expectedResultCount));
    }

    /** The same dependencies tend to fail every build of a head, so only a clearer build adds detection. */
    private static double getDetectionGain(double missProbability, double clarity) {
        return Math.max(0, clarity - (1 - missProbability));
    }

    private double getHarmlessProbability(Head dependency) {
        ChangeBelief other = dependency.belief;
        double untested = other.getUntestedDefectProbability() + other.getUntestedConflictProbability();
        double exposure = dependency.cancelProbability;
        if (untested > MIN_UNCERTAINTY * 10) {
            exposure += untested * belief.getSharedFraction(other);
        }
        if (other.getBlameProbability() > 0.01) {
            exposure += belief.getKnownExposure(other);
        }
        return Math.max(0.01, 1 - exposure);
    }
}

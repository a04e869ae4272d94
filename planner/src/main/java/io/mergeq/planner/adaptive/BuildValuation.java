package io.mergeq.planner.adaptive;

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
    // When a build's two gains accrue, in mean build durations after its finish.
    private static final double DECISION_LOOKAHEAD = 0.1;
    private static final double INFORMATION_LOOKAHEAD = 0.87;

    /** The gain from running a necessary build now, even with slack, instead of when slots may cost more. */
    private static final double THROUGHPUT_RATE = 3.4;

    /** Bounds the value of a build that is certain to be needed. */
    private static final double MIN_WASTE_SHARE = 0.09;

    /** The probability that a path which does not hold is refuted before its build finishes. */
    private static final double EARLY_REFUTATION_PROBABILITY = 0.25;

    // Corrections to the terms of the estimate, found by search: see journal/adaptive-policy.md.
    private static final double PATH_PROBABILITY_EXPONENT = 1.09;
    private static final double PROBE_WEIGHT = 0.78;
    private static final double CONFLICT_WEIGHT = 1.5;
    private static final double SUSPICION_WEIGHT = 0.6;
    private static final double FLAKE_WEIGHT = 2;
    private static final double CONFIRMATION_WEIGHT = 0.45;
    private static final double FALSE_POSITIVE_WEIGHT = 0.2;

    private static final double MAX_HEDGE_NEED = 0.7;
    private static final double MIN_UNCERTAINTY = 1e-4;

    /** A path that the model cannot explain, such as one that does not merge, waits after this many failures. */
    private static final int MAX_SPECULATIVE_FAILURES = 4;

    private final Head head;
    private final ChangeBelief belief;
    private final double decisionRate;
    private final double maxThroughputRate;
    private final double informationRate;
    private final double defectUncertainty;
    private final double conflictUncertainty;
    private final double falsePositiveProbability;
    private final double flakeNeed;
    private final double confirmationNeed;
    private final boolean isUncertain;
    private double allIncludedConclusiveProbability = 1;

    /** The probabilities that the builds added so far leave a defect, or a conflict, undetected. */
    private double defectMissProbability = 1;

    private double conflictMissProbability = 1;
    private double expectedResultCount;
    private double secondResultNeed = 1;
    private double falsePositiveGain;

    BuildValuation(Head head, DelayCostModel costs, long nowMs) {
        this.head = head;
        this.belief = head.belief;
        double scaleMs = costs.getTimeScaleMs();
        // The probability that the head is neither withdrawn nor failed with its stack parent.
        double relevance = (1 - head.cancelProbability) * (head.parent == null ? 1 : head.parent.getLandProbability());

        this.maxThroughputRate = relevance * THROUGHPUT_RATE * head.delayCurve.backlogDiscount;
        double finishMs = nowMs + head.durationMs;
        this.decisionRate = relevance * costs.getDecisionRate(head, finishMs + DECISION_LOOKAHEAD * scaleMs);
        this.informationRate = relevance * costs.getInformationRate(head, finishMs + INFORMATION_LOOKAHEAD * scaleMs);
        double blame = belief.getBlameProbability();
        double suspicionUncertainty = SUSPICION_WEIGHT * Bounds.min(blame, 1 - blame);
        double defect = belief.getUntestedDefectProbability();
        this.isUncertain = !head.isRejectable()
                && suspicionUncertainty + defect + belief.getUntestedConflictProbability() > MIN_UNCERTAINTY;
        this.defectUncertainty = isUncertain ? defect + suspicionUncertainty * (1 - belief.getConflictBlameShare()) : 0;
        this.conflictUncertainty = CONFLICT_WEIGHT
                * (belief.getUntestedConflictProbability() + suspicionUncertainty * belief.getConflictBlameShare());
        double flake =
                Bounds.min(defect + suspicionUncertainty, belief.getFlakeProbability() * belief.getSoundProbability());
        this.falsePositiveProbability = isUncertain ? FALSE_POSITIVE_WEIGHT * flake : 0;
        double sound = belief.getSoundProbability();
        this.flakeNeed = FLAKE_WEIGHT * sound * belief.getFlakeProbability();
        boolean needsTwoFailures =
                sound * belief.getRepeatFlakeProbability() > Head.MAX_FALSE_REJECTION_PROBABILITY * (1 - sound);
        this.confirmationNeed = needsTwoFailures ? CONFIRMATION_WEIGHT * (1 - sound) : 0;
        if (isUncertain) {
            for (int index = 0; index < head.getDependencies().length; index++) {
                allIncludedConclusiveProbability *= getHarmlessProbability(index);
            }
        }
    }

    CandidatePath createPath(List<Head> excluded, long key, double score) {
        double probability = Math.exp(score);
        double conclusiveResultProbability = allIncludedConclusiveProbability;
        if (isUncertain) {
            for (Head dependency : excluded) {
                conclusiveResultProbability /= getHarmlessProbability(head.getDependencyIndex(dependency));
            }
        }
        return new CandidatePath(
                excluded,
                key,
                probability,
                Math.exp(score * PATH_PROBABILITY_EXPONENT),
                Bounds.min(1, conclusiveResultProbability) * (1 - EARLY_REFUTATION_PROBABILITY * (1 - probability)));
    }

    /** Returns the value of one more build of {@code path}. */
    double getPathValue(CandidatePath path) {
        if (path.decided) {
            return 0;
        }
        if (path.runningCount == 0 && !path.failed && head.oldest) {
            // No starvation: every change becomes the oldest, and then only this build can decide it.
            return Double.MAX_VALUE;
        }
        if (path.failureCount >= MAX_SPECULATIVE_FAILURES && head.getDependencies().length > 0) {
            return 0;
        }
        double decidingProbability = path.correctedProbability * getNeedProbability(path);
        double revealed = getRevealedProbability(path.conclusiveResultProbability)
                + conflictUncertainty * getDetectionGain(conflictMissProbability, path.conclusiveResultProbability);
        double throughputRate = maxThroughputRate * Math.sqrt(decidingProbability);
        return (decidingProbability * (decisionRate + throughputRate) + revealed * informationRate)
                / (1 - decidingProbability + MIN_WASTE_SHARE);
    }

    double getProbeValue() {
        return PROBE_WEIGHT * getRevealedProbability(1) * informationRate / (1 + MIN_WASTE_SHARE);
    }

    /** Returns whether further builds can only lower every value. Until then, they raise the risk of a false positive. */
    boolean hasDiminishingValues() {
        return expectedResultCount >= 1;
    }

    void addPathBuild(CandidatePath path) {
        addResult(path.conclusiveResultProbability);
        conflictMissProbability -= getDetectionGain(conflictMissProbability, path.conclusiveResultProbability);
    }

    void addProbe() {
        addResult(1);
    }

    private void addResult(double conclusiveResultProbability) {
        defectMissProbability -= getDetectionGain(defectMissProbability, conclusiveResultProbability);
        expectedResultCount += conclusiveResultProbability;
        secondResultNeed = Bounds.clamp(2 - expectedResultCount, 0, 1);
        falsePositiveGain = falsePositiveProbability * Bounds.min(1, expectedResultCount) * secondResultNeed;
    }

    /** Returns the probability that the builds added so far do not decide the head, given that {@code path} holds. */
    private double getNeedProbability(CandidatePath path) {
        if (path.failed) {
            return path.runningCount == 0 ? belief.getSoundProbability() : 0;
        }
        if (path.runningCount == 0) {
            return 1;
        }
        return Bounds.min(MAX_HEDGE_NEED, flakeNeed + confirmationNeed * secondResultNeed);
    }

    /** Returns the probability that only a further build would correct the dependents' guess about this head. */
    private double getRevealedProbability(double conclusiveResultProbability) {
        return defectUncertainty * getDetectionGain(defectMissProbability, conclusiveResultProbability)
                + falsePositiveGain * conclusiveResultProbability;
    }

    /** The same dependencies tend to fail every build of a head, so only a clearer build adds detection. */
    private static double getDetectionGain(double missProbability, double conclusiveResultProbability) {
        return Bounds.max(0, conclusiveResultProbability - (1 - missProbability));
    }

    private double getHarmlessProbability(int dependencyIndex) {
        Head dependency = head.getDependencies()[dependencyIndex];
        ChangeBelief other = dependency.belief;
        double untested = other.getUntestedDefectProbability() + other.getUntestedConflictProbability();
        double exposure = dependency.cancelProbability;
        if (untested > MIN_UNCERTAINTY * 10) {
            exposure += untested * head.getSharedFraction(dependencyIndex);
        }
        if (other.getBlameProbability() > 0.01) {
            exposure += belief.getKnownExposure(other);
        }
        return Bounds.max(0.01, 1 - exposure);
    }
}

package io.mergeq.planner.adaptive;

import io.mergeq.planner.PlannerParameters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How many dependencies a probe includes, and what it is then expected to reveal.
 *
 * <p>On a busy target, a path includes so many untested pairs that one conflict hides the next. A probe therefore
 * includes a random share of the dependencies that are known to pass alone, small enough that it probably passes. The
 * probes of many heads together then form a group test, which locates several conflicts in one round.
 *
 * @param inclusionProbability the probability with which the probe includes each eligible dependency
 * @param conclusiveProbability the probability that no included dependency fails the probe
 * @param conflictCoverage the share of the head's untested conflicts that the probe exercises
 * @param pooledValue the expected information rate of the conflicts among the included dependencies that no running
 *     build will locate
 */
record ProbeDesign(
        double inclusionProbability, double conclusiveProbability, double conflictCoverage, double pooledValue) {
    static final ProbeDesign ALONE = new ProbeDesign(0, 1, 0, 0);

    /** Includes exactly the likely dependencies on the head's failing target. Unlike a path, no change on another target refutes it. */
    static final ProbeDesign REPETITION = new ProbeDesign(1, 1, 1, 0);

    /** A head with more attributed risk needs a clear result of its own, like one that has had no probe. */
    private static final double MAX_UNSUSPECTED_RISK = 0.1;

    /** The share of a stack parent's risk of not landing that is expected to affect one probe. */
    private static final double PARENT_RISK_SHARE = 0.1;

    /** The share of a dependency's risk that fails it while the probe runs, which cancels the probe. */
    private static final double REFUTATION_RISK_SHARE = 0.15;

    static ProbeDesign of(Head head, Head[] dependencies, PlannerParameters parameters) {
        double singleRisk = 0;
        double pairRisk = 1e-9;
        double uncoveredRisk = 0;
        double eligibleCount = 0;
        double ineligibleCount = 0;
        for (Head dependency : dependencies) {
            double risk = getSingleRisk(head, dependency);
            if (isEligible(dependency, risk, parameters)) {
                eligibleCount++;
                singleRisk += risk;
                uncoveredRisk += dependency.uncoveredConflictRisk
                        * head.estimateSharedFraction(dependency)
                        * dependency.informationRate;
                pairRisk += head.maskingShare
                        * (dependency.conflictRisk * head.estimateSharedFraction(dependency)
                                + dependency.attributedRisk);
            } else {
                ineligibleCount += dependency.getLandProbability();
            }
        }
        if (eligibleCount == 0) {
            return ALONE;
        }
        boolean needsOwnResult = head.finishedProbeCount == 0 || head.attributedRisk > MAX_UNSUSPECTED_RISK;
        double maxRisk = needsOwnResult ? parameters.maxFirstProbeRisk() : parameters.maxProbeRisk();
        // The solution of share * singleRisk + share^2 * pairRisk = maxRisk.
        double root = Math.sqrt(singleRisk * singleRisk + 4 * pairRisk * maxRisk);
        double share = Bounds.min(1, (root - singleRisk) / (2 * pairRisk));
        double untestedCount =
                head.belief.getUntestedConflictShare() * (dependencies.length + head.landedDependencyCount);
        return new ProbeDesign(
                share,
                Math.exp(-share * (singleRisk + share * pairRisk)),
                untestedCount > ineligibleCount ? share * (1 - ineligibleCount / untestedCount) : 0,
                share * share * uncoveredRisk * eligibleCount / (eligibleCount + ineligibleCount));
    }

    /** Draws the dependencies to include. The result is the same until another probe of {@code head} has finished. */
    List<Head> drawDependencies(Head head, Head[] dependencies, PlannerParameters parameters) {
        String target = equals(REPETITION) ? head.belief.findFailingTarget() : null;
        if (target != null) {
            return Arrays.stream(dependencies)
                    .filter(dependency -> dependency.isLikelyToLand()
                            && dependency.change.getSpec().affectsTarget(target))
                    .toList();
        }
        SplittableRandom random = new SplittableRandom(head.pathKey + head.finishedProbeCount);
        List<Head> included = new ArrayList<>();
        for (Head dependency : dependencies) {
            if (isEligible(dependency, getSingleRisk(head, dependency), parameters)
                    && random.nextDouble() < inclusionProbability) {
                included.add(dependency);
            }
        }
        return included;
    }

    private static boolean isEligible(Head dependency, double singleRisk, PlannerParameters parameters) {
        return singleRisk < parameters.maxPooledChangeRisk() && dependency.isLikelyToLand();
    }

    /** Returns the probability that {@code dependency} or a stack ancestor refutes the probe, or fails it without any conflict. */
    private static double getSingleRisk(Head head, Head dependency) {
        double risk = head.maskingShare * dependency.defectRisk * head.estimateSharedFraction(dependency)
                + dependency.cancelProbability
                + REFUTATION_RISK_SHARE * (dependency.defectRisk + dependency.conflictRisk + dependency.attributedRisk)
                + dependency.belief.getPrerequisiteProbability();
        if (dependency.attributedRisk > 0) {
            risk += dependency.attributedRisk * (1 - dependency.belief.getConflictShare());
        }
        return dependency.parent == null
                ? risk
                : risk
                        + dependency.parent.defectRisk
                        + (1 - dependency.parent.getLandProbability()) * PARENT_RISK_SHARE;
    }
}

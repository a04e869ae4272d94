package io.mergeq.planner.grouping;

/** Learns the rates of flakes, conflicts and prerequisites, each as the ratio of the inferred to the expected number. */
final class CauseRates {
    private static final double FLAKE_PRIOR_WEIGHT = 10;
    private static final double MIN_FLAKE_SCALE = 0.3;
    private static final double MAX_FLAKE_SCALE = 8;
    private static final double FLAKE_TARGET_EXPONENT = 0.35;
    private static final int MAX_FLAKY_TARGET_COUNT = 300;
    private static final double PREREQUISITE_PRIOR_WEIGHT = 1_000;
    private static final double MAX_CONFLICT_PRIOR = 0.5;
    private static final int DENSITY_CLASS_COUNT = 10;

    /** The counts lose this share with each change that enters the model. */
    private static final double DECAY = 2e-4;

    private final GroupingParameters parameters;

    // By the number of a change's partners: the inferred conflicts, and those that the prior expects in the tested
    // pairs.
    private final double[] conflictCounts = new double[DENSITY_CLASS_COUNT];
    private final double[] expectedConflictCounts = new double[DENSITY_CLASS_COUNT];

    private double flakeCount;

    /** The expected number of flakes among the failures that are not retired. In a stalled queue, those are all failures. */
    private double openFlakeCount;

    private double expectedFlakeCount;
    private double prerequisiteCount;
    private double changeCount;

    CauseRates(GroupingParameters parameters) {
        this.parameters = parameters;
    }

    void addChange() {
        changeCount += 1 - DECAY * changeCount;
        flakeCount *= 1 - DECAY;
        expectedFlakeCount *= 1 - DECAY;
        prerequisiteCount *= 1 - DECAY;
        for (int index = 0; index < DENSITY_CLASS_COUNT; index++) {
            conflictCounts[index] *= 1 - DECAY;
            expectedConflictCounts[index] *= 1 - DECAY;
        }
    }

    double computeFlakeHazard(ModeledChange change) {
        double scale = (flakeCount + openFlakeCount + FLAKE_PRIOR_WEIGHT) / (expectedFlakeCount + FLAKE_PRIOR_WEIGHT);
        return Math.max(MIN_FLAKE_SCALE, Math.min(MAX_FLAKE_SCALE, scale)) * computeBaseFlakeHazard(change);
    }

    /** Returns the probability that {@code change} conflicts with one of its initial partners. */
    double computeConflictPrior(ModeledChange change) {
        double totalCount = parameters.conflictPriorWeight;
        double totalExpectedCount = parameters.conflictPriorWeight;
        for (int index = 0; index < DENSITY_CLASS_COUNT; index++) {
            totalCount += conflictCounts[index];
            totalExpectedCount += expectedConflictCounts[index];
        }
        int index = getDensityClass(change);
        double scale = (conflictCounts[index] + parameters.conflictPriorWeight * totalCount / totalExpectedCount)
                / (expectedConflictCounts[index] + parameters.conflictPriorWeight);
        return Math.min(MAX_CONFLICT_PRIOR, scale * computeBaseConflictPrior(change));
    }

    double getPrerequisiteRate() {
        // About half of the prerequisites are in every build of their change, and so never show.
        return (2 * prerequisiteCount + PREREQUISITE_PRIOR_WEIGHT * parameters.prerequisiteRate)
                / (changeCount + PREREQUISITE_PRIOR_WEIGHT);
    }

    void addPass(ModeledBuild pass) {
        double hazard = 0;
        for (ModeledChange member : pass.members) {
            hazard += computeBaseFlakeHazard(member);
            for (ModeledTarget target : member.targets) {
                target.expectedFlakeCount += member.flakeHazard / member.targets.length;
            }
        }
        expectedFlakeCount += hazard * (1 + pass.flakeHazard / 2);
    }

    void setOpenFlakeCount(double count) {
        openFlakeCount = count;
    }

    void addFlake(double probability) {
        flakeCount += probability;
    }

    void addTestedPair(ModeledChange change) {
        expectedConflictCounts[getDensityClass(change)] +=
                computeBaseConflictPrior(change) / change.initialPartnerCount;
    }

    void addConflict(ModeledChange change) {
        conflictCounts[getDensityClass(change)] += change.hasConflict ? 0 : 1;
        change.hasConflict = true;
    }

    void addPrerequisite(ModeledChange change) {
        prerequisiteCount += change.hasPrerequisite ? 0 : 1;
        change.hasPrerequisite = true;
    }

    private double computeBaseFlakeHazard(ModeledChange change) {
        int targetCount = change.spec.affectsAllTargets() ? MAX_FLAKY_TARGET_COUNT : change.targets.length;
        return parameters.flakeRate * Math.pow(Math.min(MAX_FLAKY_TARGET_COUNT, targetCount), FLAKE_TARGET_EXPONENT);
    }

    private double computeBaseConflictPrior(ModeledChange change) {
        return parameters.conflictRate * Math.pow(computeDensity(change), parameters.conflictExponent);
    }

    private static int getDensityClass(ModeledChange change) {
        return Math.min(DENSITY_CLASS_COUNT - 1, Math.getExponent(computeDensity(change)));
    }

    /** A wide change has many partners, but edits the same code as few of them. */
    private static double computeDensity(ModeledChange change) {
        return 1 + change.initialPartnerCount / Math.sqrt(change.targets.length);
    }
}

package io.mergeq.planner.grouping;

/** Adjusts the {@link GroupingParameters} to what a queue has learned about its builds. See journal/groups-capacity.md. */
final class ParameterAdjustments {
    /** Where each further member adds this share of its own duration to a build, the values for such builds have 63% of their effect. */
    private static final double WORK_SHARE_SCALE = 0.1;

    // The values for a small farm apply in full up to the first number of slots, and not at all from the second.
    private static final double SMALL_CAPACITY = 48;
    private static final double LARGE_CAPACITY = 96;

    /** With fewer slots, the weaker preference for old changes lets the oldest wait until the progress guard acts. */
    private static final int MIN_FITTED_CAPACITY = 9;

    private ParameterAdjustments() {}

    /**
     * Returns an adjusted copy of {@code base}.
     *
     * @param workShare the share of a build that grows with the work of its targets
     * @param opaqueShare the share of the failed builds that name no target
     * @param reportShare the share of the failed builds that report all their targets
     * @param capacity the number of slots that the queue can get
     */
    static GroupingParameters adjustParameters(
            GroupingParameters base, double workShare, double opaqueShare, double reportShare, int capacity) {
        GroupingParameters values = base.clone();
        double smallness = Math.max(0, Math.min(1, (LARGE_CAPACITY - capacity) / (LARGE_CAPACITY - SMALL_CAPACITY)));
        if (capacity >= MIN_FITTED_CAPACITY) {
            adjustToSmallFarm(
                    values, base.adjustmentWeight * smallness * Math.max(0, 1 - 2 * opaqueShare - reportShare));
        }
        adjustToOpaqueFailures(values, base.adjustmentWeight * opaqueShare);
        adjustToReports(values, base.adjustmentWeight * reportShare);
        adjustToWork(values, base.adjustmentWeight * -Math.expm1(-Math.pow(workShare / WORK_SHARE_SCALE, 2)));
        values.admissionLimit = Math.max(values.admissionLimit, base.admissionLimit);
        return values;
    }

    /**
     * A further probe costs a large part of the slots, so old changes share larger ones, and are verified at a higher risk. See
     * journal/overloaded-queues.md.
     */
    private static void adjustToSmallFarm(GroupingParameters values, double weight) {
        values.ageExponent = blendValue(values.ageExponent, 0.7, weight);
        values.ageScale = blendValue(values.ageScale, 0.67, weight);
        values.verifiedAgeExponent = blendValue(values.verifiedAgeExponent, 2.1, weight);
        values.probePriority = blendValue(values.probePriority, 2.1, weight);
        values.probeAversion = blendValue(values.probeAversion, 2.7, weight);
        values.probeHazard = blendValue(values.probeHazard, 0.26, weight);
        values.pathThreshold = blendValue(values.pathThreshold, 0.6, weight);
        values.hedgeFactor = blendValue(values.hedgeFactor, 2.7, weight);
    }

    /** Every change in a failed probe is a suspect, so probes include few others, and suspects are resolved late. */
    private static void adjustToOpaqueFailures(GroupingParameters values, double weight) {
        values.admissionPriority = blendValue(values.admissionPriority, 0.548, weight);
        values.probePriority = blendValue(values.probePriority, 2.02, weight);
        values.verifiedRisk = blendValue(values.verifiedRisk, 0.00415, weight);
        values.conflictTestShare = blendValue(values.conflictTestShare, 0.416, weight);
        values.maxWait = blendValue(values.maxWait, 0.0422, weight);
        values.probePriceFactor = blendValue(values.probePriceFactor, 3.48, weight);
        values.probeAversion = blendValue(values.probeAversion, 5.52, weight);
        values.riskSorting = blendValue(values.riskSorting, 1.39, weight);
        values.pathHazardShare = blendValue(values.pathHazardShare, 0.294, weight);
        values.probeHazard = blendValue(values.probeHazard, 0.226, weight);
        values.secondProbeFactor = blendValue(values.secondProbeFactor, 32.1, weight);
        values.soloBlame = blendValue(values.soloBlame, 0.275, weight);
        values.holdBlame = blendValue(values.holdBlame, 0.277, weight);
        values.verdictPriority = blendValue(values.verdictPriority, 0.13, weight);
        values.pathThreshold = blendValue(values.pathThreshold, 0.917, weight);
        values.hedgeFactor = blendValue(values.hedgeFactor, 1.77, weight);
        values.mergeBlame = blendValue(values.mergeBlame, 0.0511, weight);
        values.splitHazard = blendValue(values.splitHazard, 0.769, weight);
        values.basePrice = blendValue(values.basePrice, 8.05, weight);
        values.alternativeFactor = blendValue(values.alternativeFactor, 0.245, weight);
        values.admissionLimit = blendValue(values.admissionLimit, 0.0806, weight);
        values.smallFarmVerdictGrace = blendValue(values.smallFarmVerdictGrace, 1.4, weight);
        values.admissionExponent = blendValue(values.admissionExponent, 0.865, weight);
        values.maxPrice = blendValue(values.maxPrice, 125, weight);
        values.mergeProbability = blendValue(values.mergeProbability, 0.0372, weight);
        values.doubtPerPrice = blendValue(values.doubtPerPrice, 0.00092, weight);
        values.heldPartnerShare = blendValue(values.heldPartnerShare, 1.08, weight);
        values.refutationGain = blendValue(values.refutationGain, 0.948, weight);
        values.ageScale = blendValue(values.ageScale, 0.438, weight);
    }

    /** A failure costs a probe few of its results, so probes are large. */
    private static void adjustToReports(GroupingParameters values, double weight) {
        values.probeHazardShare = blendValue(values.probeHazardShare, 0.25, weight);
        values.probePriceFactor = blendValue(values.probePriceFactor, 7, weight);
        values.secondProbeFactor = blendValue(values.secondProbeFactor, 90, weight);
    }

    /** Verification costs nearly a build for each change, so groups are small, and a change with few partners enters the queue at once. */
    private static void adjustToWork(GroupingParameters values, double weight) {
        values.admissionLimit = blendValue(values.admissionLimit, 0.599, weight);
        values.admissionExponent = blendValue(values.admissionExponent, 0.0501, weight);
        values.admissionPriority = blendValue(values.admissionPriority, 0.207, weight);
        values.hedgeFactor = blendValue(values.hedgeFactor, 1.62, weight);
        values.maxPrice = blendValue(values.maxPrice, 28, weight);
        values.probeHazard = blendValue(values.probeHazard, 0.326, weight);
        values.secondProbeFactor = blendValue(values.secondProbeFactor, 0.855, weight);
        values.sizePriorityExponent = blendValue(values.sizePriorityExponent, 0.456, weight);
        values.maxRequiredProbability = blendValue(values.maxRequiredProbability, 0.6, weight);
        values.pathHazardShare = blendValue(values.pathHazardShare, 0.617, weight);
        values.landingPriceFactor = blendValue(values.landingPriceFactor, 0.307, weight);
        values.probePriceFactor = blendValue(values.probePriceFactor, 0.445, weight);
        values.mergeProbability = blendValue(values.mergeProbability, 0.247, weight);
        values.conflictTestShare = blendValue(values.conflictTestShare, 0.276, weight);
        values.holdBlame = blendValue(values.holdBlame, 0.632, weight);
        values.basePrice = blendValue(values.basePrice, 7.93, weight);
        values.probeAversion = blendValue(values.probeAversion, 4.19, weight);
        values.landingAversion = blendValue(values.landingAversion, 1.92, weight);
        values.probeAgeExponent = blendValue(values.probeAgeExponent, 1, weight);
    }

    /** Interpolates on a logarithmic scale. */
    private static double blendValue(double value, double adjustedValue, double weight) {
        return value * Math.pow(adjustedValue / value, weight);
    }
}

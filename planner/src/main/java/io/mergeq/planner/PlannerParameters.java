package io.mergeq.planner;

/**
 * The tuned constants of the default policy. Times are in mean build durations, and cost rates in the unit of the slot
 * price. {@code benchmarks/run planner-parameters} compares and tunes them.
 *
 * @param baseRate the cost rate of any change's latency
 * @param tailRate the further cost rate of a latency in the tail, at a slot price of 1
 * @param tailStart x
 * @param tailAdaptation x
 * @param tailWidth x
 * @param tailPriceExponent x
 * @param unconditionalTailShare x
 * @param descendantWeight x
 * @param maxDescendantRate x
 * @param minReadyProbability x
 * @param forecastSpread x
 * @param evidenceWaitFactor x
 * @param backlogStart x
 * @param throughputRate x
 * @param throughputExponent x
 * @param pathExponent x
 * @param minWasteShare x
 * @param flakeWeight x
 * @param confirmationWeight x
 * @param informationLookahead x
 * @param informedDescendantShare x
 * @param wasteRate x
 * @param arrivalWeight x
 * @param dependentExponent x
 * @param maxDependentCount x
 * @param earlyRefutationShare x
 * @param suspicionWeight x
 * @param conflictWeight x
 * @param falseAlarmWeight x
 * @param probeWeight x
 * @param poolWeight x
 * @param maxProbeRisk x
 * @param maxPooledChangeRisk x
 * @param minSlotPrice x
 * @param maxSlotPrice x
 * @param reserveShare x
 * @param preemptionMargin x
 * @param elapsedWeight x
 * @param maxFalseRejectionProbability x
 * @param conflictPriorWeight x
 * @param defectSpreadShare x
 * @param opaqueSpreadShare x
 * @param flakyTargetShare x
 * @param intermittentPrior x
 * @param intermittentGain x
 * @param hazardWeight x
 * @param hazardCurvature x
 * @param descendantWasteRate x
 * @param sweepPeriod x
 * @param probeConflictWeight x
 * @param maxFirstProbeRisk x
 * @param maxIntermittentOdds x
 * @param timingExponent x
 * @param minCriticality x
 * @param poolSuspicionWeight x
 * @param poolSaturation x
 * @param maxLateFalseRejectionProbability x
 * @param maxVerdictDelay x
 */
public record PlannerParameters(
        double baseRate,
        double tailRate,
        double tailStart,
        double tailAdaptation,
        double tailWidth,
        double tailPriceExponent,
        double unconditionalTailShare,
        double descendantWeight,
        double maxDescendantRate,
        double minReadyProbability,
        double forecastSpread,
        double evidenceWaitFactor,
        double backlogStart,
        double throughputRate,
        double throughputExponent,
        double pathExponent,
        double minWasteShare,
        double flakeWeight,
        double confirmationWeight,
        double informationLookahead,
        double informedDescendantShare,
        double wasteRate,
        double arrivalWeight,
        double dependentExponent,
        double maxDependentCount,
        double earlyRefutationShare,
        double suspicionWeight,
        double conflictWeight,
        double falseAlarmWeight,
        double probeWeight,
        double poolWeight,
        double maxProbeRisk,
        double maxPooledChangeRisk,
        double minSlotPrice,
        double maxSlotPrice,
        double reserveShare,
        double preemptionMargin,
        double elapsedWeight,
        double maxFalseRejectionProbability,
        double conflictPriorWeight,
        double defectSpreadShare,
        double opaqueSpreadShare,
        double flakyTargetShare,
        double intermittentPrior,
        double intermittentGain,
        double hazardWeight,
        double hazardCurvature,
        double descendantWasteRate,
        double sweepPeriod,
        double probeConflictWeight,
        double maxFirstProbeRisk,
        double maxIntermittentOdds,
        double timingExponent,
        double minCriticality,
        double poolSuspicionWeight,
        double poolSaturation,
        double maxLateFalseRejectionProbability,
        double maxVerdictDelay) {
    public static final PlannerParameters DEFAULT = new PlannerParameters(
            /* baseRate= */ 0.25,
            /* tailRate= */ 7.4,
            /* tailStart= */ 2.15,
            /* tailAdaptation= */ 0.3,
            /* tailWidth= */ 0.13,
            /* tailPriceExponent= */ 0.56,
            /* unconditionalTailShare= */ 0.22,
            /* descendantWeight= */ 1.9,
            /* maxDescendantRate= */ 560,
            /* minReadyProbability= */ 0.019,
            /* forecastSpread= */ 0.46,
            /* evidenceWaitFactor= */ 2.2,
            /* backlogStart= */ 1.1,
            /* throughputRate= */ 3.5,
            /* throughputExponent= */ 0.36,
            /* pathExponent= */ 1.24,
            /* minWasteShare= */ 0.054,
            /* flakeWeight= */ 2.5,
            /* confirmationWeight= */ 0.4,
            /* informationLookahead= */ 0.76,
            /* informedDescendantShare= */ 0.40,
            /* wasteRate= */ 5,
            /* arrivalWeight= */ 1.4,
            /* dependentExponent= */ 1.25,
            /* maxDependentCount= */ 200,
            /* earlyRefutationShare= */ 0.18,
            /* suspicionWeight= */ 0.68,
            /* conflictWeight= */ 1.1,
            /* falseAlarmWeight= */ 0.11,
            /* probeWeight= */ 0.93,
            /* poolWeight= */ 0.39,
            /* maxProbeRisk= */ 0.51,
            /* maxPooledChangeRisk= */ 0.020,
            /* minSlotPrice= */ 0.05,
            /* maxSlotPrice= */ 12,
            /* reserveShare= */ 0.015,
            /* preemptionMargin= */ 1.8,
            /* elapsedWeight= */ 0.91,
            /* maxFalseRejectionProbability= */ 0.017,
            /* conflictPriorWeight= */ 1.1,
            /* defectSpreadShare= */ 0.27,
            /* opaqueSpreadShare= */ 0.63,
            /* flakyTargetShare= */ 0.05,
            /* intermittentPrior= */ 0.0003,
            /* intermittentGain= */ 1.5,
            /* hazardWeight= */ 1.1,
            /* hazardCurvature= */ 0.17,
            /* descendantWasteRate= */ 0.28,
            /* sweepPeriod= */ 0.08,
            /* probeConflictWeight= */ 0.51,
            /* maxFirstProbeRisk= */ 0.078,
            /* maxIntermittentOdds= */ 0.3,
            /* timingExponent= */ 1,
            /* minCriticality= */ 0.0043,
            /* poolSuspicionWeight= */ 0.37,
            /* poolSaturation= */ 2.2,
            /* maxLateFalseRejectionProbability= */ 0.1,
            /* maxVerdictDelay= */ 2);
}

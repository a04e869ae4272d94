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
 * @param confirmationThreshold x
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
        double confirmationThreshold,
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
        double intermittentGain) {
    public static final PlannerParameters DEFAULT = new PlannerParameters(
            /* baseRate= */ 0.25,
            /* tailRate= */ 7,
            /* tailStart= */ 2.52,
            /* tailAdaptation= */ 1,
            /* tailWidth= */ 0.16,
            /* tailPriceExponent= */ 0.7,
            /* unconditionalTailShare= */ 0.1,
            /* descendantWeight= */ 1,
            /* maxDescendantRate= */ 2000,
            /* minReadyProbability= */ 0.06,
            /* forecastSpread= */ 0.7,
            /* evidenceWaitFactor= */ 1.25,
            /* backlogStart= */ 1.5,
            /* throughputRate= */ 3.4,
            /* throughputExponent= */ 0.5,
            /* pathExponent= */ 1.09,
            /* minWasteShare= */ 0.09,
            /* flakeWeight= */ 2,
            /* confirmationWeight= */ 0.45,
            /* confirmationThreshold= */ 0.02,
            /* informationLookahead= */ 0.77,
            /* informedDescendantShare= */ 0.4,
            /* wasteRate= */ 2.35,
            /* arrivalWeight= */ 1,
            /* dependentExponent= */ 1.14,
            /* maxDependentCount= */ 500,
            /* earlyRefutationShare= */ 0.25,
            /* suspicionWeight= */ 0.6,
            /* conflictWeight= */ 1.5,
            /* falseAlarmWeight= */ 0.2,
            /* probeWeight= */ 0.72,
            /* poolWeight= */ 0.02,
            /* maxProbeRisk= */ 0.15,
            /* maxPooledChangeRisk= */ 0.0001,
            /* minSlotPrice= */ 0.12,
            /* maxSlotPrice= */ 12,
            /* reserveShare= */ 0.03,
            /* preemptionMargin= */ 1.5,
            /* elapsedWeight= */ 1,
            /* maxFalseRejectionProbability= */ 0.012,
            /* conflictPriorWeight= */ 0.85,
            /* defectSpreadShare= */ 0.2,
            /* opaqueSpreadShare= */ 0.5,
            /* flakyTargetShare= */ 0.05,
            /* intermittentPrior= */ 0.001,
            /* intermittentGain= */ 2);
}

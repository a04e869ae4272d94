package io.mergeq.planner;

/**
 * The tuned constants of the default policy. Times are in mean build durations, and cost rates in the unit of the slot
 * price. {@code benchmarks/run planner-compare} compares them, and {@code planner-tune} fits them.
 *
 * @param baseRate the cost rate of any change's latency
 * @param tailRate the further cost rate of a latency in the tail, at a slot price of 1
 * @param tailPriceExponent how fast {@code tailRate} falls with the slot price, since a backlog needs throughput first
 * @param tailStart the latency at which the tail starts in a queue that keeps up
 * @param tailAdaptation the exponent with which that start follows the recent latencies
 * @param tailWidth the width of the logistic step at the tail's start
 * @param unconditionalTailShare the share of a head's tail rate that counts even if its ancestors finish later
 * @param descendantWeight the weight of the descendants' delay in the value of deciding a head
 * @param hazardCurvature how fast a change's delay loses weight when several of its ancestors are late
 * @param forecastSpread the width of the error in a forecast of a build's finish time
 * @param evidenceWaitFactor the number of results that it takes to settle the outcome of a dependency
 * @param backlogStart the queue index, in budgets, from which builds are discounted
 * @param throughputRate the gain from running a necessary build now instead of when slots may cost more
 * @param throughputExponent how fast that gain falls with the probability that the build is necessary
 * @param pathExponent the exponent of a path's probability, which lowers the value of unlikely paths
 * @param minWasteShare bounds the value of a build that is certain to be necessary
 * @param flakeWeight the weight of a hedge's protection against flakes
 * @param confirmationWeight the weight of a hedge's confirmation of a first failure
 * @param informationLookahead the time from a result until the builds that it informs have finished
 * @param informedDescendantWeight the weight of the descendants' delay in the value of a result
 * @param dependentWasteRate the rate at which one dependent wastes slots while a head's outcome is unknown
 * @param dependentExponent how fast that rate rises with the number of dependents
 * @param descendantWasteRate the same rate for one transitive dependent
 * @param arrivalWeight the weight of dependents that are expected to arrive
 * @param maxDependentCount the limit that the counts of dependents approach
 * @param earlyRefutationShare the probability that a path which does not hold is refuted before its build finishes
 * @param suspicionWeight the weight of settling whether a suspect is unsound
 * @param conflictWeight the weight of finding a conflict of the head
 * @param probeWeight the weight of what a probe reveals about its head
 * @param probeConflictWeight the further weight of the head's conflicts in a probe
 * @param poolWeight the weight of what a probe reveals about conflicts among its dependencies
 * @param poolSaturation the number of probes that it takes to locate a conflict
 * @param maxPooledChangeRisk a probe includes no dependency that is likelier to fail it alone; 0 includes none
 * @param maxFirstProbeRisk the expected number of dependencies that fail a head's first probe, or a suspect's
 * @param maxProbeRisk the same for any other probe
 * @param minSlotPrice the price while slots are plentiful, which sets the build minutes of a lightly loaded queue
 * @param maxSlotPrice the price of the last free slot
 * @param reserveShare the last share of the slots, over which the price rises
 * @param preemptionMargin a waiting candidate preempts a build if its value is greater by this multiple
 * @param maxFalseRejectionProbability a change is failed only if it is at most this likely to be sound
 * @param maxLateFalseRejectionProbability the same once one more build would make the change and its dependents late
 * @param maxVerdictDelay the age up to which a failure waits for informative builds that it would refute
 * @param maxIntermittentOdds a change needs further passes while the odds of an intermittent defect are greater
 * @param intermittentPrior the probability of an intermittent defect if none has been observed
 * @param intermittentGain the ratio of all intermittent defects to the observed ones
 * @param flakyTargetShare the share of all flakes that are due to targets which have become flaky
 * @param timingExponent the weight of a failed build's duration as evidence; 0 ignores it
 * @param defectSpreadShare the share of a change's other targets that its defect on one target breaks too
 * @param opaqueSpreadShare the same for failures that name no target
 * @param similarityExponent how much likelier a conflict is between changes with similar numbers of targets
 * @param partnerExponent how fast the probability of a conflict rises with the number of dependencies
 * @param holdProbability a suspect that is this likely to be unsound is held once it keeps a passed change from landing
 * @param blockingHoldAge the age from which that passed change may not wait
 * @param holdGracePeriod a suspect is not held if its verdict is expected within this time
 * @param intermittentLandShare the share of the suspected intermittent defects that are expected to land
 * @param progressExponent how fast a running build's value rises with its progress
 * @param priceMemory the weight of the recent mean price in the price of a slot, relative to that of the free slots
 * @param intermittentHoldProbability a change that is this likely to have an intermittent defect is held once it is old
 * @param intermittentHoldAge that age
 * @param blockedDescendantWeight the weight, in the value of a result, of the most critical descendant that has no deciding build yet
 * @param unmaskedShare the share of a dependency's failures that do not hide the head's own, if builds report every failure
 * @param continuationWeight the weight of what the rest of a build reveals after it has reported a failure
 * @param namedTestRejectionShare the factor on both limits of a false rejection if the failures name a test
 * @param path the weights of the correction of the value of a path's first build
 * @param hedge the same for its further builds
 * @param probe the same for a probe
 */
public record PlannerParameters(
        double baseRate,
        double tailRate,
        double tailPriceExponent,
        double tailStart,
        double tailAdaptation,
        double tailWidth,
        double unconditionalTailShare,
        double descendantWeight,
        double hazardCurvature,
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
        double informedDescendantWeight,
        double dependentWasteRate,
        double dependentExponent,
        double descendantWasteRate,
        double arrivalWeight,
        double maxDependentCount,
        double earlyRefutationShare,
        double suspicionWeight,
        double conflictWeight,
        double probeWeight,
        double probeConflictWeight,
        double poolWeight,
        double poolSaturation,
        double maxPooledChangeRisk,
        double maxFirstProbeRisk,
        double maxProbeRisk,
        double minSlotPrice,
        double maxSlotPrice,
        double reserveShare,
        double preemptionMargin,
        double maxFalseRejectionProbability,
        double maxLateFalseRejectionProbability,
        double maxVerdictDelay,
        double maxIntermittentOdds,
        double intermittentPrior,
        double intermittentGain,
        double flakyTargetShare,
        double timingExponent,
        double defectSpreadShare,
        double opaqueSpreadShare,
        double similarityExponent,
        double partnerExponent,
        double holdProbability,
        double blockingHoldAge,
        double holdGracePeriod,
        double intermittentLandShare,
        double progressExponent,
        double priceMemory,
        double intermittentHoldProbability,
        double intermittentHoldAge,
        double blockedDescendantWeight,
        double unmaskedShare,
        double continuationWeight,
        double namedTestRejectionShare,
        FeatureWeights path,
        FeatureWeights hedge,
        FeatureWeights probe) {
    public static final PlannerParameters DEFAULT = new PlannerParameters(
            /* baseRate= */ 0.285,
            /* tailRate= */ 8.26,
            /* tailPriceExponent= */ 0.407,
            /* tailStart= */ 2.3,
            /* tailAdaptation= */ 0.713,
            /* tailWidth= */ 0.146,
            /* unconditionalTailShare= */ 0.246,
            /* descendantWeight= */ 1.61,
            /* hazardCurvature= */ 0.2,
            /* forecastSpread= */ 0.334,
            /* evidenceWaitFactor= */ 2.18,
            /* backlogStart= */ 0.745,
            /* throughputRate= */ 14.5,
            /* throughputExponent= */ 0.15,
            /* pathExponent= */ 1.16,
            /* minWasteShare= */ 0.101,
            /* flakeWeight= */ 1.68,
            /* confirmationWeight= */ 0.279,
            /* informationLookahead= */ 0.578,
            /* informedDescendantWeight= */ 1.59,
            /* dependentWasteRate= */ 2.36,
            /* dependentExponent= */ 0.217,
            /* descendantWasteRate= */ 0.164,
            /* arrivalWeight= */ 0.634,
            /* maxDependentCount= */ 296,
            /* earlyRefutationShare= */ 0.24,
            /* suspicionWeight= */ 0.984,
            /* conflictWeight= */ 0.781,
            /* probeWeight= */ 0.546,
            /* probeConflictWeight= */ 0.491,
            /* poolWeight= */ 0.218,
            /* poolSaturation= */ 2.17,
            /* maxPooledChangeRisk= */ 0.0248,
            /* maxFirstProbeRisk= */ 0.0573,
            /* maxProbeRisk= */ 0.45,
            /* minSlotPrice= */ 0.025,
            /* maxSlotPrice= */ 5.29,
            /* reserveShare= */ 0.0263,
            /* preemptionMargin= */ 2.92,
            /* maxFalseRejectionProbability= */ 0.017,
            /* maxLateFalseRejectionProbability= */ 0.05,
            /* maxVerdictDelay= */ 5.25,
            /* maxIntermittentOdds= */ 0.3,
            /* intermittentPrior= */ 0.0002,
            /* intermittentGain= */ 1.8,
            /* flakyTargetShare= */ 0.105,
            /* timingExponent= */ 1,
            /* defectSpreadShare= */ 0.155,
            /* opaqueSpreadShare= */ 0.424,
            /* similarityExponent= */ 0.518,
            /* partnerExponent= */ 0.0652,
            /* holdProbability= */ 0.85,
            /* blockingHoldAge= */ 6,
            /* holdGracePeriod= */ 0.0587,
            /* intermittentLandShare= */ 0.29,
            /* progressExponent= */ 2.74,
            /* priceMemory= */ 0.654,
            /* intermittentHoldProbability= */ 0.664,
            /* intermittentHoldAge= */ 3,
            /* blockedDescendantWeight= */ 0.5,
            /* unmaskedShare= */ 0.8,
            /* continuationWeight= */ 1,
            /* namedTestRejectionShare= */ 0.25,
            /* path= */ new FeatureWeights(
                    /* bias= */ 0.13,
                    /* age= */ 0.27,
                    /* duration= */ 0.14,
                    /* dependencies= */ 0.44,
                    /* dependents= */ 0.34,
                    /* targets= */ 0.09,
                    /* uncertainty= */ 0.64,
                    /* evidenceWait= */ 0.33,
                    /* suspicion= */ 0.14,
                    /* rejectable= */ 0.13,
                    /* hasResult= */ -0.22,
                    /* load= */ 0.10,
                    /* opaque= */ 0.01,
                    /* stacked= */ -0.20,
                    /* doubt= */ -0.60,
                    /* doubtLoad= */ -0.18,
                    /* doubtAge= */ 0.23),
            /* hedge= */ new FeatureWeights(
                    /* bias= */ -0.40,
                    /* age= */ 0.14,
                    /* duration= */ 0.76,
                    /* dependencies= */ 0.07,
                    /* dependents= */ 0.23,
                    /* targets= */ 0.13,
                    /* uncertainty= */ 0.03,
                    /* evidenceWait= */ 0.16,
                    /* suspicion= */ 0.08,
                    /* rejectable= */ 0.09,
                    /* hasResult= */ 0.24,
                    /* load= */ 0.19,
                    /* opaque= */ -0.29,
                    /* stacked= */ -0.25,
                    /* doubt= */ -0.14,
                    /* doubtLoad= */ -0.01,
                    /* doubtAge= */ -0.29),
            /* probe= */ new FeatureWeights(
                    /* bias= */ 0.01,
                    /* age= */ -0.09,
                    /* duration= */ -0.05,
                    /* dependencies= */ 0.51,
                    /* dependents= */ -0.02,
                    /* targets= */ -0.04,
                    /* uncertainty= */ 1.14,
                    /* evidenceWait= */ 0.45,
                    /* suspicion= */ 0.32,
                    /* rejectable= */ -0.37,
                    /* hasResult= */ 0.14,
                    /* load= */ -0.30,
                    /* opaque= */ -0.23,
                    /* stacked= */ 0.01,
                    /* doubt= */ -0.37,
                    /* doubtLoad= */ -0.16,
                    /* doubtAge= */ 0.01));
}

package io.mergeq.planner.grouping;

/**
 * The tuned constants of the policy under overload. Only a benchmark assigns them. Times are in durations of a single build. A
 * <i>hazard</i> is the negated logarithm of the probability of a pass, and <i>blame</i> the probability that a change has caused a failure.
 */
public final class GroupingParameters implements Cloneable {
    /** The sustained load, as a share of the slots, above which a queue is overloaded. */
    public double overloadThreshold = 0.72;

    /** The number of undecided changes per slot above which a small farm is overloaded at any rate of arrivals. */
    public double backlogThreshold = 3.3;

    /** No groups are formed where each further member adds more than this share of its own duration to a build. */
    public double maxWorkShare = 0.33;
    /** Above this load, groups are formed without a trial that measures that share. */
    public double maxTrialLoad = 1.15;

    // The priors, before they are scaled by what the queue has learned.
    public double conflictRate = 0.003;
    public double conflictExponent = 0.3;
    public double flakeRate = 0.008;
    public double intermittentRate = 0.001;
    public double prerequisiteRate = 0.002;

    /** The expected number of conflicts that weighs as much as the prior. */
    public double conflictPriorWeight = 3;

    // The price of a slot is basePrice * load ^ loadExponent, corrected by a PI controller on the demand for slots.
    public double basePrice = 6.55;
    public double loadExponent = 2.65;
    public double maxPrice = 264;
    public double backlogGain = 0.87;
    public double integralGain = 2.8;
    public double proportionalGain = 3.3;

    // The weight of a change grows with its age, and that of a group also with the changes that it may block.
    public double ageExponent = 1.62;
    public double blockingWeight = 0.157;
    public double blockingExponent = 0.8;
    public double sizePriorityExponent = 0.906;
    public double admissionPriority = 0.93;
    public double probePriority = 1.46;

    // A change is verified once its risk is below verifiedRisk, which rises with its age.
    public double verifiedRisk = 0.0058;
    public double verifiedAgeExponent = 0.88;
    public double conflictTestShare = 0.877;
    /** The weight of an untested conflict with an earlier change that is still held, relative to one with a change that lands first. */
    public double heldPartnerShare = 0.279;
    /** How much the share of the groups that are refuted raises the weight of untested conflicts. */
    public double refutationGain = 2;
    /** The factor of a change's age is 1 plus the age in units of this share of the typical latency, and at most maxAgeFactor. */
    public double ageScale = 0.333;

    public double maxAgeFactor = 5.5;
    /** The share of the hazard of a probe that costs a member its result. */
    public double probeHazardShare = 1;

    public double maxProbeHazardIncrease = 0.1;
    public double maxProbeCount = 2.4;
    public double pairHazardShare = 0.275;

    // An unverified change enters the queue if its risk times its number of partners is below admissionLimit / price ^
    // admissionExponent.
    public double admissionLimit = 0.00565;
    public double admissionExponent = 2.06;

    // A change waits for further members for waitPerPrice * price, and at most for maxWait.
    public double waitPerPrice = 0.023;
    public double maxWait = 0.058;

    // The cost of a member of a probe: see MemberCost.
    public double probePriceFactor = 2.83;
    public double probeAversion = 3.72;
    public double probeDurationExponent = 2.19;
    public double probeAgeExponent = 1.86;

    /** The hazard that a unit of difference between the risks of two members counts as, so that risky changes are probed together. */
    public double riskSorting = 0.567;

    // The same for a group that can land.
    public double landingPriceFactor = 10.2;
    public double landingPriceExponent = 1.14;
    public double landingAversion = 1.29;
    public double landingDurationExponent = 2.77;
    public double pathHazardShare = 0.376;

    // The hazard that the included changes may add to a probe, and the shares with which their risks count.
    public double probeHazard = 0.448;
    public double probeHazardExponent = 0.164;
    public double probeHazardAgeExponent = 1.98;

    public double probeCancelShare = 2.09;
    public double probeNeighborFactor = 5.1;

    // A second probe of a change runs if its value exceeds price ^ secondProbeExponent / secondProbeFactor.
    public double secondProbeFactor = 24.8;
    public double secondProbeExponent = 1.79;

    /** A running build with a greater hazard does not count as a test of its members. */
    public double testHazardLimit = 2.07;

    /** A change with more blame is probed alone. */
    public double soloBlame = 0.403;

    /** A change in the queue with more blame is held. */
    public double holdBlame = 0.405;
    /** The factor of the odds of holdBlame for a change whose own builds have not failed. */
    public double indirectHoldFactor = 8;
    /** The share of the blame from a large cluster that such a change gets. */
    public double unreliableBlameShare = 0.15;
    /** While a greater share of the slots is free, no probe of several members is stopped. */
    public double spareSlotShare = 0.02;

    /** Its hold waits while the builds that include it have more information. */
    public double holdInformation = 0.5;

    /** A change that is likelier not to land is held once it blocks a passed build that omits it. */
    public double overtakeRisk = 0.5;

    /** A change that is likelier to be unable to land enters the queue for its verdict. */
    public double verdictRisk = 0.481;
    /** A change that waits for its verdict is probed while the probability that it is sound exceeds this times the price. */
    public double doubtPerPrice = 0.000565;

    /** The priority of a certain verdict, relative to the weight of its change. Only the stack of that change waits for it. */
    public double verdictPriority = 0.226;

    /** How long a passed group waits for the verdict of a change that it omits. */
    public double verdictGrace = 0.137;

    /** The same where the second failure must follow a check. */
    public double smallFarmVerdictGrace = 2;

    // A path needs a probability of pathThreshold * price ^ pathPriceExponent / weight, and at most
    // maxRequiredProbability.
    public double pathThreshold = 0.39;
    public double pathPriceExponent = 0.905;
    public double maxRequiredProbability = 0.387;
    public double alternativeFactor = 0.2;
    public double hedgeFactor = 4.6;

    // A running build is stopped below cancelShare of the required probability, unless it has cancelInformation.
    public double cancelShare = 0.1;
    public double cancelInformation = 0.6;

    // Groups without a likely build are merged below mergeBlame, and split above splitHazard.
    public double mergeBlame = 0.041;
    public double mergeCoverage = 0.3;
    public double mergeProbability = 0.047;
    public double splitHazard = 0.537;

    /** The effect of the {@link ParameterAdjustments}. With 0, a benchmark can tune the values for one kind of queue. */
    public double adjustmentWeight = 1;

    /** Returns the values with which every change without blame enters the queue at once. */
    public static GroupingParameters createInQueueVariant() {
        GroupingParameters parameters = new GroupingParameters();
        parameters.admissionLimit = Float.MAX_VALUE;
        return parameters;
    }

    @Override
    protected GroupingParameters clone() {
        try {
            return (GroupingParameters) super.clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }
}

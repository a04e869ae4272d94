package io.mergeq.planner.grouping;

/**
 * The expected cost of the slot time of one member of a build, plus that of its delay. A group grows while this falls.
 *
 * @param aversion how much a failure adds to the delay
 * @param hazardShare the share of the failures that cost a member its result
 */
record MemberCost(double slotPrice, double aversion, double durationExponent, double ageExponent, double hazardShare) {
    static MemberCost ofProbe(ChangeModel model, double price) {
        GroupingParameters parameters = model.parameters;
        return new MemberCost(
                price * parameters.probePriceFactor,
                parameters.probeAversion,
                parameters.probeDurationExponent,
                parameters.probeAgeExponent,
                parameters.probeHazardShare);
    }

    static MemberCost ofLanding(ChangeModel model, double price) {
        GroupingParameters parameters = model.parameters;
        return new MemberCost(
                Math.pow(price, parameters.landingPriceExponent) * parameters.landingPriceFactor,
                parameters.landingAversion,
                parameters.landingDurationExponent,
                0,
                1);
    }

    double computeCost(int size, double duration, double totalHazard, double ageFactor) {
        double hazard = hazardShare * totalHazard;
        double logDelay = durationExponent * Math.log(duration) + aversion * hazard;
        return slotPrice * duration * Math.exp(hazard) / size
                + Math.exp(ageExponent == 0 ? logDelay : logDelay + ageExponent * Math.log(ageFactor));
    }
}

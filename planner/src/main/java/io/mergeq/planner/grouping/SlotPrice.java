package io.mergeq.planner.grouping;

/** The price of slot time, which sets the sizes of groups and the thresholds of funding. It follows the load and the unmet demand. */
final class SlotPrice {
    private static final double MIN_PRICE = 0.01;
    private static final double TARGET_DEMAND = 0.995;
    private static final double MIN_INTEGRAL = -2;
    private static final double MAX_INTEGRAL = 3;

    // In build durations: the time constant of the smoothed demand, and the time for which the builds of the former
    // policy distort it.
    private static final double SMOOTHING_TIME = 0.11;
    private static final double SETTLING_TIME = 0.7;

    private final ChangeModel model;
    private final long startedAtMs;
    private long updatedAtMs;
    private double excessDemand;
    private double integral;
    private double price = 1;
    private double pathThreshold;

    SlotPrice(ChangeModel model) {
        this.model = model;
        this.startedAtMs = model.nowMs;
        this.updatedAtMs = model.nowMs;
    }

    double getPrice() {
        return price;
    }

    /** @param arrivalLoad the slots that one build of each arriving change would take, as a share of {@code capacity} */
    void updatePrice(double arrivalLoad, int capacity, int freeSlotCount, int unfundedCount) {
        double elapsed = Math.min(SMOOTHING_TIME, model.getElapsed(updatedAtMs));
        updatedAtMs = model.nowMs;
        double load = Math.max(
                arrivalLoad,
                model.getChanges().stream()
                                .filter(change -> change.failureRisk < 0.5)
                                .count()
                        / Math.max(2, model.getTypicalLatency())
                        / capacity);
        double demand =
                1 + (Math.min(capacity, unfundedCount) * model.parameters.backlogGain - freeSlotCount) / capacity;
        if (model.getElapsed(startedAtMs) > SETTLING_TIME
                && !model.queue.getLedger().isFundingPaused()) {
            excessDemand += (demand - TARGET_DEMAND - excessDemand) * elapsed / SMOOTHING_TIME;
            integral = Math.max(
                    MIN_INTEGRAL,
                    Math.min(MAX_INTEGRAL, integral + model.parameters.integralGain * excessDemand * elapsed));
        }
        double correction = Math.exp(integral + model.parameters.proportionalGain * excessDemand);
        price = Math.max(
                MIN_PRICE,
                Math.min(
                        model.parameters.maxPrice,
                        model.parameters.basePrice * Math.pow(load, model.parameters.loadExponent) * correction));
        pathThreshold = model.parameters.pathThreshold * Math.pow(price, model.parameters.pathPriceExponent);
    }

    /** Returns the least probability at which a path of a group with {@code weight} is funded. */
    double getRequiredProbability(double weight) {
        return Math.min(model.parameters.maxRequiredProbability, pathThreshold / (weight + 1e-9));
    }

    /** A path that is less likely than one that runs already saves only a part of a build's duration. */
    double getAlternativeFactor(double probability, double coverage) {
        return probability < 0.9 * coverage ? model.parameters.alternativeFactor : 1;
    }
}

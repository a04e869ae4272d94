package io.mergeq.planner.adaptive;

/** One head's values on the time grid of the {@link DelayCostModel}, and the forecast that they come from. */
final class DelayCurve {
    static final int POINT_COUNT = 8;

    // The offsets of the four series in values.

    /** The negated log probability that the head's own deciding build has finished. */
    static final int OWN_HAZARD = 0;

    /** The same for the head and all its ancestors in the dependency graph. */
    static final int TOTAL_HAZARD = POINT_COUNT;

    /** The cost rate of the head's own latency, times a weight that falls with {@link #TOTAL_HAZARD}. */
    static final int OWN_RATE = 2 * POINT_COUNT;

    /** The sum of {@link #OWN_RATE} over the head's descendants. */
    static final int DESCENDANT_RATE = 3 * POINT_COUNT;

    /** One array, so that a pass reads 128 consecutive bytes per edge. */
    final double[] values = new double[4 * POINT_COUNT];

    /** An estimate of the number of transitive dependents. */
    int descendantCount;

    /**
     * The greatest decision rate of a descendant, times the probability that its deciding build has not started. {@link #DESCENDANT_RATE}
     * gives such a descendant little weight because it is not ready, although results about its ancestors are what it waits for.
     */
    double blockedDescendantRate;

    ReadinessForecast forecast = ReadinessForecast.READY;

    /** The number of new dependents that are expected during one mean build duration. */
    double expectedArrivalCount;

    /** The factor on the gains of the head's builds that save slots, not delay. It is below 1 only deep in a backlog. */
    double backlogDiscount = 1;
}

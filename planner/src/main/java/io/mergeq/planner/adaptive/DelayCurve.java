package io.mergeq.planner.adaptive;

/** One head's values on the time grid of the {@link DelayCostModel}, and the forecast that they come from. */
final class DelayCurve {
    static final int POINT_COUNT = 8;

    /** The probability that the head's own deciding build has finished. */
    final double[] ready = new double[POINT_COUNT];

    /** The probability that the head and all its ancestors in the dependency graph are ready. */
    final double[] unblocked = new double[POINT_COUNT];

    /** The cost rate of the head's own latency, times {@link #unblocked}. */
    final double[] ownRate = new double[POINT_COUNT];

    /** The sum of {@link #ownRate} over the head's descendants. */
    final double[] descendantRate = new double[POINT_COUNT];

    ReadinessForecast forecast = ReadinessForecast.READY;

    /** The number of new dependents that are expected during one mean build duration. */
    double expectedArrivalCount;
}

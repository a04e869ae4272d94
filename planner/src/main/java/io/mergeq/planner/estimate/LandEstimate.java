package io.mergeq.planner.estimate;

/**
 * When a change lands, given that it does.
 *
 * @param resolveAtMs the median time at which the change becomes final, whether or not it lands
 */
public record LandEstimate(long p10AtMs, long medianAtMs, long p90AtMs, long resolveAtMs) {}

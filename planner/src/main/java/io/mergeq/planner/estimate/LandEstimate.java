package io.mergeq.planner.estimate;

import java.util.List;

/**
 * When a change lands, given that it does.
 *
 * @param resolveTimesMs the median time at which each node of the snapshot becomes final
 */
public record LandEstimate(long p10AtMs, long medianAtMs, long p90AtMs, List<Long> resolveTimesMs) {}

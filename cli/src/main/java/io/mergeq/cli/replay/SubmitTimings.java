package io.mergeq.cli.replay;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * When each change was submitted, in workload order.
 *
 * @param startEpochS the start of the replay on the client's wall clock
 */
record SubmitTimings(double startEpochS, List<Timing> timings) {
    /** Real seconds since the start of the replay, on the client's monotonic clock. */
    record Timing(double dueS, double sentS, double acknowledgedS) {
        double getLatencyS() {
            return acknowledgedS - sentS;
        }
    }

    /**
     * Returns the start of the replay on the cluster's clock. Each change was accepted between its request and its
     * acknowledgement, which bounds the start from both sides. The client's clock is corrected only if it is outside
     * those bounds.
     *
     * @param acceptedEpochS the cluster's time of each acceptance, in workload order
     */
    double estimateClusterStartS(List<Double> acceptedEpochS) {
        double lowerBoundS = Double.NEGATIVE_INFINITY;
        double upperBoundS = Double.POSITIVE_INFINITY;
        for (int index = 0; index < Math.min(timings.size(), acceptedEpochS.size()); index++) {
            lowerBoundS = Math.max(
                    lowerBoundS, acceptedEpochS.get(index) - timings.get(index).acknowledgedS());
            upperBoundS = Math.min(
                    upperBoundS, acceptedEpochS.get(index) - timings.get(index).sentS());
        }
        return Math.min(upperBoundS, Math.max(lowerBoundS, startEpochS));
    }

    ReplayResult.SubmitLatency summarizeLatency() {
        return new ReplayResult.SubmitLatency(
                computeQuantileMs(Timing::getLatencyS, 0.5),
                computeQuantileMs(Timing::getLatencyS, 0.99),
                computeQuantileMs(Timing::getLatencyS, 1),
                computeQuantileMs(timing -> timing.sentS() - timing.dueS(), 1));
    }

    private double computeQuantileMs(ToDoubleFunction<Timing> seconds, double quantile) {
        double[] values = timings.stream().mapToDouble(seconds).sorted().toArray();
        return values.length == 0
                ? 0
                : Math.round(values[(int) Math.ceil(quantile * values.length) - 1] * 10_000) / 10.0;
    }
}

package io.mergeq.cli.replay;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.verification.log.CheckReport;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a replay, in the form that {@code --json} prints.
 *
 * @param budget the cluster's budget at the start
 * @param idPrefix precedes each of the workload's ids on the cluster
 * @param metrics in workload time; null if {@code check} has a violation
 * @param elapsedS the wall-clock duration
 */
public record ReplayResult(
        String workload,
        int budget,
        double speedup,
        String idPrefix,
        @JsonUnwrapped @Nullable Metrics metrics,
        double elapsedS,
        SubmitLatency submitLatency,
        CheckReport check) {
    /**
     * Wall-clock times from sending a submission to its acknowledgement, retries included.
     *
     * @param maxLagMs the longest time by which a submission was sent behind its schedule
     */
    public record SubmitLatency(double p50Ms, double p99Ms, double maxMs, double maxLagMs) {}
}

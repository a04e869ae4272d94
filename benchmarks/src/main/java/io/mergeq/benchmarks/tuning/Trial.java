package io.mergeq.benchmarks.tuning;

import io.mergeq.core.event.QueueEvent;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.grouping.RegimePlanner;
import io.mergeq.simulator.Simulator;
import io.mergeq.simulator.metrics.Metrics;
import io.mergeq.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * The result of one simulation.
 *
 * @param tailMin the mean land latency from the 96th to the 99.8th percentile, which varies less than p99
 */
record Trial(Metrics metrics, double tailMin) {
    /** Ends a simulation in which a change has waited too long. A queue that diverges is slow to simulate. */
    static final class LatencyLimitException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    /** Simulates {@code workload}, and throws a {@link LatencyLimitException} if a latency exceeds {@code maxLatencyMin}. */
    static Trial runWorkload(Workload workload, ParameterValues.Parameters parameters, double maxLatencyMin) {
        List<Double> latenciesMin = new ArrayList<>();
        Metrics metrics = Simulator.runWorkload(
                workload,
                queue -> new RegimePlanner(
                        queue, List.of(), parameters.plentiful(), parameters.grouping(), ModelMemory.createDefault()),
                transition -> {
                    for (QueueEvent event : transition.events()) {
                        if (event instanceof QueueEvent.ChangeResolved resolved
                                && resolved.outcome().isLanded()
                                && resolved.outcome().acceptedAtMs()
                                        >= workload.header().warmupS() * 1000) {
                            double latencyMin =
                                    (transition.timeMs() - resolved.outcome().acceptedAtMs()) / 60_000.0;
                            if (latencyMin > maxLatencyMin) {
                                throw new LatencyLimitException();
                            }
                            latenciesMin.add(latencyMin);
                        }
                    }
                });
        Collections.sort(latenciesMin);
        int count = latenciesMin.size();
        double tailMin = latenciesMin.subList((int) (0.96 * count), (int) Math.ceil(0.998 * count)).stream()
                .mapToDouble(Double::doubleValue)
                .average()
                .orElseThrow(() -> new IllegalArgumentException("no change lands after the warm-up of "
                        + workload.header().name()));
        return new Trial(metrics, tailMin);
    }

    /** Returns what the search minimizes: mostly the logarithm of the tail latency, and a little of each guard. */
    double computeLoss() {
        return Math.log(tailMin)
                + 0.2 * Math.log(Objects.requireNonNull(metrics.p50Min()))
                + 0.1 * Math.log(Objects.requireNonNull(metrics.failP95Min()))
                + 0.1 * Math.log(metrics.buildMinutesPerChange())
                + 25.0 * metrics.falseRejections() / metrics.changes();
    }
}

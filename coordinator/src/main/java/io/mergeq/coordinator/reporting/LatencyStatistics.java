package io.mergeq.coordinator.reporting;

import com.google.common.math.Quantiles;
import io.mergeq.api.QueueStatistics.Latency;
import io.mergeq.coordinator.storage.FinalChangeSummary;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Latency percentiles of {@code landedChanges}, which are in landing order and part of {@code selection}. */
record LatencyStatistics(List<FinalChangeSummary> landedChanges, OutcomeSelection selection) {
    private static final int MAX_INTERVAL_COUNT = 48;
    private static final long MIN_INTERVAL_MS = 1_000;

    @Nullable
    Latency computeTotal() {
        return landedChanges.isEmpty() ? null : computePercentiles(getStartMs(), getEndMs(), landedChanges);
    }

    /** Intervals start at multiples of their length, so that past ones stay the same from one call to the next. */
    List<Latency> computeHistory() {
        if (landedChanges.isEmpty()) {
            return List.of();
        }
        long intervalMs = chooseIntervalMs();
        return landedChanges.stream()
                .collect(Collectors.groupingBy(
                        change -> change.resolvedAtMs() / intervalMs * intervalMs, TreeMap::new, Collectors.toList()))
                .entrySet()
                .stream()
                .map(interval ->
                        computePercentiles(interval.getKey(), interval.getKey() + intervalMs, interval.getValue()))
                .toList();
    }

    private long chooseIntervalMs() {
        long intervalMs = MIN_INTERVAL_MS;
        while (getEndMs() / intervalMs - getStartMs() / intervalMs >= MAX_INTERVAL_COUNT) {
            intervalMs *= 2;
        }
        return intervalMs;
    }

    private long getStartMs() {
        return landedChanges.get(0).resolvedAtMs();
    }

    private long getEndMs() {
        return landedChanges.get(landedChanges.size() - 1).resolvedAtMs();
    }

    private Latency computePercentiles(long startMs, long endMs, List<FinalChangeSummary> changes) {
        long[] latenciesMs =
                changes.stream().mapToLong(FinalChangeSummary::getLatencyMs).toArray();
        return new Latency(
                startMs,
                endMs,
                Math.toIntExact(selection.scaleTotal(changes.size())),
                computePercentile(latenciesMs, 50),
                computePercentile(latenciesMs, 90),
                computePercentile(latenciesMs, 99));
    }

    private static long computePercentile(long[] values, int percent) {
        return Math.round(Quantiles.percentiles().index(percent).compute(values));
    }
}

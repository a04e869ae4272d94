package io.mergeq.coordinator.http;

import com.google.common.collect.Maps;
import io.mergeq.api.QueueStatistics;
import io.mergeq.coordinator.reporting.StatisticsReporter;
import io.mergeq.coordinator.reporting.TimeRange;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves statistics. Those of a time range read the history, so they have their own thread and delay no other read. */
record StatisticsRoutes(ReadExecutor reads, StatisticsReporter reporter) {
    void registerRoutes(ApiRouter router) {
        Supplier<CompletableFuture<QueueStatistics>> latest =
                reads.shareRead("statistics", reporter::computeStatistics);
        Function<TimeRange, CompletableFuture<Optional<QueueStatistics>>> ranges =
                reads.batchReads("statistics-range", keys -> Maps.toMap(keys, reporter::computeStatistics));
        router.addRead(
                "/v1/statistics",
                call -> {
                    if (call.findParameter("since_ms") == null && call.findParameter("until_ms") == null) {
                        return latest.get();
                    }
                    long sinceMs = call.getLongParameter("since_ms", 0, 0, Long.MAX_VALUE);
                    long untilMs = call.getLongParameter("until_ms", Long.MAX_VALUE, sinceMs, Long.MAX_VALUE);
                    return ranges.apply(new TimeRange(sinceMs, untilMs)).thenApply(Optional::orElseThrow);
                },
                "since_ms",
                "until_ms");
    }
}

package io.mergeq.coordinator.http;

import com.google.common.collect.Maps;
import io.mergeq.api.QueueStatistics;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.TestStatistics;
import io.mergeq.coordinator.QueueService;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import io.mergeq.coordinator.reporting.QueueReporters;
import io.mergeq.coordinator.reporting.StatisticsReporter;
import io.mergeq.coordinator.reporting.TestReporter;
import io.mergeq.coordinator.reporting.TimeRange;
import io.mergeq.coordinator.shadow.ShadowReporter;
import io.mergeq.core.model.QueueName;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves statistics and the report of shadow mode. They read the history, so each has its own thread and delays no other read. */
record StatisticsRoutes(
        QueueService cluster, QueueAccess access, ReadExecutor reads, QueueCache<QueueReporters> reporters) {
    /** Returns the range of the parameters {@code since_ms} and {@code until_ms}, which is open where one is absent. */
    static TimeRange readRange(ApiCall call) {
        long sinceMs = call.getLongParameter("since_ms", 0, 0, Long.MAX_VALUE);
        return new TimeRange(sinceMs, call.getLongParameter("until_ms", Long.MAX_VALUE, sinceMs, Long.MAX_VALUE));
    }

    void registerRoutes(ApiRouter router) {
        Function<StatisticsReporter, CompletableFuture<QueueStatistics>> latest =
                reads.shareReads("statistics", StatisticsReporter::computeStatistics);
        var ranges = reads.batchGroupedReads(
                "statistics-range",
                (StatisticsReporter reporter, Set<TimeRange> keys) -> Maps.toMap(keys, reporter::computeStatistics));
        router.addRead(
                "/v1/statistics",
                call -> {
                    StatisticsReporter reporter = reporters
                            .getValue(access.openBranchQueue(call, Level.READ))
                            .statistics();
                    if (call.findParameter("since_ms") == null && call.findParameter("until_ms") == null) {
                        return latest.apply(reporter);
                    }
                    return ranges.apply(reporter, readRange(call)).thenApply(Optional::orElseThrow);
                },
                "queue",
                "since_ms",
                "until_ms");
        Function<TestReporter, CompletableFuture<TestStatistics>> tests =
                reads.shareReads("tests", TestReporter::computeStatistics);
        router.addRead(
                "/v1/tests",
                call -> tests.apply(reporters
                        .getValue(access.openBranchQueue(call, Level.READ))
                        .tests()),
                "queue");
        Function<QueueName, CompletableFuture<ShadowReport>> shadowReports =
                reads.shareReads("shadow-report", name -> new ShadowReporter(cluster.forQueue(name)).computeReport());
        router.addRead(
                "/v1/shadow-report",
                call -> shadowReports.apply(
                        access.openBranchQueue(call, Level.READ).getName()),
                "queue");
    }
}

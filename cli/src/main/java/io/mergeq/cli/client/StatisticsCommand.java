package io.mergeq.cli.client;

import static io.mergeq.cli.TerminalText.formatDuration;

import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueStatistics;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueOption;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ObjLongConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq statistics}. */
@Command(name = "statistics", description = "Show latency and its causes, budget use, and the targets that cost most.")
public final class StatisticsCommand implements Callable<Integer> {
    private static final int MAX_INTERVAL_COUNT = 8;

    @Mixin
    private PeriodOptions period = new PeriodOptions();

    @Mixin
    private QueueOption queueOption = new QueueOption();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        period.checkOrder();
        QueueStatistics statistics = clientOptions
                .createClient()
                .forQueue(queueOption.getName())
                .getStatistics(period.sinceMs, period.untilMs);
        output.printResponse(statistics, writer -> printTables(statistics, writer));
        return ExitStatus.SUCCESS;
    }

    private void printTables(QueueStatistics statistics, PrintWriter writer) {
        Table latencies = new Table("SINCE", "LANDED", "P50", "P90", "P99");
        List<QueueStatistics.Latency> history = statistics.latencyHistory();
        history.stream()
                .skip(Math.max(0, history.size() - MAX_INTERVAL_COUNT))
                .forEach(row -> addLatencyRow(
                        latencies, Instant.ofEpochMilli(row.startAtMs()).toString(), row));
        if (statistics.latency() != null) {
            addLatencyRow(latencies, "overall", statistics.latency());
        }
        Table budget = new Table("BUILD KIND", "RUNNING", "CANCELLING", "SLOT TIME");
        statistics
                .budgetUse()
                .forEach(row -> budget.addRow(
                        ApiJson.formatEnum(row.kind()),
                        row.runningCount(),
                        row.cancellingCount(),
                        formatDuration(row.recentBuildMs())));
        Table contended = new Table("CONTENDED TARGET", "PENDING CHANGES", "DEPENDENCIES");
        statistics
                .contendedTargets()
                .forEach(row -> contended.addRow(row.target(), row.pendingCount(), row.dependencyCount()));
        Table flaky = new Table("FLAKY TARGET", "FLAKES", "LANDED CHANGES");
        statistics.flakyTargets().forEach(row -> flaky.addRow(row.target(), row.flakeCount(), row.landedCount()));

        Table waits = createWaitTable(statistics.waitingTimes());
        Table costs = new Table("COSTLY TARGET", "SLOT TIME", "CHANGES");
        statistics
                .targetCosts()
                .forEach(row -> costs.addRow(row.target(), formatDuration(row.buildMs()), row.changeCount()));
        Table causes = new Table("CHANGES ON ALL TARGETS", "PATH OR REASON");
        statistics
                .allTargetsCauses()
                .forEach(row -> causes.addRow(row.changeCount() + " of " + statistics.allTargetsCount(), row.cause()));
        writer.println("The pending changes and "
                + (!period.isSet()
                        ? "the latest " + statistics.outcomeCount() + " final ones"
                        : "the " + statistics.outcomeCount() + " final ones of that period"
                                + (statistics.sampleSize() < statistics.outcomeCount()
                                        ? ", estimated from " + statistics.sampleSize()
                                        : ""))
                + ":");
        for (Table table : List.of(latencies, waits, budget, costs, contended, flaky, causes)) {
            writer.println();
            table.printRows(writer);
        }
    }

    private static Table createWaitTable(List<QueueStatistics.WaitingTime> times) {
        Table table = new Table("WAITING FOR", "MEAN TIME", "SHARE");
        long totalMs =
                times.stream().mapToLong(QueueStatistics.WaitingTime::meanMs).sum();
        ObjLongConsumer<String> addRow = (label, meanMs) ->
                table.addRow(label, formatDuration(meanMs), Math.round(100.0 * meanMs / totalMs) + "%");
        if (totalMs > 0) {
            times.stream()
                    .filter(time -> time.meanMs() > 0)
                    .forEach(time -> addRow.accept(time.cause().getDescription(), time.meanMs()));
            addRow.accept("Total", totalMs);
            addRow.accept(
                    "Of that, what more slots shorten",
                    times.stream()
                            .filter(time -> time.cause().isBudgetCost())
                            .mapToLong(QueueStatistics.WaitingTime::meanMs)
                            .sum());
        }
        return table;
    }

    private static void addLatencyRow(Table table, String label, QueueStatistics.Latency latency) {
        table.addRow(
                label,
                latency.landedCount(),
                formatDuration(latency.p50Ms()),
                formatDuration(latency.p90Ms()),
                formatDuration(latency.p99Ms()));
    }
}

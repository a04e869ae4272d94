package io.mergeq.cli.client;

import static io.mergeq.cli.TerminalText.formatDuration;

import io.mergeq.api.ApiJson;
import io.mergeq.api.QueueStatistics;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code mergeq statistics}. */
@Command(name = "statistics", description = "Show latency, budget use, and the most contended and flakiest targets.")
public final class StatisticsCommand implements Callable<Integer> {
    private static final int MAX_INTERVAL_COUNT = 8;

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        QueueStatistics statistics = clientOptions.createClient().getStatistics();
        output.printResponse(statistics, writer -> printTables(statistics, writer));
        return ExitStatus.SUCCESS;
    }

    private static void printTables(QueueStatistics statistics, PrintWriter writer) {
        Table latencies = new Table("SINCE", "LANDED", "P50", "P90", "P99");
        List<QueueStatistics.Latency> history = statistics.latencyHistory();
        history.stream()
                .skip(Math.max(0, history.size() - MAX_INTERVAL_COUNT))
                .forEach(row -> addLatencyRow(
                        latencies, Instant.ofEpochMilli(row.startAtMs()).toString(), row));
        if (statistics.latency() != null) {
            addLatencyRow(latencies, "overall", statistics.latency());
        }
        Table budget = new Table("BUILD KIND", "RUNNING", "CANCELLING", "RECENT SLOT TIME");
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

        writer.println("The pending changes and the latest " + statistics.outcomeCount() + " final ones:");
        for (Table table : List.of(latencies, budget, contended, flaky)) {
            writer.println();
            table.printRows(writer);
        }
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

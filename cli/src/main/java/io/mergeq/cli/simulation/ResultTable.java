package io.mergeq.cli.simulation;

import io.mergeq.cli.Table;
import io.mergeq.simulator.metrics.Metrics;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Prints one row per scenario. */
final class ResultTable {
    private record Column(String header, String format, Function<Metrics, @Nullable Number> metric) {
        @Nullable
        String formatCell(@Nullable Metrics metrics) {
            Number value = metrics == null ? null : metric.apply(metrics);
            return value == null ? null : String.format(Locale.ROOT, format, value);
        }
    }

    private static final List<Column> METRIC_COLUMNS = List.of(
            new Column("CHANGES", "%d", Metrics::changes),
            new Column("LANDED", "%d", Metrics::landed),
            new Column("P50", "%.1f", Metrics::p50Min),
            new Column("P95", "%.1f", Metrics::p95Min),
            new Column("P99", "%.1f", Metrics::p99Min),
            new Column("FALSE REJECTIONS", "%d", Metrics::falseRejections),
            new Column("BUILD MIN/CHANGE", "%.1f", Metrics::buildMinutesPerChange));

    /** These appear only where they differ from P99. */
    private static final List<Column> SUBSET_COLUMNS = List.of(
            new Column("SMALL QUEUE P99", "%.1f", Metrics::smallQueueP99Min),
            new Column("NORMAL PRIORITY P99", "%.1f", Metrics::normalPriorityP99Min));

    private ResultTable() {}

    private static boolean differsFromP99(Column column, @Nullable Metrics metrics) {
        Number value = metrics == null ? null : column.metric().apply(metrics);
        return metrics != null && value != null && !value.equals(metrics.p99Min());
    }

    static void printResults(List<ScenarioResult> results, PrintWriter writer) {
        List<Column> columns = Stream.concat(
                        METRIC_COLUMNS.stream(),
                        SUBSET_COLUMNS.stream()
                                .filter(column ->
                                        results.stream().anyMatch(result -> differsFromP99(column, result.medians()))))
                .toList();
        Table table = new Table(Stream.concat(
                        Stream.of("WORKLOAD", "POLICY", "BUDGET", "SEEDS"),
                        columns.stream().map(Column::header))
                .toArray(String[]::new));
        for (ScenarioResult result : results) {
            Stream<Object> labels = Stream.of(
                    result.workload(),
                    result.policy(),
                    result.budget(),
                    result.runs().size());
            table.addRow(Stream.concat(labels, columns.stream().map(column -> column.formatCell(result.medians())))
                    .toArray());
        }
        table.printRows(writer);
        writer.println();
        writer.println(
                "P50, P95 and P99 are submit-to-land latencies in minutes. Each value is the median over the seeds.");
    }
}

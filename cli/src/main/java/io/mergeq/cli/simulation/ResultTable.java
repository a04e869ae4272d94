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

    private ResultTable() {}

    static void printResults(List<ScenarioResult> results, PrintWriter writer) {
        Table table = new Table(Stream.concat(
                        Stream.of("WORKLOAD", "POLICY", "BUDGET", "SEEDS"),
                        METRIC_COLUMNS.stream().map(Column::header))
                .toArray(String[]::new));
        for (ScenarioResult result : results) {
            Stream<Object> labels = Stream.of(
                    result.workload(),
                    result.policy(),
                    result.budget(),
                    result.runs().size());
            table.addRow(Stream.concat(
                            labels, METRIC_COLUMNS.stream().map(column -> column.formatCell(result.medians())))
                    .toArray());
        }
        table.printRows(writer);
        writer.println();
        writer.println(
                "P50, P95 and P99 are submit-to-land latencies in minutes. Each value is the median over the seeds.");
    }
}

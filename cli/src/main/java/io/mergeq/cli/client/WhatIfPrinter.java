package io.mergeq.cli.client;

import static io.mergeq.cli.TerminalText.formatDuration;

import com.google.common.base.Strings;
import io.mergeq.api.WhatIfReport;
import io.mergeq.api.WhatIfReport.Figures;
import io.mergeq.api.WhatIfReport.Result;
import io.mergeq.cli.Table;
import io.mergeq.cli.TerminalText;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Prints a finished replay of the history as a table with bars. */
final class WhatIfPrinter {
    private static final int BAR_WIDTH = 10;

    private final WhatIfReport report;
    private final Result recorded;

    WhatIfPrinter(WhatIfReport report) {
        this.report = report;
        recorded = Objects.requireNonNull(report.recorded());
    }

    void printReport(PrintWriter writer) {
        Table table = new Table("BUDGET", "SOURCE", "P50", "P99", "BUILD MINUTES");
        addRow(table, recorded, "recorded");
        report.replays().forEach(replay -> addRow(table, replay, "replayed"));
        writer.println(
                "The period's " + Objects.requireNonNull(recorded.figures()).landedCount()
                        + " landed changes of all queues. The budget was not changed.");
        writer.println();
        table.printRows(writer);
        Stream.concat(
                        report.replays().stream()
                                .filter(replay -> replay.failure() != null)
                                .map(replay -> "With a budget of " + replay.budget() + ", " + replay.failure() + "."),
                        report.caveats().stream())
                .forEach(note -> writer.println(System.lineSeparator() + TerminalText.sanitizeText(note)));
    }

    private void addRow(Table table, Result result, String source) {
        Figures figures = result.figures();
        if (figures == null) {
            table.addRow(result.budget(), source, null, null, null);
        } else {
            table.addRow(
                    result.budget(),
                    source,
                    formatBar(figures.p50Ms(), Figures::p99Ms) + formatDuration(figures.p50Ms()),
                    formatBar(figures.p99Ms(), Figures::p99Ms) + formatDuration(figures.p99Ms()),
                    formatBar(figures.buildMinutes(), Figures::buildMinutes) + figures.buildMinutes());
        }
    }

    /** A full bar stands for the greatest {@code scale} of any row. */
    private String formatBar(long value, ToLongFunction<Figures> scale) {
        long maxValue = Stream.concat(Stream.of(recorded), report.replays().stream())
                .flatMap(result -> Stream.ofNullable(result.figures()))
                .mapToLong(scale)
                .reduce(1, Math::max);
        return Strings.padEnd("#".repeat((int) Math.round((double) BAR_WIDTH * value / maxValue)), BAR_WIDTH, '.')
                + " ";
    }
}

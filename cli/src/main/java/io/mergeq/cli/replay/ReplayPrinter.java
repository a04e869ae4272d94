package io.mergeq.cli.replay;

import com.google.errorprone.annotations.FormatMethod;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.simulator.metrics.Metrics;
import java.io.PrintWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints the result of a replay. */
public final class ReplayPrinter {
    private ReplayPrinter() {}

    /** Prints {@code result} and returns the exit status. A violation is thrown as a {@link CommandException}. */
    public static int reportResult(ReplayResult result, OutputOptions output) {
        output.printResult(result, writer -> printText(result, writer));
        if (result.check().violation() != null) {
            throw new CommandException(
                    ExitStatus.NEGATIVE_RESULT, result.check().violation().toString());
        }
        return ExitStatus.SUCCESS;
    }

    /** Prints everything but the checks. */
    public static void printMetrics(ReplayResult result, PrintWriter writer) {
        Table fields = new Table(
                "Workload",
                formatText("%s, budget %d, replayed in %.1f s", result.workload(), result.budget(), result.elapsedS()));
        Metrics metrics = result.metrics();
        if (metrics != null) {
            fields.addRow(
                            "Changes",
                            formatText(
                                    "%d: %d landed, %d failed, %d cancelled",
                                    metrics.changes(), metrics.landed(), metrics.failed(), metrics.cancelled()))
                    .addRow(
                            "Submit to land",
                            metrics.p50Min() == null
                                    ? "no change landed that was submitted after the warm-up"
                                    : formatText(
                                            "p50 %.1f, p95 %.1f, p99 %.1f minutes of workload time",
                                            metrics.p50Min(), metrics.p95Min(), metrics.p99Min()))
                    .addRow("False rejections", metrics.falseRejections())
                    .addRow(
                            "Builds",
                            formatText(
                                    "%.2f builds and %.1f build minutes per change, at most %d at once",
                                    metrics.buildsPerChange(),
                                    metrics.buildMinutesPerChange(),
                                    metrics.maxActiveBuilds()));
        }
        ReplayResult.SubmitLatency latency = result.submitLatency();
        fields.addRow(
                        "Acknowledgement",
                        formatText(
                                "p50 %.1f, p99 %.1f, maximum %.1f ms; at most %.0f ms behind schedule",
                                latency.p50Ms(), latency.p99Ms(), latency.maxMs(), latency.maxLagMs()))
                .printRows(writer);
    }

    private static void printText(ReplayResult result, PrintWriter writer) {
        printMetrics(result, writer);
        if (result.check().violation() == null) {
            writer.println();
            Table promises = new Table("CHECK", "HOLDS OVER " + result.check().eventCount() + " EVENTS");
            result.check().promises().forEach(promise -> promises.addRow(promise.id(), promise.description()));
            promises.printRows(writer);
        }
    }

    @FormatMethod
    private static String formatText(String format, @Nullable Object... values) {
        return String.format(Locale.ROOT, format, values);
    }
}

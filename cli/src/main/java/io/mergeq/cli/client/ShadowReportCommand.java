package io.mergeq.cli.client;

import static io.mergeq.cli.TerminalText.formatDuration;

import io.mergeq.api.ApiJson;
import io.mergeq.api.ShadowReport;
import io.mergeq.api.ShadowReport.Outcome;
import io.mergeq.api.VerdictDetail;
import io.mergeq.cli.ClientOptions;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.QueueOption;
import io.mergeq.cli.Table;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mergeq shadow-report}. */
@Command(name = "shadow-report", description = "Show what a cluster in shadow mode would have done with each merge.")
public final class ShadowReportCommand implements Callable<Integer> {
    @Option(names = "--all", description = "List the merges that would have landed too.")
    private boolean listsAll;

    @Mixin
    private QueueOption queueOption = new QueueOption();

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() {
        ShadowReport report =
                clientOptions.createClient().forQueue(queueOption.getName()).getShadowReport();
        output.printResponse(report, writer -> printReport(report, writer));
        return ExitStatus.SUCCESS;
    }

    private void printReport(ShadowReport report, PrintWriter writer) {
        if (report.merges().isEmpty()) {
            writer.println(
                    "No merge has been followed yet. The report covers the merges made while the cluster is in shadow mode.");
            return;
        }
        writer.printf(
                "Of %d merges, mergeq would have landed %d and rejected %d. Not judged: %d. Pending: %d.%n",
                report.merges().size(),
                report.listMerges(Outcome.WOULD_LAND).size(),
                report.listMerges(Outcome.WOULD_REJECT).size(),
                report.listMerges(Outcome.NOT_JUDGED).size(),
                report.listMerges(Outcome.PENDING).size());
        ShadowReport.Delay delay = report.delay();
        if (delay != null) {
            writer.printf(
                    "They would have landed later by %s at p50, %s at p90 and %s at most.%n",
                    formatDuration(delay.p50Ms()), formatDuration(delay.p90Ms()), formatDuration(delay.maxMs()));
        }
        List<ShadowReport.Merge> merges = report.merges().stream()
                .filter(merge -> listsAll || merge.outcome() != Outcome.WOULD_LAND)
                .toList();
        if (!merges.isEmpty()) {
            Table table = new Table("MERGED", "CHANGE", "OUTCOME", "AFTER", "TITLE", "REASON");
            merges.forEach(merge -> addRow(table, merge));
            writer.println();
            table.printRows(writer);
        }
    }

    private static void addRow(Table table, ShadowReport.Merge merge) {
        Long decidedAtMs = merge.decidedAtMs();
        VerdictDetail verdict = merge.outcome() == Outcome.WOULD_LAND ? null : merge.verdict();
        table.addRow(
                Instant.ofEpochMilli(merge.mergedAtMs()).truncatedTo(ChronoUnit.SECONDS),
                merge.change(),
                ApiJson.formatEnum(merge.outcome()),
                decidedAtMs == null ? null : formatDuration(decidedAtMs - merge.mergedAtMs()),
                merge.title(),
                verdict == null ? null : verdict.describeOutcome());
    }
}

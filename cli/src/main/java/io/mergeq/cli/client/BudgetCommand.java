package io.mergeq.cli.client;

import io.mergeq.api.QueueSummary;
import io.mergeq.api.WhatIfReport;
import io.mergeq.api.client.QueueClient;
import io.mergeq.cli.CommandException;
import io.mergeq.cli.ExitStatus;
import io.mergeq.cli.ProgressReporter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mergeq budget}. */
@Command(
        name = "budget",
        description = "Set the maximum number of builds at once. A lower budget takes effect as builds finish.")
public final class BudgetCommand extends AbstractControlCommand {
    private static final Duration DEFAULT_PERIOD = Duration.ofDays(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Parameters(
            paramLabel = "N",
            arity = "1..*",
            description = "The new budget. With 0, no build starts. --dry-run takes up to "
                    + WhatIfReport.MAX_BUDGET_COUNT + " budgets.")
    private List<Integer> budgets = List.of();

    @Option(
            names = "--dry-run",
            description =
                    "Change nothing, and replay the cluster's history at each budget instead. The default period is one day.")
    private boolean isDryRun;

    @Mixin
    private PeriodOptions period = new PeriodOptions();

    @Override
    public Integer call() throws InterruptedException {
        if (isDryRun) {
            return printReplay();
        }
        if (budgets.size() > 1 || period.isSet()) {
            throw new CommandException(ExitStatus.USAGE_ERROR, "--since, --until and several budgets need --dry-run");
        }
        return super.call();
    }

    @Override
    QueueSummary applyControl(QueueClient client) {
        return client.getControls().setBudget(budgets.get(0));
    }

    private int printReplay() throws InterruptedException {
        period.checkOrder();
        WhatIfReport report = waitForReplay(createClient());
        if (report.state() == WhatIfReport.State.REFUSED) {
            throw new CommandException(ExitStatus.NEGATIVE_RESULT, String.valueOf(report.refusal()));
        }
        getOutput().printResponse(report, new WhatIfPrinter(report)::printReport);
        return ExitStatus.SUCCESS;
    }

    private WhatIfReport waitForReplay(QueueClient client) throws InterruptedException {
        long untilMs = Objects.requireNonNullElse(
                period.untilMs, Math.max(System.currentTimeMillis(), Objects.requireNonNullElse(period.sinceMs, 0L)));
        long sinceMs = Objects.requireNonNullElse(period.sinceMs, Math.max(0, untilMs - DEFAULT_PERIOD.toMillis()));
        try (ProgressReporter progress = ProgressReporter.forStandardError()) {
            while (true) {
                WhatIfReport report = client.pollWhatIf(budgets, sinceMs, untilMs);
                if (report.state() != WhatIfReport.State.RUNNING) {
                    return report;
                }
                progress.showProgress(
                        report.recorded() == null
                                ? "Reading the history"
                                : "Replaying: " + report.progressPercent() + "%");
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
        }
    }
}

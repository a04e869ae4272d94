package io.mergeq.faults.pulls;

import io.mergeq.cli.OutputOptions;
import io.mergeq.cli.Table;
import io.mergeq.verification.cluster.CheckResult;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** The result of a run with pull requests. */
record PullRequestReport(List<CheckResult> checks, List<DelayReport.Delay> delays, List<RequestLog.Traffic> traffic) {
    boolean isSatisfied() {
        return checks.stream().allMatch(check -> check.status() == CheckResult.Status.HOLDS);
    }

    void printReport(OutputOptions output) {
        output.printResult(this, this::printTables);
    }

    private void printTables(PrintWriter writer) {
        Table checkTable = new Table("CHECK", "RESULT", "DETAIL");
        checks.forEach(check -> checkTable.addRow(check.promise(), check.status(), check.detail()));
        checkTable.printRows(writer);
        Table delayTable = new Table("DELAY", "SAMPLES", "P50 MS", "P99 MS", "MAX MS");
        delays.forEach(delay ->
                delayTable.addRow(delay.name(), delay.sampleCount(), delay.p50Ms(), delay.p99Ms(), delay.maxMs()));
        delayTable.printRows(writer);
        if (!traffic.isEmpty()) {
            Table trafficTable =
                    new Table("PHASE", "SECONDS", "LANDED", "API REQUESTS", "API PER HOUR", "GIT REQUESTS");
            traffic.forEach(phase -> trafficTable.addRow(
                    phase.phase(),
                    phase.durationMs() / 1_000,
                    phase.landedCount(),
                    phase.apiCount(),
                    phase.apiCount() * Duration.ofHours(1).toMillis() / phase.durationMs(),
                    phase.gitCount()));
            trafficTable.printRows(writer);
        }
    }
}

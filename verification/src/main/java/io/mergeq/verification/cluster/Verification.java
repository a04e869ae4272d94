package io.mergeq.verification.cluster;

import io.mergeq.verification.log.CheckReport;
import io.mergeq.verification.log.Promise;
import io.mergeq.verification.log.Violation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of checking a run's records against every promise, in the form that {@code --json} prints. */
public record Verification(long eventCount, List<CheckResult> checks) {
    /** Covers the rounding of clocks on one machine. */
    public static final int DEFAULT_TOLERANCE_MS = 5;

    /** Runs every check. {@code toleranceMs} is the largest difference between the clocks that wrote the records. */
    public static Verification checkRecords(RunRecords records, long toleranceMs) {
        List<CheckResult> checks =
                new ArrayList<>(fromLogReport(records.logReport()).checks());
        if (!records.hasEnded()) {
            checks.add(new CheckResult(
                    "end",
                    "log",
                    CheckResult.Status.UNCHECKED,
                    "the queue is not idle, so final states and slots are still outstanding"));
        }
        WorkerRuns runs = new WorkerRuns(records, toleranceMs);
        checks.add(runCheck("P1", "clients", new ClientCheck(records, toleranceMs)::checkResponses));
        checks.add(runCheck("P2", "workers", new WorkerResultCheck(records, runs)::checkResults));
        checks.add(runCheck("P3", "workers", new WorkerBudgetCheck(runs)::checkBudget));
        checks.add(runCheck("P4", "faults", new QuorumCheck(records, toleranceMs)::checkQuorumLosses));
        checks.add(runCheck("P5", "workers", new WorkerRefundCheck(records, runs, toleranceMs)::checkRefunds));
        checks.add(runCheck("P6", "workers", new WorkerStartCheck(records, runs)::checkStarts));
        checks.sort(Comparator.comparing(CheckResult::promise));
        return new Verification(records.logReport().eventCount(), checks);
    }

    public static Verification fromLogReport(CheckReport report) {
        return new Verification(
                report.eventCount(),
                report.promises().stream()
                        .map(promise -> createLogResult(promise, report.violation()))
                        .toList());
    }

    public Verification withChecks(List<CheckResult> results) {
        return new Verification(
                eventCount, Stream.concat(checks.stream(), results.stream()).toList());
    }

    private static CheckResult createLogResult(Promise promise, @Nullable Violation violation) {
        if (violation == null) {
            return new CheckResult(promise.id(), "log", CheckResult.Status.HOLDS, promise.description());
        }
        return violation.promise().equals(promise)
                ? new CheckResult(
                        promise.id(),
                        "log",
                        CheckResult.Status.VIOLATED,
                        violation.message() + ", at " + violation.location())
                : new CheckResult(
                        promise.id(),
                        "log",
                        CheckResult.Status.UNCHECKED,
                        "checked only up to " + violation.location());
    }

    private static CheckResult runCheck(String promise, String source, Supplier<String> check) {
        try {
            return new CheckResult(promise, source, CheckResult.Status.HOLDS, check.get());
        } catch (CheckException e) {
            return new CheckResult(promise, source, e.status, String.valueOf(e.getMessage()));
        }
    }
}

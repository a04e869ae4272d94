package io.mergeq.worker.command;

import io.mergeq.api.BuildTests;
import io.mergeq.config.shell.ShellScript;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import io.mergeq.sandbox.SecretMask;
import io.mergeq.testreports.InvalidReportException;
import io.mergeq.testreports.LiveReportDirectory;
import io.mergeq.testreports.ReportDirectory;
import io.mergeq.testreports.ReportLimits;
import io.mergeq.testreports.ReportSummaries;
import io.mergeq.testreports.TargetOutcome;
import io.mergeq.testreports.TargetReport;
import io.mergeq.testreports.TestOutcome;
import io.mergeq.testreports.TestResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the report directory of one command, while it runs and when it has ended. Reports never change a build's result. */
final class TestReportCollector {
    private static final Logger LOGGER = LoggerFactory.getLogger(TestReportCollector.class);
    private static final long POLL_INTERVAL_MS = 250;

    /** The names of failed targets are replicated. */
    private static final int MAX_FAILED_TARGET_CHARACTERS = 64 << 10;

    /** A full directory takes up to half of a worker's default heap, so the process reads one at a time. */
    private static final Semaphore FULL_READ_PERMIT = new Semaphore(1, true);

    /** Every slot may read this much while its command runs. Further failures wait for the command's end. */
    private static final ReportLimits LIVE_LIMITS = new ReportLimits(64 << 20, 200_000, 64, 20_000, 2 << 20, 1 << 20);

    /** A read within {@link #LIVE_LIMITS} takes up to about 20 MB, so the slots share these permits. */
    private static final Semaphore LIVE_READ_PERMITS = new Semaphore(2, true);

    /** Bounds what each slot retains until its command ends. */
    private static final int MAX_EARLY_TEST_COUNT = 128;

    private final Workspace workspace;
    private final String command;
    private final Set<String> targets;
    private final TestListener listener;
    private final SecretMask mask;
    private final List<TargetReport> earlyReports = new ArrayList<>();
    private int omittedEarlyTestCount;

    interface CommandCall {
        CommandOutcome runCommand() throws IOException, InterruptedException;
    }

    /** {@code targets} are those that the command was asked to build. */
    TestReportCollector(Workspace workspace, String command, List<String> targets, TestListener listener) {
        this.workspace = workspace;
        this.command = command;
        this.targets = Set.copyOf(targets);
        this.listener = listener;
        this.mask = workspace.getSecretMask();
    }

    /** Makes {@code call}, and meanwhile passes its failures to the listener from one of {@code threads}. */
    CommandOutcome watchCommand(Executor threads, CommandCall call) throws IOException, InterruptedException {
        CountDownLatch commandEnd = new CountDownLatch(1);
        CompletableFuture<Void> polling = CompletableFuture.runAsync(() -> pollFailures(commandEnd), threads);
        try {
            return call.runCommand();
        } finally {
            commandEnd.countDown();
            polling.join();
        }
    }

    /** Returns {@code report} with the results of the command, which has ended. */
    BuildReport addResults(BuildReport report, BoundedLog log) throws InterruptedException {
        if (!report.result().isConclusive()) {
            // Reading would delay the release of the slot.
            listener.onReports().accept(summarizeEarlyReports());
            return report;
        }
        FULL_READ_PERMIT.acquire();
        try {
            List<TargetReport> reports = maskTargets(
                    ReportDirectory.readTargets(workspace.getReportDirectory(), ReportLimits.DEFAULT, mask::maskText));
            listener.onReports().accept(ReportSummaries.toBuildTests(reports));
            return reports.isEmpty() ? report : summarizeReports(report, reports);
        } catch (InvalidReportException e) {
            String error = mask.maskText(String.valueOf(e.getMessage()));
            log.writeNote("ignoring all test reports, because of " + error);
            listener.onReports().accept(summarizeEarlyReports().withError(error));
            return report;
        } finally {
            FULL_READ_PERMIT.release();
        }
    }

    /** Returns {@code report} for a build that must attribute nothing to a target. It keeps the names of the failed tests. */
    static BuildReport removeTargets(BuildReport report) {
        List<FailedTest> tests = report.testResults().failedTests().stream()
                .filter(test -> !test.name().isEmpty())
                .map(test -> new FailedTest("", test.name(), test.message()))
                .toList();
        return report.withFailedTargets(List.of()).withTestResults(new TestResults(tests, List.of(), false, false));
    }

    private void pollFailures(CountDownLatch commandEnd) {
        LiveReportDirectory directory = new LiveReportDirectory(
                workspace.getReportDirectory(), workspace.getReportLink(), LIVE_LIMITS, mask::maskText);
        try {
            while (!commandEnd.await(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                if (LIVE_READ_PERMITS.tryAcquire(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    List<FailedTest> tests;
                    try {
                        tests = readNewFailures(directory);
                    } finally {
                        LIVE_READ_PERMITS.release();
                    }
                    if (!tests.isEmpty()) {
                        listener.onFailures().handleFailures(tests);
                    }
                }
                if (earlyReports.size() >= TestResults.MAX_FAILED_TEST_COUNT) {
                    return;
                }
            }
        } catch (IOException e) {
            LOGGER.debug("No further failure is reported before the command ends: {}", mask.maskText(e.toString()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Retains only the first failed tests, and at least one of each target. */
    private List<FailedTest> readNewFailures(LiveReportDirectory directory) throws IOException {
        List<TargetReport> failures = maskTargets(directory.readNewFailures());
        for (TargetReport report : failures) {
            int retainedCount = earlyReports.stream()
                    .mapToInt(other -> other.tests().size())
                    .sum();
            List<TestResult> tests = report.tests().stream()
                    .filter(test -> test.outcome() == TestOutcome.FAILED)
                    .limit(Math.max(1, MAX_EARLY_TEST_COUNT - retainedCount))
                    .toList();
            omittedEarlyTestCount += report.tests().size() - tests.size();
            if (earlyReports.size() < MAX_EARLY_TEST_COUNT) {
                earlyReports.add(new TargetReport(report.target(), report.outcome(), tests));
            } else {
                omittedEarlyTestCount += 1 + tests.size();
            }
        }
        return TestResults.limitFailedTests(ReportSummaries.listFailedTests(failures));
    }

    private BuildTests summarizeEarlyReports() {
        BuildTests tests = ReportSummaries.toBuildTests(earlyReports);
        return BuildTests.collectResults(tests.targets(), tests.tests(), tests.omittedCount() + omittedEarlyTestCount);
    }

    /**
     * Returns whether the passes that a failed command has reported cover all its steps. It must state that itself, or
     * through its only program, because a program does not know the steps that follow it.
     */
    private boolean reportsWholeCommand() {
        return (ShellScript.runsOneProgram(command) || command.contains(ReportDirectory.TARGETS_FILE))
                && Files.isRegularFile(
                        workspace.getReportDirectory().resolve(ReportDirectory.COMPLETE_MARKER),
                        LinkOption.NOFOLLOW_LINKS);
    }

    /** A name with a secret becomes that of no target, because its masked form could be the name of another. */
    private List<TargetReport> maskTargets(List<TargetReport> reports) {
        return reports.stream()
                .map(report -> targets.contains(report.target())
                                || mask.maskText(report.target()).equals(report.target())
                        ? report
                        : new TargetReport("", report.outcome(), report.tests()))
                .toList();
    }

    private BuildReport summarizeReports(BuildReport report, List<TargetReport> reports) {
        if (report.result() == BuildResult.PASSED) {
            return report.withTestResults(new TestResults(
                    ReportSummaries.listToleratedFailures(reports), listPassedTargets(reports), true, true));
        }
        List<TargetReport> otherReports = ReportSummaries.removePassedTargets(reports);
        List<FailedTest> failedTests = ReportSummaries.listFailedTests(otherReports);
        Set<String> failedTargets = new LinkedHashSet<>(report.failedTargets());
        failedTests.forEach(test -> failedTargets.add(test.target()));
        // Otherwise a build of the remaining targets might not repeat the step that failed.
        boolean hasOnlyOwnFailures =
                !report.isTimeout() && !failedTargets.isEmpty() && targets.containsAll(failedTargets);
        List<String> passedTargets = listPassedTargets(reports).stream()
                .filter(target -> hasOnlyOwnFailures && !failedTargets.contains(target))
                .toList();
        boolean listsAllFailures = !report.isTimeout()
                && !failedTargets.isEmpty()
                && failedTargets.size()
                        == otherReports.stream()
                                .filter(TestReportCollector::hasFailedInTests)
                                .count();
        return (failedTargets.contains("") ? report : report.withFailedTargets(limitTargets(failedTargets)))
                .withTestResults(new TestResults(failedTests, passedTargets, reportsWholeCommand(), listsAllFailures));
    }

    private List<String> listPassedTargets(List<TargetReport> reports) {
        return reports.stream()
                .filter(report -> report.outcome() == TargetOutcome.PASSED)
                .map(TargetReport::target)
                .filter(target -> targets.contains(target) && !target.equals("*"))
                .toList();
    }

    private static boolean hasFailedInTests(TargetReport report) {
        return report.outcome() == TargetOutcome.FAILED
                && report.tests().stream().anyMatch(test -> test.outcome() == TestOutcome.FAILED);
    }

    private static List<String> limitTargets(Set<String> names) {
        List<String> kept = new ArrayList<>();
        int characterCount = 0;
        for (String name : names) {
            characterCount += name.length() + 1;
            if (characterCount > MAX_FAILED_TARGET_CHARACTERS + 1) {
                break;
            }
            kept.add(name);
        }
        return kept;
    }
}

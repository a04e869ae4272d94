package io.mergeq.testreports;

import io.mergeq.api.BuildTests;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Converts reports to the bounded forms in which they are replicated and stored. */
public final class ReportSummaries {
    private ReportSummaries() {}

    /**
     * Returns the failed tests of {@code reports}, and an unnamed test for a failed target without one. The first failure of each target
     * precedes the others, so that {@link TestResults#MAX_FAILED_TEST_COUNT} drops as few targets as possible.
     */
    public static List<FailedTest> listFailedTests(List<TargetReport> reports) {
        return Stream.concat(
                        reports.stream()
                                .flatMap(report -> streamFailures(report).limit(1)),
                        reports.stream()
                                .flatMap(report -> streamFailures(report).skip(1)))
                .toList();
    }

    /** Returns the failures that a passed build has tolerated: its failed tests, and then those that passed only in their runner's rerun. */
    public static List<FailedTest> listToleratedFailures(List<TargetReport> reports) {
        return Stream.concat(
                        listFailedTests(reports).stream(),
                        reports.stream()
                                .flatMap(report -> report.tests().stream()
                                        .filter(test -> test.outcome() == TestOutcome.FLAKY)
                                        .map(test -> new FailedTest(report.target(), test.name(), test.message()))))
                .toList();
    }

    /** A failed test of a passed target, such as a quarantined one, is no cause of a failure. */
    public static List<TargetReport> removePassedTargets(List<TargetReport> reports) {
        return reports.stream()
                .filter(report -> report.outcome() != TargetOutcome.PASSED)
                .toList();
    }

    /** Reverses {@link #toBuildTests}. */
    public static List<TargetReport> fromBuildTests(BuildTests results) {
        Map<String, TargetOutcome> outcomes = new LinkedHashMap<>();
        results.targets()
                .forEach(target -> outcomes.merge(
                        target.name(), TargetOutcome.valueOf(target.result().name()), TargetOutcome::mergeOutcome));
        Map<String, List<TestResult>> testsByTarget = new HashMap<>();
        for (BuildTests.Test test : results.tests()) {
            String target = Objects.toString(test.target(), "");
            outcomes.putIfAbsent(target, TargetOutcome.UNREPORTED);
            testsByTarget
                    .computeIfAbsent(target, unused -> new ArrayList<>())
                    .add(new TestResult(
                            test.name(),
                            TestOutcome.valueOf(test.result().name()),
                            Duration.ofMillis(test.durationMs()),
                            Objects.toString(test.message(), "")));
        }
        return TargetReport.combineResults(outcomes, testsByTarget);
    }

    /** Returns {@code reports} within the size limit of {@link BuildTests#collectResults}. */
    public static BuildTests toBuildTests(List<TargetReport> reports) {
        return BuildTests.collectResults(
                reports.stream()
                        .filter(report -> report.outcome() != TargetOutcome.UNREPORTED
                                && !report.target().isEmpty())
                        .map(report -> new BuildTests.Target(
                                report.target(),
                                BuildTests.TargetResult.valueOf(report.outcome().name())))
                        .toList(),
                reports.stream()
                        .flatMap(report -> report.tests().stream().map(test -> toTest(report.target(), test)))
                        .toList(),
                0);
    }

    private static BuildTests.Test toTest(String target, TestResult test) {
        return new BuildTests.Test(
                target.isEmpty() ? null : target,
                test.name(),
                BuildTests.TestResult.valueOf(test.outcome().name()),
                test.duration().toMillis(),
                test.message().isEmpty() ? null : test.message());
    }

    private static Stream<FailedTest> streamFailures(TargetReport report) {
        if (report.tests().stream().noneMatch(ReportSummaries::hasFailed)) {
            return report.outcome() == TargetOutcome.FAILED
                    ? Stream.of(new FailedTest(report.target(), "", ""))
                    : Stream.empty();
        }
        return report.tests().stream()
                .filter(ReportSummaries::hasFailed)
                .map(test -> new FailedTest(report.target(), test.name(), test.message()));
    }

    private static boolean hasFailed(TestResult test) {
        return test.outcome() == TestOutcome.FAILED;
    }
}

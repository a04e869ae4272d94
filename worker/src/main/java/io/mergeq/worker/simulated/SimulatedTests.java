package io.mergeq.worker.simulated;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import io.mergeq.worker.simulated.SimulatedBuild.TimedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects the failures of a simulated build with test reports. It continues after each, and only an outage ends it early. */
final class SimulatedTests {
    private final List<String> targets;
    private final Duration fullDuration;
    private final List<TimedFailure> failures = new ArrayList<>();
    private boolean hasOutage;
    private double endFraction = 1;

    SimulatedTests(List<String> targets, Duration fullDuration) {
        this.targets = targets;
        this.fullDuration = fullDuration;
    }

    void addFailure(double fraction, String target, int testIndex) {
        failures.add(
                new TimedFailure(scaleDuration(fraction), new FailedTest(target, target + "#test" + testIndex, "")));
    }

    /** {@code target} is empty for an outage. */
    void addIncident(double fraction, String target) {
        if (target.isEmpty()) {
            hasOutage = true;
            endFraction = Math.min(endFraction, fraction);
        } else {
            failures.add(new TimedFailure(scaleDuration(fraction), new FailedTest(target, "", "")));
        }
    }

    /** Returns the fraction of the full duration after which the build ends. */
    double getEndFraction() {
        return endFraction;
    }

    List<TimedFailure> listFailures() {
        Duration end = scaleDuration(endFraction);
        return failures.stream()
                .filter(failure -> !hasOutage || failure.delay().compareTo(end) < 0)
                .sorted(Comparator.comparing(TimedFailure::delay))
                .toList();
    }

    BuildReport createReport() {
        List<FailedTest> tests = listFailures().stream().map(TimedFailure::test).toList();
        boolean hasTargetResults = !hasOutage && !targets.contains(ChangeSpec.ALL_TARGETS);
        return new BuildReport(
                        hasOutage || !tests.isEmpty() ? BuildResult.FAILED : BuildResult.PASSED,
                        TestResults.limitFailedTests(tests).stream()
                                .map(FailedTest::target)
                                .distinct()
                                .toList(),
                        "")
                .withTestResults(new TestResults(
                        tests,
                        hasTargetResults ? targets : List.of(),
                        /* isReusable= */ true,
                        /* listsAllFailures= */ !hasOutage));
    }

    private Duration scaleDuration(double fraction) {
        return Duration.ofNanos(Math.round(fullDuration.toNanos() * fraction));
    }
}

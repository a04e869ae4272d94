package io.mergeq.planner.verdict;

import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.ChangeOutcome;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Estimates how often each test fails on a sound tree, from the builds of landed changes. Each estimate is an upper bound, because
 * one that is too low fails a valid change. See journal/flaky-tests.md.
 */
final class FlakeRates {
    /** Bounds the failures that a verdict needs, so that a change which always fails a flaky test fails too. */
    private static final double MAX_FLAKY_RATE = 0.4;

    private static final double MAX_UNKNOWN_RATE = 0.2;

    /** A test may have become flaky just now, so only this many runs before its first flake count. */
    private static final int MAX_EARLIER_RUN_COUNT = 20;

    private static final int WINDOW_RUN_COUNT = 100;

    /** A test is forgotten about three windows after its last flake. */
    private static final double MIN_FLAKE_COUNT = 0.05;

    private static final double PRIOR_FLAKE_COUNT = 0.5;
    private static final double PRIOR_RUN_COUNT = 3;
    private static final double STANDARD_DEVIATION_COUNT = 2;

    private static final int MAX_TARGET_COUNT = 20_000;
    private static final int MAX_TEST_COUNT = 4_096;

    private static final class TestCounts {
        private double runCount;
        private double flakeCount;

        TestCounts(int runCount) {
            this.runCount = runCount;
        }

        double estimateRate() {
            return Math.min(MAX_FLAKY_RATE, computeUpperBound(flakeCount, runCount));
        }

        void addRun(boolean isFlake) {
            double retainedShare = runCount < WINDOW_RUN_COUNT ? 1 : 1 - 1.0 / WINDOW_RUN_COUNT;
            runCount = retainedShare * runCount + 1;
            flakeCount = retainedShare * flakeCount + (isFlake ? 1 : 0);
        }
    }

    private static final class TargetCounts {
        private final Map<String, TestCounts> flakyTests = new HashMap<>();
        private int runCount;
    }

    /** In the order of their latest runs. The empty name stands for the tests without a target, which every build may run. */
    private final Map<String, TargetCounts> targets = new LinkedHashMap<>();

    private int testCount;

    /** Returns 0 unless {@code test} has flaked. */
    double estimateKnownRate(FailedTest test) {
        TargetCounts target = targets.get(test.target());
        TestCounts counts = target == null ? null : target.flakyTests.get(test.name());
        return counts == null ? 0 : counts.estimateRate();
    }

    /** Returns the rate that {@code test} may have although it has not flaked yet. */
    double estimateUnknownRate(FailedTest test) {
        return Math.min(MAX_UNKNOWN_RATE, computeUpperBound(0, countRuns(test)));
    }

    /** Returns the rate at which any test of the target {@code name} may flake, whether it has done so before or not. */
    double estimateTargetRate(String name) {
        TargetCounts target = targets.get(name);
        double passRate = 1 - MAX_UNKNOWN_RATE;
        for (TestCounts counts : target == null ? List.<TestCounts>of() : target.flakyTests.values()) {
            passRate *= 1 - counts.estimateRate();
        }
        return 1 - passRate;
    }

    boolean hasFewRuns(FailedTest test) {
        return countRuns(test) < MAX_EARLIER_RUN_COUNT;
    }

    void learnOutcome(ChangeOutcome outcome) {
        // A queue without reports needs no counts.
        if (!outcome.isLanded()
                || (targets.isEmpty() && outcome.builds().stream().noneMatch(FlakeRates::hasReports))) {
            return;
        }
        for (BuildRecord build : Flakes.listTestedBuilds(outcome)) {
            List<FailedTest> failedTests = build.listFailedTests();
            Set<String> names = new HashSet<>(Flakes.listExecutedTargets(build, outcome));
            names.add("");
            failedTests.forEach(test -> names.add(test.target()));
            names.stream()
                    .filter(name -> Flakes.hasLandedTree(build, name, outcome))
                    .sorted()
                    .forEach(name -> addRun(
                            name,
                            failedTests.stream()
                                    .filter(test -> test.target().equals(name)
                                            && !test.name().isEmpty())
                                    .map(FailedTest::name)
                                    .toList()));
        }
    }

    private int countRuns(FailedTest test) {
        TargetCounts target = targets.get(test.target());
        return target == null ? 0 : target.runCount;
    }

    private void addRun(String name, List<String> failedTests) {
        TargetCounts target = Objects.requireNonNullElseGet(targets.remove(name), TargetCounts::new);
        targets.put(name, target);
        testCount -= target.flakyTests.size();
        failedTests.forEach(test -> target.flakyTests.putIfAbsent(test, new TestCounts(target.runCount)));
        target.flakyTests.forEach((test, counts) -> counts.addRun(failedTests.contains(test)));
        target.flakyTests.values().removeIf(counts -> counts.flakeCount < MIN_FLAKE_COUNT);
        target.runCount = Math.min(MAX_EARLIER_RUN_COUNT, target.runCount + 1);
        testCount += target.flakyTests.size();
        while (targets.size() > MAX_TARGET_COUNT || testCount > MAX_TEST_COUNT) {
            Iterator<TargetCounts> oldest = targets.values().iterator();
            testCount -= oldest.next().flakyTests.size();
            oldest.remove();
        }
    }

    private static boolean hasReports(BuildRecord build) {
        return !build.getTestResults().equals(TestResults.NONE)
                || !build.reportedFailures().isEmpty();
    }

    /** Returns the mean of the rate's beta posterior, plus a margin. */
    private static double computeUpperBound(double flakeCount, double runCount) {
        double totalCount = runCount + PRIOR_RUN_COUNT;
        double mean = (flakeCount + PRIOR_FLAKE_COUNT) / totalCount;
        return mean + STANDARD_DEVIATION_COUNT * Math.sqrt(mean * (1 - mean) / (totalCount + 1));
    }
}

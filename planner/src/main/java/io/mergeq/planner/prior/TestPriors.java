package io.mergeq.planner.prior;

import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import java.util.LinkedHashMap;
import java.util.Map;

/** Learns what a failed test says: whether it is a flaky one, whether it fails its build, and whether it hides other failures. */
public final class TestPriors {
    /** The probability that a defect or a first flake of a target fails one given test. It is that of two causes sharing a test. */
    public static final double TEST_SHARE = 0.05;

    /** The number of flakes of a target after which the next one is as likely to repeat a test as to fail a new one. */
    private static final double CONCENTRATION = 1;

    private static final int MAX_ENTRY_COUNT = 4_096;

    private final Map<String, Integer> flakeCountsByTarget = new LinkedHashMap<>();
    private final Map<FailedTest, Integer> flakeCountsByTest = new LinkedHashMap<>();

    /** How often each test has failed in a build that passed. */
    private final Map<FailedTest, Integer> toleratedCounts = new LinkedHashMap<>();

    private final MovingAverage completeShare = new MovingAverage(0, 1, 100);

    /** Learns from the final report of any build. A failure without a failed target, as in an outage, says nothing about the command. */
    public void learnReport(BuildReport report) {
        TestResults results = report.testResults();
        if (report.result() == BuildResult.PASSED) {
            results.failedTests().forEach(this::learnToleratedFailure);
        } else if (report.result() == BuildResult.FAILED
                && !report.failedTargets().isEmpty()) {
            completeShare.addSample(results.listsAllFailures() ? 1 : 0);
        }
    }

    /** Records that {@code test} failed in a build that passed, as when the command repeats or ignores it. */
    public void learnToleratedFailure(FailedTest test) {
        incrementCount(toleratedCounts, createKey(test));
    }

    /** Records a failure of {@code test} on a tree that has landed. */
    void learnFlake(FailedTest test) {
        if (!test.name().isEmpty()) {
            incrementCount(flakeCountsByTarget, test.target());
            incrementCount(flakeCountsByTest, createKey(test));
        }
    }

    /** Returns whether a build that reports a failure of {@code test} may well pass. */
    public boolean isTolerated(FailedTest test) {
        return !toleratedCounts.isEmpty() && toleratedCounts.containsKey(createKey(test));
    }

    /** Returns the share of failed builds that still report each of their other failures. */
    public double getCompleteShare() {
        return completeShare.getMean();
    }

    /**
     * Returns the probability that a flake of {@code target} fails {@code test}, by a Chinese restaurant process.
     *
     * @param assumedCount the flakes of that test to assume beyond the learned ones
     */
    public double getFlakeShare(String target, String test, int assumedCount) {
        int testCount = assumedCount + flakeCountsByTest.getOrDefault(new FailedTest(target, test, ""), 0);
        int targetCount = Math.max(testCount, assumedCount + flakeCountsByTarget.getOrDefault(target, 0));
        return (testCount + CONCENTRATION * TEST_SHARE) / (targetCount + CONCENTRATION);
    }

    private static FailedTest createKey(FailedTest test) {
        return new FailedTest(test.target(), test.name(), "");
    }

    /** Evicts the least recently incremented key of a full map. */
    private static <K> void incrementCount(Map<K, Integer> counts, K key) {
        Integer count = counts.remove(key);
        counts.put(key, count == null ? 1 : count + 1);
        if (counts.size() > MAX_ENTRY_COUNT) {
            counts.remove(counts.keySet().iterator().next());
        }
    }
}

package io.mergeq.core.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The bounded results of a run's test reports. They never change the run's result: a run that passed may list failed tests.
 *
 * @param failedTests distinct by target and name, in the order of their reports. Those after the first {@link #MAX_FAILED_TEST_COUNT}
 *     are dropped
 * @param passedTargets the targets that were reported as passed and have no failed test, sorted and distinct. Those after the first
 *     {@link #MAX_PASSED_TARGET_CHARACTERS} are dropped
 * @param isReusable whether a later build may skip {@code passedTargets}. False for the uploads of a CI
 * @param listsAllFailures whether every test of a failed target ran, and each one that failed is in {@code failedTests}
 * @param commandDigest identifies the command and variables with which {@code passedTargets} have passed, or is empty
 */
public record TestResults(
        List<FailedTest> failedTests,
        List<String> passedTargets,
        boolean isReusable,
        boolean listsAllFailures,
        String commandDigest) {
    public static final int MAX_FAILED_TEST_COUNT = 32;
    public static final int MAX_PASSED_TARGET_CHARACTERS = 128 << 10;

    /** The results of a run without test reports. */
    public static final TestResults NONE = new TestResults(List.of(), List.of(), false, false);

    public TestResults {
        passedTargets = selectPassedTargets(passedTargets, failedTests);
        List<FailedTest> distinctTests = new ArrayList<>();
        for (FailedTest test : failedTests) {
            if (distinctTests.stream().noneMatch(test::isSameTest)) {
                if (distinctTests.size() == MAX_FAILED_TEST_COUNT) {
                    listsAllFailures = false;
                    break;
                }
                distinctTests.add(test);
            }
        }
        failedTests = List.copyOf(distinctTests);
    }

    public TestResults(
            List<FailedTest> failedTests, List<String> passedTargets, boolean isReusable, boolean listsAllFailures) {
        this(failedTests, passedTargets, isReusable, listsAllFailures, "");
    }

    public TestResults withCommandDigest(String digest) {
        return new TestResults(failedTests, passedTargets, isReusable, listsAllFailures, digest);
    }

    /** Returns {@code tests} within the limits of {@link #failedTests}. */
    public static List<FailedTest> limitFailedTests(List<FailedTest> tests) {
        return new TestResults(tests, List.of(), false, false).failedTests;
    }

    private static List<String> selectPassedTargets(List<String> targets, List<FailedTest> failedTests) {
        Set<String> failedTargets = new HashSet<>();
        failedTests.forEach(test -> failedTargets.add(test.target()));
        List<String> selected = new ArrayList<>();
        long characterCount = 0;
        for (String target : targets.stream().sorted().distinct().toList()) {
            if (!target.isEmpty() && !failedTargets.contains(target)) {
                characterCount += target.length();
                if (characterCount > MAX_PASSED_TARGET_CHARACTERS) {
                    break;
                }
                selected.add(target);
            }
        }
        return List.copyOf(selected);
    }
}

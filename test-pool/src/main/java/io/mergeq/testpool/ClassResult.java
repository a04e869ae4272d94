package io.mergeq.testpool;

import io.mergeq.testreports.TestOutcome;
import io.mergeq.testreports.TestResult;
import java.time.Duration;
import java.util.List;

/** The results of one JVM. A crash or a timeout is a failed result with the name of the class. */
record ClassResult(TestClass testClass, Duration duration, Duration cpuTime, List<TestResult> results) {
    List<TestResult> listFailures() {
        return results.stream()
                .filter(result -> result.outcome() == TestOutcome.FAILED)
                .toList();
    }
}

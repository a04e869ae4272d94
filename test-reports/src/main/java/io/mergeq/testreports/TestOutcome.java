package io.mergeq.testreports;

/** The outcome of a test, in ascending order of precedence among results with one name. */
public enum TestOutcome {
    SKIPPED,
    PASSED,
    /** The test runner reported that the test failed, and then passed in a rerun. */
    FLAKY,
    /** The test had a failure or an error. */
    FAILED
}

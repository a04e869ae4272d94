package io.mergeq.testreports;

import java.time.Duration;

/**
 * The result of one test.
 *
 * @param name {@code CLASS#CASE} on one line, or only one of the two if the other is absent or equal. Without a class, the
 *     names of the enclosing suites are used. A name above {@link #MAX_NAME_LENGTH} is truncated and ends with its hash
 * @param duration zero if the report has no valid duration
 * @param message the start of the first message with this outcome, or an empty string
 */
public record TestResult(String name, TestOutcome outcome, Duration duration, String message) {
    public static final int MAX_NAME_LENGTH = 500;
    public static final int MAX_MESSAGE_LENGTH = 1_000;

    /** Combines two results with one name. A pass does not cancel a failure, because it may be that of another test. */
    TestResult mergeResult(TestResult later) {
        int precedence = later.outcome.compareTo(outcome);
        TestResult decisive = precedence > 0 || (precedence == 0 && message.isEmpty()) ? later : this;
        return new TestResult(name, decisive.outcome, duration.plus(later.duration), decisive.message);
    }
}

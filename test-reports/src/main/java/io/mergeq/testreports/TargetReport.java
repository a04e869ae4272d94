package io.mergeq.testreports;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The result of one target, with the tests of its reports.
 *
 * @param target empty for the reports that belong to no target
 * @param outcome the command's own statement. A target can pass although a test failed, as in a quarantine or before a retry
 */
public record TargetReport(String target, TargetOutcome outcome, List<TestResult> tests) {
    public TargetReport {
        tests = List.copyOf(tests);
    }

    public TargetReport mapMessages(UnaryOperator<String> mapper) {
        return new TargetReport(
                target,
                outcome,
                tests.stream()
                        .map(test -> new TestResult(
                                test.name(),
                                test.outcome(),
                                test.duration(),
                                ReportText.truncateText(mapper.apply(test.message()), TestResult.MAX_MESSAGE_LENGTH)))
                        .toList());
    }

    /** Returns one report for each key of {@code outcomes}, in their order. */
    static List<TargetReport> combineResults(
            Map<String, TargetOutcome> outcomes, Map<String, List<TestResult>> testsByTarget) {
        return outcomes.entrySet().stream()
                .map(entry -> new TargetReport(
                        entry.getKey(), entry.getValue(), testsByTarget.getOrDefault(entry.getKey(), List.of())))
                .toList();
    }
}

package io.mergeq.cli.client;

import com.google.common.collect.Lists;
import io.mergeq.api.BuildDetail;
import io.mergeq.api.FailedTestDetail;
import io.mergeq.cli.TerminalText;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Prints the tests that failed in a change's builds, except in those that passed. */
final class FailedTestPrinter {
    private static final int MAX_TEST_COUNT = 10;
    private static final int MAX_BUILD_COUNT = 5;
    private static final int MAX_MESSAGE_LINE_COUNT = 5;

    /** A test's builds, and its message in the latest of them. */
    private record Failures(List<String> builds, String message) {}

    private FailedTestPrinter() {}

    static void printTests(List<BuildDetail> builds, PrintWriter writer) {
        Map<String, Failures> failuresByTest = new LinkedHashMap<>();
        for (BuildDetail build : Lists.reverse(builds)) {
            if (build.failedTests() != null && build.result() != BuildDetail.Result.PASSED) {
                for (FailedTestDetail test : build.failedTests()) {
                    failuresByTest
                            .computeIfAbsent(
                                    test.name() + (test.target() == null ? "" : " of " + test.target()),
                                    unused -> new Failures(new ArrayList<>(), Objects.toString(test.message(), "")))
                            .builds()
                            .add(build.id());
                }
            }
        }
        if (!failuresByTest.isEmpty()) {
            writer.println();
            writer.println("Failed tests:");
        }
        failuresByTest.entrySet().stream().limit(MAX_TEST_COUNT).forEach(entry -> {
            writer.println(TerminalText.sanitizeText("  " + entry.getKey() + ", in "
                    + TerminalText.formatList(entry.getValue().builds(), MAX_BUILD_COUNT)));
            entry.getValue()
                    .message()
                    .lines()
                    .filter(line -> !line.isBlank())
                    .limit(MAX_MESSAGE_LINE_COUNT)
                    .forEach(line -> writer.println(TerminalText.sanitizeText("      " + line.strip())));
        });
        if (failuresByTest.size() > MAX_TEST_COUNT) {
            writer.println("  and " + (failuresByTest.size() - MAX_TEST_COUNT) + " more, which --json lists");
        }
    }
}

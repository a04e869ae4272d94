package io.mergeq.testreports;

import java.util.List;

/**
 * The results of one report file.
 *
 * @param path the file's path relative to the report directory, or the name of an uploaded report
 * @param results one result per test name, in the order of the file. An empty list is no evidence that anything passed
 */
public record TestReport(String path, List<TestResult> results) {
    public TestReport {
        results = List.copyOf(results);
    }
}

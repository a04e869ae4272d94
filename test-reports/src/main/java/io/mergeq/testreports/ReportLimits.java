package io.mergeq.testreports;

/**
 * The limits on one directory or one uploaded report.
 *
 * @param maxByteCount the total size of the reports
 * @param maxEntryCount the number of files and subdirectories, including files that are not reports
 * @param maxDepth the nesting of subdirectories, and that of XML elements
 * @param maxCaseCount the total number of test cases and suites, including repeated ones
 * @param maxTextLength the total length of the tests' names and messages, and that of the reports' paths
 * @param maxTokenLength the length of one XML tag or comment. The text of an element may be longer, because it is read
 *     in segments of up to 262,144 characters
 */
public record ReportLimits(
        long maxByteCount, int maxEntryCount, int maxDepth, int maxCaseCount, int maxTextLength, int maxTokenLength) {
    public static final ReportLimits DEFAULT = new ReportLimits(256 << 20, 200_000, 64, 300_000, 32 << 20, 8 << 20);
}

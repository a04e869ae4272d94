package io.mergeq.testreports;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.mergeq.core.model.FailedTest;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One line of {@link ReportDirectory#TARGETS_FILE}: {@code passed} or {@code failed}, a target and its reports, separated by tabs.
 *
 * @param paths files and subdirectories, relative to the report directory. They need not exist
 */
record TargetLine(TargetOutcome outcome, String target, List<Path> paths) {
    /** {@link Path#normalize} takes quadratic time in the number of nested {@code ..} elements. */
    private static final int MAX_SEPARATOR_COUNT = 128;

    private static final Splitter FIELD_SPLITTER =
            Splitter.on('\t').trimResults().omitEmptyStrings();

    /** Parses the lines of {@code text} that are not blank, and charges their targets and paths to {@code entryQuota}. */
    static List<TargetLine> parseLines(String text, Path directory, Quota entryQuota) throws InvalidReportException {
        List<TargetLine> lines = new ArrayList<>();
        int lineNumber = 0;
        for (String line : Splitter.on('\n').split(text.replace("\uFEFF", ""))) {
            lineNumber++;
            try {
                if (!line.isBlank()) {
                    entryQuota.consumeAmount(Math.max(1, CharMatcher.is('\t').countIn(line) - 1));
                    lines.add(parseFields(FIELD_SPLITTER.splitToList(line), directory));
                }
            } catch (IOException | InvalidPathException e) {
                throw new InvalidReportException(
                        ReportDirectory.TARGETS_FILE,
                        "line " + lineNumber + ": "
                                + (e instanceof InvalidPathException invalid ? invalid.getReason() : e.getMessage()));
            }
        }
        return lines;
    }

    /** The messages quote nothing, because a line may hold a secret. */
    private static TargetLine parseFields(List<String> fields, Path directory) throws IOException {
        if (fields.size() < 2 || !List.of("passed", "failed").contains(fields.get(0))) {
            throw new IOException("expected 'passed' or 'failed', a tab and a target");
        }
        String target = fields.get(1);
        if (target.length() > FailedTest.MAX_TARGET_LENGTH
                || CharMatcher.javaIsoControl().matchesAnyOf(target)) {
            throw new IOException("a target must have at most " + FailedTest.MAX_TARGET_LENGTH
                    + " characters, and no control character");
        }
        List<Path> paths = new ArrayList<>();
        for (String field : fields.subList(2, fields.size())) {
            if (CharMatcher.is('/').countIn(field) > MAX_SEPARATOR_COUNT) {
                throw new IOException("a path must have at most " + MAX_SEPARATOR_COUNT + " slashes");
            }
            Path path = directory.resolve(field).normalize();
            if (!path.startsWith(directory)) {
                throw new IOException("a path must be inside the report directory");
            }
            paths.add(directory.relativize(path));
        }
        return new TargetLine(
                fields.get(0).equals("passed") ? TargetOutcome.PASSED : TargetOutcome.FAILED, target, paths);
    }
}

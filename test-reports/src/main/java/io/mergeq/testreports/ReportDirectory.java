package io.mergeq.testreports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Reads the directory of a command that has ended: its JUnit XML reports, and the file that has each target's result. */
public final class ReportDirectory {
    public static final String TARGETS_FILE = "targets.tsv";

    /** A command writes this file to state that its failure has omitted no step for a target that it reports as passed. */
    public static final String COMPLETE_MARKER = "complete";

    static final int MAX_TARGETS_FILE_BYTES = 16 << 20;

    private ReportDirectory() {}

    /**
     * Returns one report per target, in the order of their first lines, and last one for the reports that no line names.
     *
     * @param mask hides secrets in the names and messages of tests
     * @throws InvalidReportException see {@link TestReportReader#readDirectory}
     */
    public static List<TargetReport> readTargets(Path directory, ReportLimits limits, UnaryOperator<String> mask)
            throws InvalidReportException {
        // This also establishes that the targets file is no special file.
        List<TestReport> reports = new TestReportReader(limits, mask).readReports(directory);
        Map<String, TargetOutcome> outcomes = new LinkedHashMap<>();
        Map<String, String> targetsByPath = new HashMap<>();
        for (TargetLine line : TargetLine.parseLines(
                readTargetsFile(directory), directory.toAbsolutePath().normalize(), createLineQuota(limits))) {
            outcomes.merge(line.target(), line.outcome(), TargetOutcome::mergeOutcome);
            line.paths().forEach(path -> targetsByPath.put(path.toString(), line.target()));
        }
        Map<String, List<TestResult>> testsByTarget = new HashMap<>();
        for (TestReport report : reports) {
            String target = findTarget(report.path(), targetsByPath);
            outcomes.putIfAbsent(target, TargetOutcome.UNREPORTED);
            testsByTarget.computeIfAbsent(target, unused -> new ArrayList<>()).addAll(report.results());
        }
        return TargetReport.combineResults(outcomes, testsByTarget);
    }

    static Quota createLineQuota(ReportLimits limits) {
        return new Quota(limits.maxEntryCount(), "targets and paths");
    }

    /** The most specific path decides. */
    private static String findTarget(String report, Map<String, String> targetsByPath) {
        for (String path = report; !path.isEmpty(); path = path.substring(0, Math.max(0, path.lastIndexOf('/')))) {
            String target = targetsByPath.get(path);
            if (target != null) {
                return target;
            }
        }
        return targetsByPath.getOrDefault("", "");
    }

    private static String readTargetsFile(Path directory) throws InvalidReportException {
        try (InputStream input = Files.newInputStream(directory.resolve(TARGETS_FILE), LinkOption.NOFOLLOW_LINKS)) {
            byte[] content = input.readNBytes(MAX_TARGETS_FILE_BYTES + 1);
            new Quota(MAX_TARGETS_FILE_BYTES, "bytes").consumeAmount(content.length);
            return new String(content, UTF_8);
        } catch (NoSuchFileException e) {
            return "";
        } catch (IOException e) {
            throw new InvalidReportException(TARGETS_FILE, String.valueOf(e.getMessage()));
        }
    }
}

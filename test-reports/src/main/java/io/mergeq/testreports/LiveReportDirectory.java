package io.mergeq.testreports;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Reads the failed targets from the directory of a command that still runs. The limits apply to all calls together.
 *
 * <p>The command could replace a checked entry by a named pipe or a symbolic link. So each file is first hard-linked to a path that the
 * command cannot reach, and is checked and read there. That does not protect against a replaced subdirectory, so a target with a
 * report in one is left to {@link ReportDirectory}.
 */
public final class LiveReportDirectory {
    private final Path directory;
    private final Path privateLink;
    private final TestReportReader reader;
    private final Quota lineQuota;
    private int readByteCount;

    /**
     * Creates a reader of {@code directory}, which the command must be unable to rename.
     *
     * @param privateLink an unused path on the same file system
     */
    public LiveReportDirectory(Path directory, Path privateLink, ReportLimits limits, UnaryOperator<String> mask) {
        this.directory = directory.toAbsolutePath().normalize();
        this.privateLink = privateLink;
        this.reader = new TestReportReader(limits, mask);
        this.lineQuota = ReportDirectory.createLineQuota(limits);
    }

    /** Returns the failed targets of the lines that were completed since the last call. After an exception, make no further call. */
    public List<TargetReport> readNewFailures() throws IOException {
        List<TargetReport> failures = new ArrayList<>();
        for (TargetLine line : TargetLine.parseLines(readNewLines(), directory, lineQuota)) {
            if (line.outcome() == TargetOutcome.FAILED && line.paths().stream().allMatch(this::isTopLevelFile)) {
                List<TestResult> tests = new ArrayList<>();
                for (Path path : line.paths()) {
                    if (ReportFiles.isReport(path)
                            && Files.exists(directory.resolve(path), LinkOption.NOFOLLOW_LINKS)) {
                        try (InputStream input = openRegularFile(path.toString())) {
                            tests.addAll(
                                    reader.parseReport(path.toString(), input).results());
                        }
                    }
                }
                failures.add(new TargetReport(line.target(), TargetOutcome.FAILED, tests));
            }
        }
        return failures;
    }

    private boolean isTopLevelFile(Path path) {
        return path.getNameCount() == 1 && !Files.isDirectory(directory.resolve(path), LinkOption.NOFOLLOW_LINKS);
    }

    private String readNewLines() throws IOException {
        if (directory.resolve(ReportDirectory.TARGETS_FILE).toFile().length() <= readByteCount) {
            return "";
        }
        try (InputStream input = openRegularFile(ReportDirectory.TARGETS_FILE)) {
            input.skipNBytes(readByteCount);
            byte[] content = input.readNBytes(ReportDirectory.MAX_TARGETS_FILE_BYTES - readByteCount);
            int length = Bytes.lastIndexOf(content, (byte) '\n') + 1;
            readByteCount += length;
            return new String(content, 0, length, UTF_8);
        }
    }

    private InputStream openRegularFile(String name) throws IOException {
        Files.deleteIfExists(privateLink);
        Files.createLink(privateLink, directory.resolve(name));
        try {
            if (!Files.isRegularFile(privateLink, LinkOption.NOFOLLOW_LINKS)) {
                throw new InvalidReportException(name, "expected a regular file");
            }
            return Files.newInputStream(privateLink);
        } finally {
            Files.delete(privateLink);
        }
    }
}

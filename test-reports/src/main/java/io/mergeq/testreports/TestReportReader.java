package io.mergeq.testreports;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.xml.stream.XMLStreamException;
import org.apache.commons.io.input.ProxyInputStream;

/** Reads JUnit XML reports. It returns all results or none, because a part of them could omit a failure. */
public final class TestReportReader {
    private final ReportLimits limits;
    private final Quota byteQuota;
    private final Quota caseQuota;
    private final Quota textQuota;
    private final UnaryOperator<String> mask;

    /** Creates a reader whose calls share {@code limits}. {@code mask} hides secrets in names, messages and errors. */
    TestReportReader(ReportLimits limits, UnaryOperator<String> mask) {
        this.mask = mask;
        this.limits = limits;
        this.byteQuota = new Quota(limits.maxByteCount(), "bytes");
        this.caseQuota = new Quota(limits.maxCaseCount(), "test cases and suites");
        this.textQuota = new Quota(limits.maxTextLength(), "characters in names and messages");
    }

    /**
     * Reads the files named {@code *.xml} under {@code directory}, in the order of their paths.
     *
     * <p>No untrusted process may write to {@code directory} meanwhile, because it could replace a checked entry.
     *
     * @throws InvalidReportException if any report is invalid, or {@code directory} has a symbolic link or a special file
     */
    public static List<TestReport> readDirectory(Path directory, ReportLimits limits) throws InvalidReportException {
        return new TestReportReader(limits, UnaryOperator.identity()).readReports(directory);
    }

    List<TestReport> readReports(Path directory) throws InvalidReportException {
        List<TestReport> reports = new ArrayList<>();
        for (Path path : ReportFiles.listReportFiles(directory, limits)) {
            try (InputStream input = Files.newInputStream(directory.resolve(path), LinkOption.NOFOLLOW_LINKS)) {
                reports.add(parseReport(path.toString(), input));
            } catch (InvalidReportException e) {
                throw e;
            } catch (IOException e) {
                throw new InvalidReportException(path.toString(), "cannot read " + e);
            }
        }
        return List.copyOf(reports);
    }

    /** Reads one report, whose path becomes {@code name}. The caller closes {@code input}. */
    public static TestReport readStream(String name, InputStream input, ReportLimits limits)
            throws InvalidReportException {
        return new TestReportReader(limits, UnaryOperator.identity()).parseReport(name, input);
    }

    TestReport parseReport(String path, InputStream input) throws InvalidReportException {
        InputStream countedInput = new ProxyInputStream(input) {
            @Override
            protected void afterRead(int byteCount) throws IOException {
                byteQuota.consumeAmount(Math.max(0, byteCount));
            }
        };
        try {
            XmlCursor cursor = new XmlCursor(countedInput, limits);
            return new TestReport(path, new JUnitXmlParser(cursor, caseQuota, textQuota, mask).parseDocument());
        } catch (IOException | XMLStreamException e) {
            // The parser's message has the line and column on a second line.
            throw new InvalidReportException(
                    path,
                    ReportText.maskText(
                                    String.valueOf(Throwables.getRootCause(e).getMessage()), mask)
                            .replace("\n", ""));
        }
    }
}

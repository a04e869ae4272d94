package io.mergeq.testreports;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.api.ApiJson;
import io.mergeq.api.BuildTests;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.TestResults;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportDirectoryTest {
    private final Path parent;
    private final Path directory;
    private final LiveReportDirectory liveDirectory;

    ReportDirectoryTest(@TempDir Path parent) throws IOException {
        this.parent = parent;
        directory = Files.createDirectory(parent.resolve("reports"));
        liveDirectory = new LiveReportDirectory(
                directory, parent.resolve("link"), ReportLimits.DEFAULT, UnaryOperator.identity());
    }

    @Test
    void assignsEachReportToTheTargetWithItsMostSpecificPath() throws IOException {
        for (String path : List.of("a/1.xml", "a/b/2.xml", "3.xml", "4.xml")) {
            writeFailure(directory.resolve(path));
        }
        appendLines("\ufeffpassed\touter\ta/\r\n\r\nfailed\tan inner\t./a/b\tabsent.xml\t" + directory
                + "/3.xml\r\nfailed\trepeated\npassed\trepeated");

        assertThat(formatReports(readTargets()))
                .containsExactly(
                        "PASSED outer [1.xml]",
                        "FAILED an inner [3.xml, 2.xml]",
                        "FAILED repeated []",
                        "UNREPORTED  [4.xml]");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "passed b | expected 'passed' or 'failed', a tab and a target",
                "skipped\tb | expected 'passed' or 'failed'",
                "passed\tb\t../other | a path must be inside the report directory",
                "passed\tb\u0007c | no control character"
            })
    void refusesAnInvalidLine(String line, String expectedMessage) throws IOException {
        appendLines("passed\ta\n" + line + "\n");

        assertThatThrownBy(this::readTargets)
                .isInstanceOf(InvalidReportException.class)
                .hasMessageContainingAll("targets.tsv: line 2: ", expectedMessage);
    }

    @Test
    void refusesAPathWithTooManySeparators() throws IOException {
        appendLines("failed\ta\t" + "a/".repeat(100) + "../".repeat(100) + "1.xml\n");

        assertThatThrownBy(this::readTargets).hasMessageContaining("line 1: a path must have at most 128 slashes");
        assertThatThrownBy(liveDirectory::readNewFailures).hasMessageContaining("at most 128 slashes");
    }

    @Test
    void refusesAHugeTargetsFile() throws IOException {
        appendLines("passed\ta\n".repeat(ReportLimits.DEFAULT.maxEntryCount() + 1));
        assertThatThrownBy(this::readTargets).hasMessageContaining("200000 targets and paths");
        appendLines(" ".repeat(ReportDirectory.MAX_TARGETS_FILE_BYTES));
        assertThatThrownBy(this::readTargets).hasMessageContaining("16777216 bytes");
    }

    @Test
    void liveReadReturnsEachCompleteLineOnce() throws IOException {
        assertThat(liveDirectory.readNewFailures()).isEmpty();
        writeFailure(directory.resolve("1.xml"));
        writeFailure(directory.resolve("nested/2.xml"));
        appendLines("passed\ta\t1.xml\nfailed\tb\tnested\nfailed\tc\tnested/2.xml\nfailed\td");
        assertThat(liveDirectory.readNewFailures()).isEmpty();

        appendLines("e\t1.xml\tabsent.xml\n");

        assertThat(formatReports(liveDirectory.readNewFailures())).containsExactly("FAILED de [1.xml]");
        assertThat(liveDirectory.readNewFailures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mkfifo 1.xml",
                "ln -s ../outside/1.xml 1.xml",
                "mv targets.tsv ../outside; ln -s ../outside/targets.tsv"
            })
    void liveReadOpensOnlyRegularFiles(String script) throws Exception {
        writeFailure(parent.resolve("outside/1.xml"));
        appendLines("failed\ta\t1.xml\n");
        assertThat(new ProcessBuilder("sh", "-c", script)
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();

        assertThatThrownBy(liveDirectory::readNewFailures).hasMessageContaining("expected a regular file");
    }

    @Test
    void liveReadFollowsNoLinkToADirectory() throws IOException {
        writeFailure(parent.resolve("outside/1.xml"));
        Files.createSymbolicLink(directory.resolve("nested"), parent.resolve("outside"));
        appendLines("failed\ta\tnested/1.xml\n");

        assertThat(liveDirectory.readNewFailures()).isEmpty();
    }

    @Test
    void replacesAnUnpairedSurrogate() throws IOException {
        Files.write(
                directory.resolve("1.xml"),
                "<?xml version='1.0' encoding='CESU-8'?><testsuite><testcase name='a\u00ed\u00a0\u0080b'/></testsuite>"
                        .getBytes(Charset.forName("ISO-8859-1")));

        assertThat(ReportSummaries.toBuildTests(readTargets()).tests())
                .extracting(BuildTests.Test::name)
                .containsExactly("a?b");
    }

    @Test
    void summariesKeepFailuresWithinTheirLimits() {
        List<TestResult> tests = IntStream.range(0, 50_000)
                .mapToObj(index -> new TestResult(
                        "Test#" + index, index < 49_900 ? TestOutcome.PASSED : TestOutcome.FAILED, Duration.ZERO, ""))
                .toList();
        List<TargetReport> reports = List.of(
                new TargetReport("large", TargetOutcome.FAILED, tests),
                new TargetReport("invalid", TargetOutcome.FAILED, List.of()));

        BuildTests stored = ReportSummaries.toBuildTests(reports);

        assertThat(TestResults.limitFailedTests(ReportSummaries.listFailedTests(reports)))
                .contains(new FailedTest("large", "Test#49900", ""), new FailedTest("invalid", "", ""));
        assertThat(stored.tests().subList(0, 100)).allMatch(test -> test.result() == BuildTests.TestResult.FAILED);
        assertThat(stored.tests().size() + stored.omittedCount()).isEqualTo(tests.size());
        assertThat(ApiJson.formatJson(stored)).hasSizeLessThan(1 << 20);
        assertThat(stored.mergeResults(stored)).isEqualTo(stored);
    }

    private List<TargetReport> readTargets() throws IOException {
        return ReportDirectory.readTargets(directory, ReportLimits.DEFAULT, UnaryOperator.identity());
    }

    private void appendLines(String text) throws IOException {
        Files.writeString(directory.resolve(ReportDirectory.TARGETS_FILE), text, CREATE, APPEND);
    }

    private static void writeFailure(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(
                file, "<testsuite><testcase name='" + file.getFileName() + "'><failure/></testcase></testsuite>");
    }

    private static Stream<String> formatReports(List<TargetReport> reports) {
        return reports.stream()
                .map(report -> report.outcome() + " " + report.target() + " "
                        + report.tests().stream().map(TestResult::name).toList());
    }
}

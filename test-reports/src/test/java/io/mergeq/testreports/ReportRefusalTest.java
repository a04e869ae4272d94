package io.mergeq.testreports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportRefusalTest {
    private static final ReportLimits LIMITS = new ReportLimits(2_000_000, 10, 5, 100, 10_000, 300_000);
    private static final String VALID_REPORT = "<testsuite><testcase name='a'/></testsuite>";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            <!DOCTYPE t [<!ENTITY a 'x'><!ENTITY b '&a;&a;'>]><testsuite name='&b;'/> | DOCTYPE declaration is not allowed
            <!DOCTYPE t SYSTEM 'absent.dtd'><testsuite/>                              | DOCTYPE declaration is not allowed
            <!DOCTYPE t [<!ENTITY % a SYSTEM 'absent.dtd'>%a;]><testsuite/>           | DOCTYPE declaration is not allowed
            <testsuite>&a;</testsuite>                                                | Undeclared general entity
            ""                                                                        | Unexpected EOF
            <testsuite><testcase name='a'/>                                           | [1,31]
            <testsuite/><testsuite><error/></testsuite>                               | multiple roots
            <html/>                                                                   | but found <html>
            <testsuite><testcase/></testsuite>                                        | a test has no name
            <testsuite><testcase name='a'><testcase name='b'/></testcase></testsuite> | must not contain <testcase>
            <?xml version='1.0' encoding='unknown'?><testsuite/>                      | UNKNOWN
            """)
    void oneInvalidReportRefusesTheDirectory(String xml, String expectedMessage) throws IOException {
        Files.writeString(directory.resolve("a.xml"), VALID_REPORT);
        Files.writeString(directory.resolve("b.xml"), xml);

        assertDirectoryIsRefused(directory, "test report b.xml: ", expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            <testsuite>                      | text                     | limit of 2000000 bytes
            <testsuite><![CDATA[             | text                     | limit of 2000000 bytes
            <testsuite>                      | <testsuite>              | Depth limit (5)
            <testsuite><testcase name='a'>   | <output>                 | Depth limit (5)
            <testsuite>                      | <testcase name='a'/>     | limit of 100 test cases
            <testsuite>                      | <testsuite/>             | limit of 100 test cases and suites
            <testsuite name='                | text                     | 300000 characters in one XML tag or comment
            <testsuite><!--                  | text                     | 300000 characters in one XML tag or comment
            <!DOCTYPE t [                    | <!ENTITY a 'x'>          | 300000 characters in one XML tag or comment
            <                                | name                     | 300000 characters in one XML tag or comment
            <testsuite                       | " a%d=''"                | Attribute limit
            <testsuite>                      | <name%d/>                | distinct XML names
            <testsuite>                      | <a name%d=''/>           | distinct XML names
            <testsuite>                      | <?name%d?>               | distinct XML names
            <testsuite>                      | <testcase name='%0400d'/> | 10000 characters in names and messages
            """)
    void refusesAnEndlessStream(String prefix, String template, String expectedMessage) {
        Iterator<InputStream> parts = Stream.concat(
                        Stream.of(prefix),
                        IntStream.iterate(0, index -> index + 1).mapToObj(template::formatted))
                .map(ReportRefusalTest::toStream)
                .iterator();
        InputStream input = new SequenceInputStream(Iterators.asEnumeration(parts));

        assertThatThrownBy(() -> TestReportReader.readStream("upload.xml", input, LIMITS))
                .isInstanceOf(InvalidReportException.class)
                .hasMessageContainingAll("test report upload.xml: ", expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "\r\n%s", "&amp;%s", "<![CDATA[%s]]>"})
    void outputMayExceedTheTokenLimit(String template) throws IOException {
        String output = template.formatted("x".repeat(5 * LIMITS.maxTokenLength()));
        String xml = "<testsuite><testcase name='a'/><system-out>" + output + "</system-out></testsuite>";

        assertThat(TestReportReader.readStream("upload.xml", toStream(xml), LIMITS)
                        .results())
                .hasSize(1);
    }

    @Test
    void caseLimitAppliesToAllReportsTogether() throws IOException {
        String report = "<testsuite>" + "<testcase name='a'/>".repeat(LIMITS.maxCaseCount() - 1) + "</testsuite>";
        Files.writeString(directory.resolve("a.xml"), report);
        assertThat(TestReportReader.readDirectory(directory, LIMITS)).hasSize(1);

        Files.writeString(directory.resolve("b.xml"), VALID_REPORT);
        assertDirectoryIsRefused(directory, "b.xml", "limit of 100 test cases");
    }

    @Test
    void checksTheTotalSizeBeforeParsing() throws IOException {
        Files.write(directory.resolve("a.xml"), new byte[1_200_000]);
        Files.write(directory.resolve("b.xml"), new byte[1_200_000]);

        assertDirectoryIsRefused(directory, "limit of 2000000 bytes");
    }

    @Test
    void countsEntriesThatAreNotReports() throws IOException {
        for (int index = 0; index < LIMITS.maxEntryCount(); index++) {
            Files.createFile(directory.resolve(index + ".log"));
        }
        assertThat(TestReportReader.readDirectory(directory, LIMITS)).isEmpty();

        Files.createDirectory(directory.resolve("last"));
        assertDirectoryIsRefused(directory, "limit of 10 files and directories");
    }

    @Test
    void refusesDeepDirectories() throws IOException {
        Files.createDirectories(directory.resolve(String.join("/", Collections.nCopies(LIMITS.maxDepth() + 1, "a"))));

        assertDirectoryIsRefused(directory, "limit of 5 nested directories");
    }

    @ParameterizedTest
    @ValueSource(strings = {"outside", "outside/a.xml", "absent"})
    void refusesASymbolicLink(String target) throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("outside")).resolve("a.xml"), VALID_REPORT);
        Path reports = Files.createDirectory(directory.resolve("reports"));
        Path link = Files.createSymbolicLink(reports.resolve("link.xml"), directory.resolve(target));

        assertDirectoryIsRefused(reports, "link.xml is a symbolic link");
        assertDirectoryIsRefused(link, "expected a directory");
    }

    @Test
    void refusesANamedPipe() throws Exception {
        assertThat(new ProcessBuilder(List.of("mkfifo", directory + "/pipe.xml"))
                        .start()
                        .waitFor())
                .isZero();

        assertDirectoryIsRefused(directory, "pipe.xml is a special file");
    }

    @Test
    void refusesAMissingDirectory() {
        assertDirectoryIsRefused(directory.resolve("absent"), "cannot read", "absent");
    }

    private static void assertDirectoryIsRefused(Path reportDirectory, String... expectedTexts) {
        assertThatThrownBy(() -> TestReportReader.readDirectory(reportDirectory, LIMITS))
                .isInstanceOf(InvalidReportException.class)
                .hasMessageContainingAll(expectedTexts);
    }

    private static InputStream toStream(String text) {
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }
}

package io.mergeq.testreports;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReportDialectsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            <testcase name='a'><system-out><failure/></system-out></testcase>                      | PASSED  | ""
            <testcase name='a'><rerunFailure message='x'/></testcase>                              | FAILED  | x
            <testcase name='a'><rerunError><stackTrace> x </stackTrace></rerunError></testcase>    | FAILED  | x
            <testcase name='a'><flakyError message='x'/><failure message='y'/></testcase>          | FAILED  | y
            <testcase name='a'><failure/><error>x</error><failure>y</failure><skipped/></testcase> | FAILED  | x
            <testcase name='a' status='notrun'/>                                                   | SKIPPED | ""
            <testcase name='a' status='fail'/>                                                     | FAILED  | ""
            <testcase name='a'><failure>x</failure></testcase><testcase name='a'/>                 | FAILED  | x
            <testcase name='a'/><testcase name='a'><failure>x</failure></testcase>                 | FAILED  | x
            <testcase name='a'><skipped>x</skipped></testcase><testcase name='a'/>                 | PASSED  | ""
            <testsuite name='a'><error message='x'/></testsuite>                                   | FAILED  | x
            <unknown><testcase name='a'><failure>x</failure></testcase></unknown>                  | FAILED  | x
            """)
    void derivesTheOutcomeFromTheCases(String content, TestOutcome expectedOutcome, String expectedMessage)
            throws IOException {
        assertThat(readResults("<testsuites tests='7' failures='0'>" + content + "</testsuites>"))
                .containsExactly(new TestResult("a", expectedOutcome, Duration.ZERO, expectedMessage));
    }

    @Test
    void totalsWithoutCasesGiveNoResults() throws IOException {
        assertThat(readResults("<testsuite name='a' tests='3'/>")).isEmpty();
    }

    @Test
    void namesACaseByItsClassOrItsSuites() throws IOException {
        assertThat(readResults("""
                <testsuites name='run 17' xmlns='urn:junit'><testsuite name='outer'>
                  <testsuite name='first'><testcase name='a'/><testcase classname='C' name='a&#10;b'/></testsuite>
                  <testsuite name='second'><testcase name='a'/><testcase classname='C' name=''/></testsuite>
                  <testcase name='a'/>
                </testsuite></testsuites>
                """))
                .extracting(TestResult::name)
                .containsExactly("outer/first#a", "C#a b", "outer/second#a", "C", "outer#a");
    }

    @Test
    void truncatedNamesStayDistinctAndStable() throws IOException {
        String prefix = "😀".repeat(TestResult.MAX_NAME_LENGTH);

        assertThat(readResults(
                        "<testsuite><testcase name='%1$sa'/><testcase name='%1$sb'/><testcase name='%1$sa'/></testsuite>"
                                .formatted(prefix)))
                .extracting(TestResult::name)
                .hasSize(2)
                .allMatch(name -> name.length() <= TestResult.MAX_NAME_LENGTH)
                .allMatch(UTF_8.newEncoder()::canEncode);
    }

    @ParameterizedTest
    @ValueSource(strings = {"<failure message='%s'/>", "<failure>%s</failure>", "<failure><![CDATA[%s]]></failure>"})
    void truncatesAMessage(String template) throws IOException {
        assertThat(readMessage(template.formatted("x".repeat(1 << 20))))
                .isEqualTo("x".repeat(TestResult.MAX_MESSAGE_LENGTH - 3) + "...");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0\7\uFFFF", "\033[1;31m", "&#27;[0m&#x7;", "&#0;&#x00;"})
    void removesControlCharacters(String characters) throws IOException {
        assertThat(readMessage("<failure message='a" + characters + "&#010;b'/>"))
                .isEqualTo("a\nb");
        assertThat(readMessage("<failure>a" + characters + "\r\nb</failure>")).isEqualTo("a\nb");
    }

    @ParameterizedTest
    @CsvSource({"UTF-8, true", "UTF-16LE, true", "UTF-16BE, true", "UTF-8, false", "ISO-8859-1, false"})
    void decodesByTheByteOrderMarkOrTheDeclaration(Charset charset, boolean hasByteOrderMark) throws IOException {
        String prolog = hasByteOrderMark ? "\uFEFF" : "<?xml version='1.0' encoding='" + charset + "'?>\r\n";

        assertThat(readResults((prolog + "<testsuite><testcase name='é'/></testsuite>").getBytes(charset)))
                .extracting(TestResult::name)
                .containsExactly("é");
    }

    @Test
    void acceptsOutputThatIsNotUtf8() throws IOException {
        assertThat(readResults(
                        "<testsuite><testcase name='a'/><system-out>é</system-out></testsuite>".getBytes(ISO_8859_1)))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1.5, 1500", "'1,234.5', 1234500", "2e-3, 2", "-1, 0", "NaN, 0", "1e999, 0", "'', 0"})
    void sumsValidDurations(String time, long expectedMs) throws IOException {
        assertThat(readResults(
                        "<testsuite><testcase name='a' time='" + time + "'/><testcase name='a' time='1'/></testsuite>"))
                .extracting(TestResult::duration)
                .containsExactly(Duration.ofMillis(expectedMs + 1000));
    }

    private static String readMessage(String element) throws IOException {
        return readResults("<testsuite><testcase name='a'>" + element + "</testcase></testsuite>")
                .get(0)
                .message();
    }

    private static List<TestResult> readResults(String xml) throws IOException {
        return readResults(xml.getBytes(UTF_8));
    }

    private static List<TestResult> readResults(byte[] xml) throws IOException {
        return TestReportReader.readStream("upload.xml", new ByteArrayInputStream(xml), ReportLimits.DEFAULT)
                .results();
    }
}

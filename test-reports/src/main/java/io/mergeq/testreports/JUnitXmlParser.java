package io.mergeq.testreports;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/** Interprets one JUnit XML document. It ignores the totals of suites, which often disagree with their cases. */
final class JUnitXmlParser {
    private static final Map<String, TestOutcome> OUTCOME_BY_ELEMENT = Map.of(
            "failure", TestOutcome.FAILED,
            "error", TestOutcome.FAILED,
            "rerunFailure", TestOutcome.FAILED,
            "rerunError", TestOutcome.FAILED,
            "flakyFailure", TestOutcome.FLAKY,
            "flakyError", TestOutcome.FLAKY,
            "skipped", TestOutcome.SKIPPED);

    /** For a case without any of those elements, such as a disabled test of GoogleTest or CTest. */
    private static final Map<String, TestOutcome> OUTCOME_BY_STATUS = Map.of(
            "notrun", TestOutcome.SKIPPED,
            "disabled", TestOutcome.SKIPPED,
            "skipped", TestOutcome.SKIPPED,
            "fail", TestOutcome.FAILED,
            "failed", TestOutcome.FAILED);

    private static final Pattern SECONDS = Pattern.compile("\\d{1,9}(\\.\\d{1,30})?([eE]-\\d{1,2})?");
    private static final Pattern THOUSANDS_SEPARATOR = Pattern.compile(",(?=\\d{3}\\.)");

    private final XmlCursor cursor;
    private final Quota caseQuota;
    private final Quota textQuota;
    private final UnaryOperator<String> mask;
    private final Map<String, TestResult> resultsByName = new LinkedHashMap<>();

    JUnitXmlParser(XmlCursor cursor, Quota caseQuota, Quota textQuota, UnaryOperator<String> mask) {
        this.mask = mask;
        this.cursor = cursor;
        this.caseQuota = caseQuota;
        this.textQuota = textQuota;
    }

    List<TestResult> parseDocument() throws IOException, XMLStreamException {
        while (cursor.enterNextChild()) {
            if (!List.of("testsuites", "testsuite").contains(cursor.getElementName())) {
                throw new IOException("expected the root element <testsuites> or <testsuite>, but found <"
                        + cursor.getElementName() + ">");
            }
            parseContainer("");
        }
        return List.copyOf(resultsByName.values());
    }

    /** Also searches unknown elements, so that no failure is missed. */
    private void parseContainer(String parentPath) throws IOException, XMLStreamException {
        String suitePath = parentPath;
        if (cursor.getElementName().equals("testsuite")) {
            caseQuota.consumeAmount(1);
            suitePath = joinNames(parentPath, "/", readMaskedAttribute("name"));
        }
        while (cursor.enterNextChild()) {
            if (cursor.getElementName().equals("testcase")) {
                addResult(parseCase(suitePath));
            } else if (OUTCOME_BY_ELEMENT.get(cursor.getElementName()) == TestOutcome.FAILED) {
                addResult(new TestResult(suitePath, TestOutcome.FAILED, Duration.ZERO, readMessage()));
            } else {
                parseContainer(suitePath);
            }
        }
    }

    private TestResult parseCase(String suitePath) throws IOException, XMLStreamException {
        String className = ReportText.toName(readMaskedAttribute("classname"));
        String name = joinNames(className.isEmpty() ? suitePath : className, "#", readMaskedAttribute("name"));
        Duration duration = parseDuration(cursor.getAttribute("time"));
        TestOutcome defaultOutcome = OUTCOME_BY_STATUS.getOrDefault(cursor.getAttribute("status"), TestOutcome.PASSED);
        TestResult result = new TestResult(name, TestOutcome.SKIPPED, duration, "");
        boolean hasOutcomeElement = false;
        while (cursor.enterNextChild()) {
            TestOutcome outcome = OUTCOME_BY_ELEMENT.get(cursor.getElementName());
            if (outcome != null) {
                hasOutcomeElement = true;
                result = result.mergeResult(new TestResult(name, outcome, Duration.ZERO, readMessage()));
            } else if (cursor.getElementName().startsWith("test")) {
                throw new IOException("<testcase> must not contain <" + cursor.getElementName() + ">");
            } else {
                cursor.readText(0);
            }
        }
        return hasOutcomeElement ? result : new TestResult(name, defaultOutcome, duration, "");
    }

    private String readMessage() throws IOException, XMLStreamException {
        String message = ReportText.toMessage(readMaskedAttribute("message"));
        String text = cursor.readText(message.isEmpty() ? ReportText.MAX_MASKED_LENGTH : 0);
        return message.isEmpty() ? ReportText.toMessage(ReportText.maskText(text, mask)) : message;
    }

    private String readMaskedAttribute(String name) {
        return ReportText.maskText(cursor.getAttribute(name), mask);
    }

    private void addResult(TestResult result) throws IOException {
        if (result.name().isEmpty()) {
            throw new IOException("a test has no name, class name or suite name");
        }
        caseQuota.consumeAmount(1);
        textQuota.consumeAmount((long) result.name().length() + result.message().length());
        resultsByName.merge(result.name(), result, TestResult::mergeResult);
    }

    private static String joinNames(String parentName, String separator, String rawName) {
        String name = ReportText.toName(rawName);
        if (name.isEmpty() || name.equals(parentName)) {
            return parentName;
        }
        return parentName.isEmpty() ? name : ReportText.toName(parentName + separator + name);
    }

    private static Duration parseDuration(String text) {
        String seconds = THOUSANDS_SEPARATOR.matcher(text.strip()).replaceAll("");
        return SECONDS.matcher(seconds).matches()
                ? Duration.ofNanos(Math.round(Double.parseDouble(seconds) * 1e9))
                : Duration.ZERO;
    }
}

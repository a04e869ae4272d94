package io.mergeq.testreports;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Reads reports that Surefire and Failsafe 3.6.1, Bazel 7.7.1, pytest 9.0.3 and jest-junit 17.0.0 wrote for sample projects.
 * Their paths and host names are replaced, and most system properties are removed.
 */
class RecordedReportsTest {
    @Test
    void readsSurefireAndFailsafe() throws IOException {
        List<TestReport> reports = readReports("maven");

        assertThat(reports)
                .extracting(TestReport::path)
                .containsExactly(
                        "failsafe-reports/TEST-shop.CheckoutIT.xml",
                        "surefire-reports/TEST-shop.CartTest.xml",
                        "surefire-reports/TEST-shop.SetupTest.xml");
        assertThat(formatResults(reports))
                .containsExactly(
                        "PASSED shop.CheckoutIT#passes: ",
                        "PASSED shop.CartTest#passes: ",
                        "FAILED shop.CartTest#throwsException: no &#27;[31mprice",
                        "FLAKY shop.CartTest#failsOnce: first attempt ==> expected: <true> but was: <false>",
                        "SKIPPED shop.CartTest#isDisabled: not implemented",
                        "FLAKY shop.CartTest#throwsOnce: connection reset",
                        "FAILED shop.CartTest#fails: total in € ==> expected: <3> but was: <4>",
                        "PASSED shop.CartTest#isOdd(int)[1]: ",
                        "FAILED shop.CartTest#isOdd(int)[2]: expected: <1> but was: <0>",
                        "PASSED shop.CartTest$Empty#hasNoItems: ",
                        "FAILED shop.SetupTest#initializationError: no database");
        assertThat(reports.get(1).results().get(0).duration()).isEqualTo(Duration.ofMillis(168));
    }

    @Test
    void readsBazel() throws IOException {
        List<TestReport> reports = readReports("bazel");

        assertThat(reports)
                .extracting(TestReport::path)
                .containsExactly(
                        "shop/fails/test.xml",
                        "shop/passes/test.xml",
                        "shop/sharded/shard_1_of_2/test.xml",
                        "shop/sharded/shard_2_of_2/test.xml",
                        "shop/times_out/test.xml");
        assertThat(formatResults(reports))
                .containsExactly(
                        "FAILED shop/fails: exited with error code 3",
                        "PASSED shop/passes: ",
                        "PASSED shop/sharded_shard_1/2: ",
                        "FAILED shop/sharded_shard_2/2: exited with error code 1",
                        "FAILED shop/times_out: exited with error code 142");
        assertThat(reports.get(4).results().get(0).duration()).isEqualTo(Duration.ofSeconds(4));
    }

    @Test
    void readsPytest() throws IOException {
        assertThat(formatResults(readReports("pytest")))
                .containsExactly(
                        "FAILED pytest#tests.test_import: collection failure",
                        "PASSED tests.test_cart#test_passes: ",
                        "FAILED tests.test_cart#test_fails: AssertionError: total in #x1B[31m€",
                        "FAILED tests.test_cart#test_fails_twice: ValueError: call failed",
                        "SKIPPED tests.test_cart#test_is_skipped: not implemented",
                        "SKIPPED tests.test_cart#test_is_expected_to_fail: known defect",
                        "PASSED tests.test_cart.TestNumbers#test_is_odd[1]: ",
                        "FAILED tests.test_cart.TestNumbers#test_is_odd[2]: assert (2 % 2) == 1");
    }

    /** jest-junit writes a test that passed in a retry, and a {@code test.todo}, like any passed test. */
    @Test
    void readsJest() throws IOException {
        assertThat(formatResults(readReports("jest")))
                .containsExactly(
                        "PASSED cart passes: ",
                        "FAILED cart fails: Error: expect(received).toBe(expected) // Object.is equality",
                        "PASSED cart fails once: ",
                        "SKIPPED cart is skipped: ",
                        "PASSED cart is planned: ",
                        "FAILED cart has a repeated name: Error: first case",
                        "FAILED cart teardown fails twice: Error: call failed",
                        "PASSED has no group: ",
                        "FAILED Test suite failed to run#import.test.js: ● Test suite failed to run");
    }

    private static List<TestReport> readReports(String tool) throws IOException {
        return TestReportReader.readDirectory(Path.of("src/test/resources/reports", tool), ReportLimits.DEFAULT);
    }

    private static List<String> formatResults(List<TestReport> reports) {
        return reports.stream()
                .flatMap(report -> report.results().stream())
                .map(result -> result.outcome() + " " + result.name() + ": "
                        + result.message().lines().findFirst().orElse(""))
                .toList();
    }
}

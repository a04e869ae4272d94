package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.BuildTests;
import io.mergeq.config.BuildConfig;
import io.mergeq.config.SandboxConfig;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.TestResults;
import io.mergeq.git.testing.RequiresSandbox;
import io.mergeq.git.testing.TestRemote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands that write reports in the sandbox. The fixture's builds have the targets {@link #FIRST} and {@link #SECOND}. */
@RequiresSandbox
class TestReportCollectorTest {
    private static final String FIRST = "//a:b";
    private static final String SECOND = "//目标 c";
    private static final FailedTest FAILURE = new FailedTest(FIRST, "Cart#adds", "expected 3");
    private static final String SECRET = "s3cret-".repeat(1_000);

    private static final String PRELUDE = """
            cd "$MERGEQ_TEST_REPORTS_DIRECTORY"
            first=$(sed -n 1p "$MERGEQ_TARGETS_FILE"); second=$(sed -n 2p "$MERGEQ_TARGETS_FILE")
            write_failure() {
              echo "<testsuite><testcase classname='Cart' name='${2:-adds}'><failure>${3:-expected 3}</failure></testcase></testsuite>" >"$1"
            }
            report() { printf '%s\\t%s\\t%s\\n' "$1" "$2" "$3" >>targets.tsv; }
            """;

    private final Path signalDirectory;
    private final TestRemote remote;
    private final ExecutorFixture fixture;

    TestReportCollectorTest(@TempDir Path directory) throws IOException {
        signalDirectory = Files.createDirectory(directory.resolve("signals"));
        remote = new TestRemote(directory);
        SandboxConfig sandbox = new SandboxConfig(
                SandboxConfig.Type.BUBBLEWRAP,
                List.of(),
                List.of(signalDirectory),
                List.of("TOKEN=" + SECRET, "SHORT_TOKEN=hunter22", "SIGNALS=" + signalDirectory),
                Optional.empty());
        fixture = new ExecutorFixture(
                directory.resolve("worker"),
                new BuildConfig(remote.getUrl(), "sh build.sh", ExecutorFixture.LONG_DURATION, sandbox),
                ExecutorFixture.LONG_DURATION);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void reportsFailedTestsAndPassedTargets() throws IOException {
        ExecutorFixture.StartedBuild build = startBuild("""
                mkdir -p nested/deep; write_failure nested/deep/a.xml; report failed "$first" nested
                write_failure b.xml quarantined; report passed "$second" "$PWD/b.xml"
                report passed //not:requested
                : >complete
                exit 1
                """);

        BuildReport report = build.awaitReport();

        assertThat(report.failedTargets()).containsExactly(FIRST);
        assertThat(report.testResults().withCommandDigest(""))
                .isEqualTo(new TestResults(List.of(FAILURE), List.of(SECOND), true, true));
        assertThat(fixture.getStoredTests(build).tests())
                .containsExactly(
                        new BuildTests.Test(FIRST, "Cart#adds", BuildTests.TestResult.FAILED, 0, "expected 3"),
                        new BuildTests.Test(SECOND, "Cart#quarantined", BuildTests.TestResult.FAILED, 0, "expected 3"));
        assertThat(startBuild("true").awaitReport()).isEqualTo(BuildReport.of(BuildResult.PASSED));
    }

    @Test
    void exitStatusDecidesTheResult() throws IOException {
        BuildReport passed = startBuild("write_failure a.xml; report failed \"$first\" a.xml")
                .awaitReport();
        BuildReport failed = startBuild("report passed \"$first\"; report passed \"$second\"; exit 1")
                .awaitReport();

        assertThat(passed.result()).isEqualTo(BuildResult.PASSED);
        assertThat(passed.testResults().failedTests()).containsExactly(FAILURE);
        assertThat(passed.testResults().passedTargets()).isEmpty();
        assertThat(failed.result()).isEqualTo(BuildResult.FAILED);
        assertThat(failed.testResults().passedTargets()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "report failed //not:requested",
                "report failed \"$first\"; write_failure unassigned.xml",
                "echo \"$second\" >\"$MERGEQ_FAILED_TARGETS_FILE\"",
                "report failed \"$second\"",
                "report failed \"$first\"; exit 75"
            })
    void dropsAPassThatCouldHideTheFailure(String script) throws IOException {
        BuildReport report =
                startBuild("report passed \"$second\"; " + script + "; exit 1").awaitReport();

        assertThat(report.testResults().passedTargets()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ln -s /etc/passwd a.xml",
                "mkfifo a.xml",
                "truncate -s 100G a.xml",
                "echo '<!DOCTYPE a [<!ENTITY b SYSTEM \"file:///etc/passwd\">]><testsuite/>' >a.xml",
                "echo \"<$SHORT_TOKEN/>\" >a.xml",
                "mkfifo \"$SHORT_TOKEN\"",
                "echo 'passed without a tab' >>targets.tsv"
            })
    void refusedReportsExcuseNothing(String script) throws IOException {
        ExecutorFixture.StartedBuild build =
                startBuild("report passed \"$second\"; " + script + "; report failed \"$first\" a.xml; exit 1");

        BuildReport report = build.awaitReport();

        assertThat(report.result()).isEqualTo(BuildResult.FAILED);
        assertThat(report.testResults()).isEqualTo(TestResults.NONE);
        assertThat(fixture.getLog(build)).contains("ignoring all test reports").doesNotContain("hunter22");
        assertThat(fixture.getStoredTests(build).error()).isNotBlank().doesNotContain("hunter22");
    }

    /** {@code recipe.sh} decides as the recipes do whether it is the whole command. */
    @ParameterizedTest
    @CsvSource({
        "sh recipe.sh, true",
        "A=1 exec sh recipe.sh, true",
        "sh opt-in.sh, true",
        "sh build.sh, true",
        "sh build.sh; : >>targets.tsv, true",
        "sh undeclared.sh, false",
        "sh undeclared.sh; : >>targets.tsv, false",
        "sh recipe.sh && sh lint.sh, false",
        "sh build.sh && sh lint.sh, false",
        "sh -c \"sh build.sh && sh lint.sh\", false",
        "sh wrapper.sh, false",
        ". ./wrapper.sh, false"
    })
    void passesOfAFailedBuildAreReusableOnlyIfNoStepWasOmitted(String command, boolean expectsReuse)
            throws IOException {
        String reports = "report passed \"$second\"; report failed \"$first\"; exit 1";
        String marker = "[ $MERGEQ_COMMAND_PROGRAM != recipe.sh ] || : >complete\n";
        String mainline = remote.pushToMainline(Map.of(
                "build.sh",
                PRELUDE + ": >complete\n" + reports,
                "undeclared.sh",
                PRELUDE + reports + "\nsh lint.sh",
                "recipe.sh",
                PRELUDE + marker + reports,
                "opt-in.sh",
                "MERGEQ_COMMAND_PROGRAM=recipe.sh sh recipe.sh",
                "wrapper.sh",
                "sh recipe.sh && sh lint.sh"));

        BuildReport report = fixture.startJob(
                        new RequiredJob("test", command, List.of(), List.of()), BuildKind.SPECULATIVE, mainline)
                .awaitReport();

        assertThat(report.failedTargets()).containsExactly(FIRST);
        assertThat(report.testResults().isReusable()).isEqualTo(expectsReuse);
    }

    @Test
    void skipsATargetOnlyIfTheSameCommandHasPassedIt() throws IOException {
        String script = "report passed \"$first\"; grep -c . \"$MERGEQ_TARGETS_FILE\"";
        fixture.setReusedTarget(
                "reused", startBuild(script).awaitReport().testResults().commandDigest());
        String mainline = remote.resolveRevision("main");

        assertThat(fixture.getLog(fixture.startBuild(mainline))).endsWith("\n2\nmergeq: passed\n");
        RequiredJob job = new RequiredJob("test", "sh build.sh --strict", List.of(), List.of());
        assertThat(fixture.getLog(fixture.startJob(job, BuildKind.SPECULATIVE, mainline)))
                .endsWith("\n3\nmergeq: passed\n");
    }

    @Test
    void commandGetsTheTargetsOfQuarantinedTests() throws IOException {
        assertThat(fixture.getLog(startBuild("cat \"$MERGEQ_QUARANTINED_TARGETS_FILE\"")))
                .contains("\ncart\tCart#adds an item\nshop\tCart#adds an item\n");
    }

    @Test
    void passedBuildListsATestThatPassedOnlyInARerun() throws IOException {
        BuildReport report = startBuild("""
                write_failure a.xml; sed -i s/failure/flakyFailure/g a.xml; report passed "$first" a.xml
                """).awaitReport();

        assertThat(report.testResults().failedTests()).map(FailedTest::name).containsExactly(FAILURE.name());
    }

    @Test
    void retainsFewTestsWhileTheCommandRuns() throws Exception {
        ExecutorFixture.StartedBuild build = startBuild("""
                { echo '<testsuite>'; seq -f '<testcase name="t%g"><failure/></testcase>' 5000; echo '</testsuite>'; } >a.xml
                report failed "$first" a.xml; sleep 1000
                """);
        ExecutorFixture.waitUntil(
                "the first failure", () -> !build.control().listFailedTests().isEmpty());
        build.control().cancelBuild();

        assertThat(fixture.getStoredTests(build).tests()).hasSize(128);
        assertThat(fixture.getStoredTests(build).omittedCount()).isEqualTo(5_000 - 128);
    }

    @Test
    void masksSecretsBeforeTruncation() throws IOException {
        ExecutorFixture.StartedBuild build = startBuild("""
                write_failure a.xml "uses $TOKEN" "got $TOKEN and hunter&#50;2"; report failed "$SHORT_TOKEN" a.xml; exit 1
                """);

        BuildReport report = build.awaitReport();

        assertThat(report.failedTargets()).isEmpty();
        assertThat(report.testResults().failedTests())
                .containsExactly(new FailedTest("", "Cart#uses $TOKEN", "got $TOKEN and $SHORT_TOKEN"));
        assertThat(fixture.getStoredTests(build).toString()).doesNotContain("s3cret", "hunter22");
    }

    @Test
    void reportsAFailureWhileTheCommandRuns() throws Exception {
        ExecutorFixture.StartedBuild build = startBuild("""
                write_failure b.xml quarantined; report passed "$second" b.xml
                write_failure a.xml; report failed "$first" a.xml
                until [ -e "$SIGNALS/continue" ]; do sleep 0.1; done
                report failed //does:not-compile
                sleep 1000
                """);

        ExecutorFixture.waitUntil(
                "the first failure", () -> !build.control().listFailedTests().isEmpty());
        assertThat(build.control().listFailedTests()).containsExactly(FAILURE);
        Files.createFile(signalDirectory.resolve("continue"));
        ExecutorFixture.waitUntil(
                "the second failure", () -> build.control().listFailedTests().size() > 1);
        assertThat(build.control().listFailedTests())
                .containsExactly(FAILURE, new FailedTest("//does:not-compile", "", ""));

        build.control().cancelBuild();
        assertThat(build.awaitReport()).isEqualTo(BuildReport.of(BuildResult.CANCELLED));
        assertThat(fixture.getStoredTests(build).tests())
                .extracting(BuildTests.Test::name)
                .containsExactly("Cart#adds");
    }

    @Test
    void checkOfTheMachineDoesNotReplaceTheReports() throws IOException {
        fixture.setCheckTargets(FIRST);
        String mainline = remote.pushToMainline(Map.of("build.sh", PRELUDE + "report passed \"$first\""));

        ExecutorFixture.StartedBuild build = fixture.startBuild(
                mainline,
                remote.createBranch(
                        "defect",
                        Map.of(
                                "build.sh",
                                PRELUDE + "write_failure a.xml; report failed \"$first\" a.xml; sleep 1; exit 1")));

        assertThat(build.awaitReport().hasPassedCheck()).isTrue();
        assertThat(build.awaitReport().testResults().failedTests()).containsExactly(FAILURE);
        assertThat(build.control().listFailedTests()).isEmpty();
        assertThat(fixture.getStoredTests(build).targets())
                .containsExactly(new BuildTests.Target(FIRST, BuildTests.TargetResult.FAILED));
    }

    @Test
    void commandCanMatchAQuarantinedNameThatWasMasked() throws IOException {
        fixture.setQuarantinedTests("Cart#greets $SHORT_TOKEN");

        BuildReport report = startBuild("""
                write_failure a.xml 'greets hunter22'
                grep -qxF 'Cart#greets hunter22' "$MERGEQ_QUARANTINED_TESTS_FILE"
                """).awaitReport();

        assertThat(report.result()).isEqualTo(BuildResult.PASSED);
        assertThat(report.testResults().failedTests())
                .map(FailedTest::name)
                .containsExactly("Cart#greets $SHORT_TOKEN");
    }

    private ExecutorFixture.StartedBuild startBuild(String script) throws IOException {
        return fixture.startBuild(remote.pushToMainline(Map.of("build.sh", PRELUDE + script)));
    }
}

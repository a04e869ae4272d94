package io.mergeq.coordinator.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.mergeq.api.ErrorCode;
import io.mergeq.api.TestStatistics;
import io.mergeq.api.TestStatistics.FlakyTest;
import io.mergeq.api.client.ControlClient;
import io.mergeq.api.events.LogEntry;
import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Command;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TestResults;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TestRoutesTest {
    private static final SessionId SESSION = new SessionId("session");
    private static final long UNTIL_MS = 99_999_999_999_999L;

    @AutoClose
    private final ServerFixture server = new ServerFixture();

    private long buildCount;

    @BeforeEach
    void openSession() {
        server.service.applyCommand(new Command.RaiseRulesVersion(RulesVersion.LATEST));
        server.service.applyCommand(new Command.OpenSession(SESSION, "worker", 4));
    }

    @Test
    void listsATestOnceItsTreeHasLandedWithTheFailuresOfRefutedBuilds() {
        server.client.submitChange(ServerFixture.createRequest("dependency", "x"));
        server.client.submitChange(ServerFixture.createRequest("refuted", "x"));
        runBuild("refuted", BuildResult.FAILED, "timing", "unknown");
        server.client.cancelChange("dependency");
        runBuild("refuted", BuildResult.PASSED);
        assertThat(server.client.getTestStatistics().tests()).isEmpty();

        server.client.submitChange(ServerFixture.createRequest("flake", "x"));
        runBuild("flake", BuildResult.FAILED, "timing");
        runBuild("flake", BuildResult.PASSED);

        assertThat(server.client.getTestStatistics().tests())
                .extracting(FlakyTest::name, FlakyTest::runCount, FlakyTest::flakeCount, FlakyTest::lastFailedChange)
                .containsExactly(tuple("timing", 4, 2, "flake"));
    }

    @Test
    void quarantineIsRecordedAndShowsABrokenTest() {
        ControlClient controls = server.createClient("admin").getControls();
        controls.quarantineTest("timing", UNTIL_MS, "slow");
        for (String id : List.of("a", "b")) {
            server.client.submitChange(ServerFixture.createRequest(id, "x"));
            runBuild(id, BuildResult.PASSED, "timing");
        }

        assertThat(server.client.getTestStatistics().quarantines())
                .containsExactly(new TestStatistics.Quarantine("timing", UNTIL_MS, "admin", "slow", 2, null));
        controls.endQuarantine("timing");
        assertThat(server.client.getTestStatistics().quarantines()).isEmpty();
        assertThat(controls.listControls(null, 2).events())
                .map(LogEntry::event)
                .containsExactly(
                        new LogEvent.TestQuarantineEnded("timing", "admin"),
                        new LogEvent.TestQuarantined("timing", UNTIL_MS, "slow", "admin"));
    }

    @Test
    void failedBuildThatDoesNotListATestKeepsItsConsecutiveFailures() {
        server.createClient("admin").getControls().quarantineTest("timing", UNTIL_MS, null);
        server.client.submitChange(ServerFixture.createRequest("valid", "x"));
        runBuild("valid", BuildResult.PASSED, "timing");
        server.client.submitChange(ServerFixture.createRequest("flake", "x"));
        runBuild("flake", BuildResult.FAILED);
        runBuild("flake", BuildResult.PASSED, "timing");

        assertThat(server.client.getTestStatistics().quarantines())
                .map(TestStatistics.Quarantine::consecutiveFailureCount)
                .containsExactly(2);
    }

    @Test
    void quarantineCoversTheTargetsInWhichTheTestHasFailed() {
        ControlClient controls = server.createClient("admin").getControls();
        server.client.submitChange(ServerFixture.createRequest("flake", "x"));
        runBuild("flake", BuildResult.FAILED, "timing");
        runBuild("flake", BuildResult.PASSED);
        server.client.submitChange(ServerFixture.createRequest("pending", "x"));
        runBuild("pending", BuildResult.FAILED, "broken");

        controls.quarantineTest("timing", UNTIL_MS, null);
        controls.quarantineTest("broken", UNTIL_MS, null);
        controls.quarantineTest("named", UNTIL_MS, null, List.of("z", "y"));
        controls.quarantineTest("named", UNTIL_MS, "extended");

        assertThat(server.client.getTestStatistics().quarantines())
                .map(entry -> entry.test() + entry.targets())
                .containsExactly("broken[x]", "named[y, z]", "timing[x]");
        controls.quarantineTest("timing", UNTIL_MS, null, List.of("*"));
        assertThat(server.client.getTestStatistics().quarantines().get(2).targets())
                .isNull();
    }

    @Test
    void refusesASubmitterAndANameWithALineBreak() throws IOException {
        ServerFixture.assertErrorCode(
                ErrorCode.PERMISSION_DENIED,
                () -> server.createClient("alice").getControls().quarantineTest("timing", UNTIL_MS, null));
        assertThat(ServerFixture.parseError(server.sendPost(
                                "/v1/queue/quarantine", "{'test':'a\\nb','until_ms':1}".replace('\'', '"')))
                        .message())
                .contains("control characters");
    }

    private void runBuild(String head, BuildResult result, String... failedTests) {
        server.service.applyCommand(new Command.FundBuild(new ChangeId(head), BuildKind.SPECULATIVE, List.of()));
        List<FailedTest> tests = Stream.of(failedTests)
                .map(name -> new FailedTest("x", name, ""))
                .toList();
        server.service.applyCommand(new Command.FinishBuild(
                new BuildId(++buildCount),
                SESSION,
                BuildReport.of(result).withTestResults(new TestResults(tests, List.of(), true, true))));
    }
}

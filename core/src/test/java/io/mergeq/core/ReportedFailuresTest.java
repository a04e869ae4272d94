package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.Verdict;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportedFailuresTest {
    private static final FailedTest FIRST = new FailedTest("t", "Suite#first", "expected 1");
    private static final FailedTest SECOND = new FailedTest("t", "Suite#second", "");

    private TestQueue queue = new TestQueue();

    @Test
    void repeatedReportAddsOnlyNewTests() {
        BuildSpec build = startBuild();
        reportFailures(build, List.of(FIRST));

        assertThat(reportFailures(build, List.of(FIRST, SECOND)))
                .containsExactly(new QueueEvent.TargetFailed(build, "t", List.of(SECOND.name())));
        assertThat(getRecord(build).listFailedTests()).containsExactly(FIRST, SECOND);
        queue.assertCannotFail("a");
    }

    @Test
    void runThatPassesAfterAReportedFailureLandsItsChange() {
        BuildSpec build = startBuild();
        reportFailures(build, List.of(FIRST));

        queue.finishBuild(build, BuildResult.PASSED);

        assertThat(queue.findVerdict("a")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void preemptedBuildKeepsItsFailuresAndAcceptsNoMore() {
        BuildSpec build = startBuild();
        reportFailures(build, List.of(FIRST));
        queue.applyCommand(new Command.PreemptBuild(build.id()));

        assertThat(reportFailures(build, List.of(SECOND))).isEmpty();
        queue.finishBuild(build, BuildResult.CANCELLED);

        assertThat(getRecord(build).listFailedTests()).containsExactly(FIRST);
        queue.assertCannotFail("a");
    }

    @Test
    void reportOfAnotherSessionIsRejected() {
        queue.assertRejected(
                new Command.ReportFailures(startBuild().id(), new SessionId("other"), List.of(FIRST)),
                Rejection.Reason.UNKNOWN_BUILD);
    }

    @Test
    void earlierRulesRejectReportsAndDropResults() {
        queue = TestQueue.createWithRules(RulesVersion.V4);
        BuildSpec build = startBuild();
        queue.assertRejected(
                new Command.ReportFailures(build.id(), build.session(), List.of(FIRST)),
                Rejection.Reason.INVALID_ARGUMENT);

        queue.applyCommand(new Command.FinishBuild(
                build.id(),
                build.session(),
                BuildReport.of(BuildResult.FAILED)
                        .withTestResults(new TestResults(List.of(FIRST), List.of("u"), true, true))));

        assertThat(getRecord(build).getTestResults()).isEqualTo(TestResults.NONE);
    }

    @Test
    void failureCountIsBoundedAcrossReports() {
        BuildSpec build = startBuild();
        createFailedTests(100).forEach(test -> reportFailures(build, List.of(test)));

        assertThat(getRecord(build).reportedFailures()).hasSize(TestResults.MAX_FAILED_TEST_COUNT);
    }

    @Test
    void targetOfADroppedFailureHasNotPassed() {
        TestResults results = new TestResults(createFailedTests(100), List.of("u", "t99", "a", "u"), true, true);

        assertThat(results.failedTests()).hasSize(TestResults.MAX_FAILED_TEST_COUNT);
        assertThat(results.passedTargets()).containsExactly("a", "u");
        assertThat(results.listsAllFailures()).isFalse();
    }

    @Test
    void truncationKeepsSurrogatePairsWhole() {
        String prefix = "x".repeat(FailedTest.MAX_MESSAGE_LENGTH - 1);

        assertThat(new FailedTest("t", "test", prefix + "\uD83D\uDE00").message())
                .isEqualTo(prefix);
    }

    private static List<FailedTest> createFailedTests(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new FailedTest("t" + index, "test", ""))
                .toList();
    }

    private BuildSpec startBuild() {
        queue.submitChange("a", "t", "u");
        return queue.fundPath("a");
    }

    private List<QueueEvent> reportFailures(BuildSpec build, List<FailedTest> tests) {
        return queue.applyCommand(new Command.ReportFailures(build.id(), build.session(), tests));
    }

    private BuildRecord getRecord(BuildSpec build) {
        return queue.getView().findPendingChange(build.head()).getBuildRecords().get(0);
    }
}

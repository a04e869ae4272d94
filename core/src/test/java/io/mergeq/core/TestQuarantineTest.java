package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.legacy.CommandVersions;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TestQuarantines;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TestQuarantineTest {
    private static final String TEST = "Cart#timing";
    private static final long UNTIL_MS = 1_000_000;
    private static final Control START = new Control.QuarantineTest(TEST, UNTIL_MS, "", "admin");
    private static final Control END = new Control.EndTestQuarantine(TEST, "admin");
    private static final ChangeId HEAD = new ChangeId("head");

    private final TestQueue queue = new TestQueue();

    enum Report {
        FAILED_TEST,
        MASKED_FAILED_TEST,
        OTHER_FAILED_TEST,
        NO_REPORT
    }

    @Test
    void listDependsOnlyOnTheFundingOfABuild() {
        queue.submitChange("head", "t");
        BuildSpec before = queue.fundPath("head");
        queue.applyCommand(START);
        BuildSpec during = queue.fundCheck("head", "t");
        queue.applyCommand(new Control.QuarantineTest(TEST, 2 * UNTIL_MS, "extended", "admin"));
        queue.applyCommand(END);
        queue.applyCommand(new Control.QuarantineTest("other", UNTIL_MS, "", "admin"));
        BuildSpec after = queue.fundCheck("head", "t");

        assertThat(List.of(before, during, after))
                .map(build -> queue.createBuildRequest(build).quarantinedTests())
                .containsExactly(List.of(), List.of(TEST), List.of("other"));
        assertThat(queue.createBuildRequest(during)
                        .toMainlineCheck(List.of("t"))
                        .quarantinedTests())
                .containsExactly(TEST);
    }

    @Test
    void otherTargetsApplyOnlyToLaterBuilds() {
        queue.submitChange("head", "t");
        queue.applyCommand(new Control.QuarantineTest(TEST, UNTIL_MS, "", "admin", List.of("u", "t")));
        BuildSpec first = queue.fundPath("head");
        queue.applyCommand(new Control.QuarantineTest(TEST, UNTIL_MS, "", "admin", List.of("u")));
        BuildSpec second = queue.fundCheck("head", "t");

        assertThat(queue.createBuildRequest(first).listQuarantinedPairs()).containsExactly("t\t" + TEST, "u\t" + TEST);
        assertThat(queue.createBuildRequest(second).listQuarantinedPairs()).containsExactly("u\t" + TEST);
        assertThat(queue.createBuildRequest(second).quarantinedTests()).containsExactly(TEST);
        assertThat(getQuarantines().coversTest(second.id(), new FailedTest("t", TEST, "")))
                .isFalse();

        finishRun(first.findCommandRun(), BuildResult.PASSED, Report.FAILED_TEST);
        assertThat(queue.findVerdict("head")).isNull();
    }

    @Test
    void endVoidsThePassOfACommandThatIgnoresTheTargets() {
        queue.submitChange("head", "t");
        queue.applyCommand(new Control.QuarantineTest(TEST, UNTIL_MS, "", "admin", List.of("u")));
        BuildSpec build = queue.fundPath("head");
        queue.applyCommand(END);

        finishRun(build.findCommandRun(), BuildResult.PASSED, Report.FAILED_TEST);

        assertThat(queue.findVerdict("head")).isNull();
    }

    @Test
    void targetsAndDigestsNeedRulesVersion6() {
        queue.submitChange("head", "t");
        RunSpec run = queue.fundPath("head").findCommandRun();
        TestResults results = TestResults.NONE.withCommandDigest("digest");
        Command finish = new Command.FinishBuild(
                run.id(), run.session(), BuildReport.of(BuildResult.PASSED).withTestResults(results));

        assertThat(List.of(finish, new Control.QuarantineTest(TEST, UNTIL_MS, "", "admin", List.of("t"))))
                .allMatch(command -> CommandVersions.findRejection(command, RulesVersion.V5) != null);
        assertThat(CommandVersions.findRejection(START, RulesVersion.V5)).isNull();
    }

    @Test
    void exitStatusDecidesDespiteTheQuarantine() {
        queue.applyCommand(START);
        queue.submitChange("head", "t");
        finishRun(queue.fundPath("head").findCommandRun(), BuildResult.FAILED, Report.FAILED_TEST);
        assertThat(queue.findVerdict("head")).isNull();

        finishRun(queue.fundPath("head").findCommandRun(), BuildResult.PASSED, Report.FAILED_TEST);
        assertThat(queue.findVerdict("head")).isInstanceOf(Verdict.Landed.class);
    }

    @Test
    void endsAtItsEndTime() {
        queue.applyCommand(START);
        assertThat(queue.applyCommand(new Command.AdvanceTime())).isEmpty();
        queue.advanceTime(UNTIL_MS);

        assertThat(getQuarantines().streamActive()).isEmpty();
        queue.assertRejected(END, Rejection.Reason.INVALID_ARGUMENT);
        queue.assertRejected(START, Rejection.Reason.INVALID_ARGUMENT);
    }

    @ParameterizedTest
    @CsvSource({
        "FAILED_TEST, true, false", "FAILED_TEST, false, false",
        "MASKED_FAILED_TEST, true, false", "MASKED_FAILED_TEST, false, false",
        "NO_REPORT, true, false", "NO_REPORT, false, false",
        "OTHER_FAILED_TEST, true, true", "OTHER_FAILED_TEST, false, true"
    })
    void passLandsAfterTheEndOnlyIfItShowsThatTheTestDidNotFail(
            Report report, boolean passesFirst, boolean isLandingExpected) {
        queue.applyCommand(new Control.SetQueue(QueueName.DEFAULT, QueueSettings.INITIAL.withMaxGroupSize(2), "admin"));
        queue.applyCommand(START);
        queue.applyCommand(new Control.PauseLanding("release", "admin"));
        List<String> ids = List.of("head", "first", "second");
        ids.forEach(id -> queue.submitChange(id, id));
        QueueEvent group = queue.applyCommand(new Command.FundGroup(
                        TestQueue.createIds("first", "second"), BuildKind.SPECULATIVE, List.of(), List.of()))
                .get(0);
        List<BuildSpec> builds = List.of(queue.fundPath("head"), ((QueueEvent.BuildFunded) group).build());

        if (!passesFirst) {
            queue.applyCommand(END);
        }
        builds.forEach(build -> finishRun(build.findCommandRun(), BuildResult.PASSED, report));
        if (passesFirst) {
            queue.applyCommand(END);
        }
        queue.applyCommand(new Control.ResumeLanding("admin"));

        assertThat(ids).map(id -> queue.findVerdict(id) != null).containsOnly(isLandingExpected);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void endVoidsTheBuildOfAnEarlierJobWithThatFailure(int finishedJobCount) {
        queue.applyCommand(new Command.OpenSession(new SessionId("s"), "labelled", 4, 60_000, List.of("linux")));
        startRepository();
        queue.applyCommand(new MainlineCommand.RequireJobs(
                "c0",
                List.of(
                        new RequiredJob("lint", "lint", List.of("linux"), List.of()),
                        new RequiredJob("test", "test", List.of("linux"), List.of()))));
        queue.applyCommand(START);
        queue.submitChange("head", "t");
        List<RunSpec> runs = queue
                .getLedger()
                .findChargedBuild(queue.fundPath("head").id())
                .getRuns()
                .stream()
                .map(Run::getSpec)
                .toList();

        for (int index = 0; index <= runs.size(); index++) {
            if (index == finishedJobCount) {
                queue.applyCommand(END);
            }
            if (index < runs.size()) {
                finishRun(
                        runs.get(index),
                        BuildResult.PASSED,
                        index == 0 ? Report.FAILED_TEST : Report.OTHER_FAILED_TEST);
            }
        }

        assertThat(VerdictRules.findEligiblePass(queue.getView().findPendingChange(HEAD)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passOfAnOpenIntentLandsOnlyThroughThatPush(boolean isAbandoned) {
        startRepository();
        queue.applyCommand(START);
        queue.submitChange("head", "t");
        finishRun(queue.fundPath("head").findCommandRun(), BuildResult.PASSED, Report.FAILED_TEST);
        queue.applyCommand(new MainlineCommand.BeginLanding(
                new LandingIntent("intent", "c0", "", 0, List.of(new LandingIntent.Member(HEAD, "c1")))));
        queue.applyCommand(END);
        queue.applyCommand(new Control.QuarantineTest("other", UNTIL_MS, "", "admin"));

        if (isAbandoned) {
            queue.applyCommand(new MainlineCommand.AbandonLanding("intent", "refused"));
            assertThat(VerdictRules.findEligiblePass(queue.getView().findPendingChange(HEAD)))
                    .isNull();
        } else {
            queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));
            assertThat(queue.findVerdict("head")).isInstanceOf(Verdict.Landed.class);
        }
    }

    @Test
    void stateIsBounded() {
        for (int index = 0; index < 10; index++) {
            queue.applyCommand(START);
            queue.applyCommand(END);
        }
        assertThat(getQuarantines().entries()).hasSize(1);
        queue.assertRejected(
                new Control.QuarantineTest(
                        "x".repeat(TestQuarantines.MAX_ACTIVE_NAME_CHARACTERS + 1), UNTIL_MS, "", "admin"),
                Rejection.Reason.INVALID_ARGUMENT);

        IntStream.range(0, TestQuarantines.MAX_ACTIVE_COUNT)
                .forEach(index -> queue.applyCommand(new Control.QuarantineTest("t" + index, UNTIL_MS, "", "admin")));
        queue.assertRejected(START, Rejection.Reason.INVALID_ARGUMENT);
        queue.applyCommand(new Control.QuarantineTest("t0", 2 * UNTIL_MS, "", "admin"));
    }

    @Test
    void earlierRulesRefuseIt() {
        TestQueue.createWithRules(RulesVersion.V4).assertRejected(START, Rejection.Reason.INVALID_ARGUMENT);
    }

    private TestQuarantines getQuarantines() {
        return queue.getView().getControls().testQuarantines();
    }

    private void startRepository() {
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
    }

    private void finishRun(RunSpec run, BuildResult result, Report report) {
        String name = switch (report) {
            case FAILED_TEST -> TEST;
            case MASKED_FAILED_TEST -> "Cart#$SUITE";
            case OTHER_FAILED_TEST, NO_REPORT -> "other";
        };
        FailedTest failure = new FailedTest("t", name, "");
        TestResults results = report == Report.NO_REPORT
                ? TestResults.NONE
                : new TestResults(List.of(failure), List.of(), true, true);
        queue.applyCommand(new Command.FinishBuild(
                run.id(), run.session(), BuildReport.of(result).withTestResults(results)));
    }
}

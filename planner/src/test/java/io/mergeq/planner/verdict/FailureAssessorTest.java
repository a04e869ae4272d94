package io.mergeq.planner.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.QueueStateMachine;
import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck.Purpose;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailedTest;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Submission;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailureAssessorTest {
    private static final SessionId SESSION = new SessionId("worker");
    private static final long BUILD_DURATION_MS = 600_000;

    private final QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
    private final QueueView queue = machine.getView();
    private final FailureAssessor assessor = new FailureAssessor(queue);
    private long nowMs;

    FailureAssessorTest() {
        applyCommand(new Command.InitializeQueue(100));
        applyCommand(new Command.OpenSession(SESSION, "worker", 100));
        BuildId earlier = fundIndependentBuild();
        nowMs += BUILD_DURATION_MS;
        finishBuilds(BuildResult.PASSED, earlier);
        submitChange("dependency", "t");
        submitChange("head", "t");
    }

    @Test
    void failureWithADependencyThatDoesNotLandIsNoSecondFailure() {
        finishBuilds(BuildResult.FAILED, fundBuild(BuildKind.SPECULATIVE));

        assertThat(countMissingFailures("dependency")).isEqualTo(2);
    }

    @Test
    void failureWithoutADependencyThatLandsIsNoSecondFailure() {
        finishBuilds(BuildResult.FAILED, fundBuild(BuildKind.SPECULATIVE, "dependency"));

        assertThat(countMissingFailures()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureWithoutAPrerequisiteDoesNotConfirmAFlake(boolean namesTest) {
        lengthenQueue("t");
        FailedTest test = new FailedTest("t", namesTest ? "first" : "", "expected 1");
        failTest(fundBuild(BuildKind.SPECULATIVE), test);
        finishBuilds(BuildResult.PASSED, fundCheck());
        failTest(fundBuild(BuildKind.SPECULATIVE, "dependency"), test);
        finishBuilds(
                BuildResult.PASSED,
                applyFunding(new Command.FundBuild(new ChangeId("dependency"), BuildKind.SPECULATIVE, List.of())));

        assertThat(isConfirmed()).isFalse();

        failTest(fundBuild(BuildKind.SPECULATIVE), test);

        assertThat(isConfirmed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"u", ""})
    void failuresOnAnotherTargetRepeatOneOnlyAfterTheirOwnCheck(String otherTarget) {
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        applyCommand(new Command.CancelChange(new ChangeId("head"), "author", true));
        submitChange("wide", "t", "u");
        Command funding = new Command.FundBuild(new ChangeId("wide"), BuildKind.SPECULATIVE, List.of());
        BuildReport otherFailure =
                new BuildReport(BuildResult.FAILED, otherTarget.isEmpty() ? List.of() : List.of(otherTarget), "");
        finishBuilds(BuildResult.FAILED, applyFunding(funding));
        finishBuilds(BuildResult.PASSED, fundCheck());
        for (int index = 0; index < 4; index++) {
            applyCommand(new Command.FinishBuild(applyFunding(funding), SESSION, otherFailure));
        }

        assertThat(assessor.getConfirmation(getChange("wide")).isConfirmed()).isFalse();

        finishBuilds(
                BuildResult.PASSED,
                applyFunding(new AttributionCommand.FundCheck(
                        Purpose.BASELINE, List.of("t", "u"), new ChangeId("wide"), SESSION)));
        applyCommand(new Command.FinishBuild(applyFunding(funding), SESSION, otherFailure));

        assertThat(assessor.getConfirmation(getChange("wide")).isConfirmed()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checkThatDoesNotReportTheFailedTargetNeedsOneOfAllTargets(boolean isReported) {
        lengthenQueue("unrelated");
        submitChange("wide", "member", "suite");
        ChangeId id = new ChangeId("wide");
        Command funding = new Command.FundBuild(id, BuildKind.SPECULATIVE, List.of());
        FailedTest test = new FailedTest("member", "first", "");
        failTest(applyFunding(funding), test);
        BuildId check =
                applyFunding(new AttributionCommand.FundCheck(Purpose.BASELINE, List.of("member"), id, SESSION));
        applyCommand(new Command.FinishBuild(
                check,
                SESSION,
                BuildReport.of(BuildResult.PASSED)
                        .withTestResults(
                                new TestResults(List.of(), isReported ? List.of("member") : List.of(), true, true))));
        for (int index = 0; index < 3; index++) {
            failTest(applyFunding(funding), test);
        }

        assertThat(assessor.getConfirmation(getChange("wide")).isConfirmed()).isEqualTo(isReported);

        finishBuilds(
                BuildResult.PASSED,
                applyFunding(new AttributionCommand.FundCheck(Purpose.BASELINE, List.of("suite"), id, SESSION)));

        assertThat(assessor.getConfirmation(getChange("wide")).isConfirmed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"ignored:docs,false", "built,true"})
    void onlyAPassThatRanSomethingMakesAWorkerTrusted(String target, boolean expected) {
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        finishBuilds(BuildResult.FAILED, fundBuild(BuildKind.SPECULATIVE));
        finishBuilds(BuildResult.PASSED, fundCheck());
        SessionId session = new SessionId("other");
        applyCommand(new Command.OpenSession(session, "other", 1));
        applyCommand(new Control.SetWorkerDrained("worker", true, "admin"));
        submitChange("unrelated", target);
        applyCommand(new Command.FinishBuild(
                applyFunding(new Command.FundBuild(new ChangeId("unrelated"), BuildKind.SPECULATIVE, List.of())),
                session,
                BuildReport.of(BuildResult.PASSED)));

        applyCommand(new Command.FinishBuild(
                fundBuild(BuildKind.SPECULATIVE), session, new BuildReport(BuildResult.FAILED, List.of("t"), "")));

        assertThat(isConfirmed()).isEqualTo(expected);
    }

    @Test
    void testWhoseNameVariesNeedsNoMoreFailuresThanAKnownFlakyOne() {
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        int count = 0;
        for (; count < 100 && !isConfirmed(); count++) {
            failTest(fundBuild(BuildKind.SPECULATIVE), new FailedTest("t", "test[" + count + "]", ""));
            finishBuilds(BuildResult.PASSED, fundCheck());
        }

        assertThat(count).isBetween(6, 11);
    }

    @Test
    void idleQueueNeedsAFailureAfterTheCheckWhichTheVerdictThenAccepts() {
        finishBuilds(
                BuildResult.FAILED,
                fundBuild(BuildKind.SPECULATIVE, "dependency"),
                fundBuild(BuildKind.HEDGE, "dependency"));
        assertThat(countMissingFailures("dependency")).as("before a check").isZero();
        finishBuilds(BuildResult.PASSED, fundCheck());
        assertThat(countMissingFailures("dependency")).isEqualTo(1);

        finishBuilds(BuildResult.FAILED, fundBuild(BuildKind.SPECULATIVE, "dependency"));

        assertThat(countMissingFailures("dependency")).isZero();
        assertThat(isConfirmed()).isFalse();
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        assertThat(isConfirmed()).isTrue();
    }

    @Test
    void passesAroundAFailureReplaceTheThirdBuildHoweverLongTheChangeWaits() {
        BuildId before = fundIndependentBuild();
        BuildId first = fundBuild(BuildKind.SPECULATIVE, "dependency");
        BuildId second = fundBuild(BuildKind.HEDGE, "dependency");
        nowMs += 20_000;
        BuildId after = fundIndependentBuild();
        BuildId check = fundCheck();
        finishBuilds(BuildResult.FAILED, first, second);
        assertThat(countMissingFailures("dependency"))
                .as("while the other builds run")
                .isZero();
        nowMs += BUILD_DURATION_MS;
        finishBuilds(BuildResult.PASSED, before, after, check);

        for (int index = 0; index < 3_000; index++) {
            finishBuilds(BuildResult.PASSED, fundIndependentBuild());
        }

        assertThat(countMissingFailures("dependency")).isZero();
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        assertThat(isConfirmed()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"first,expected 1", "first,connection refused", "second,expected 1"})
    void failureOfARefutedBuildIsNoRepetition(String name, String message) {
        lengthenQueue("t");
        BuildId refuted = fundBuild(BuildKind.SPECULATIVE);
        failTest(refuted, new FailedTest("t", name, message));
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        finishBuilds(BuildResult.PASSED, fundCheck());

        failTest(fundBuild(BuildKind.SPECULATIVE), new FailedTest("t", "first", "expected 1"));

        assertThat(isConfirmed()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"first,true", "second,false"})
    void secondFailureMustNameATestOfTheFirst(String name, boolean expected) {
        lengthenQueue("t");
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        failTest(fundBuild(BuildKind.SPECULATIVE), new FailedTest("t", "first", "took 7 s"));
        finishBuilds(BuildResult.PASSED, fundCheck());

        failTest(fundBuild(BuildKind.SPECULATIVE), new FailedTest("t", name, "took 8 s"));

        assertThat(isConfirmed()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"first,true", "second,false"})
    void quarantinedTestThatAlwaysFailsLinksNoFailures(String name, boolean expected) {
        FailedTest broken = new FailedTest("t", "broken", "expected 1");
        applyCommand(new Control.QuarantineTest(broken.name(), Long.MAX_VALUE, "", "admin"));
        lengthenQueue("t");
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        failTest(fundBuild(BuildKind.SPECULATIVE), broken, new FailedTest("t", "first", ""));
        finishBuilds(BuildResult.PASSED, fundCheck());

        failTest(fundBuild(BuildKind.SPECULATIVE), broken, new FailedTest("t", name, ""));

        assertThat(isConfirmed()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"t,2", "unrelated,3", ",6"})
    void testWithoutAHistoryNeedsMoreFailuresIfFewerChangesWait(String laterTarget, int expectedCount) {
        if (laterTarget != null) {
            lengthenQueue(laterTarget);
        }

        assertThat(countFailuresUntilVerdict(new FailedTest("t", "first", ""))).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"flaky,false,11", "other,false,2", "other,true,11", "'',false,2"})
    void knownFlakyTestNeedsMoreFailuresUnlessAnotherCauseCounts(
            String otherTest, boolean isQuarantined, int expectedCount) {
        FailedTest flaky = new FailedTest("t", "flaky", "");
        landDependencyAfterFlake(flaky);
        lengthenQueue("t");
        if (isQuarantined) {
            applyCommand(new Control.QuarantineTest(otherTest, Long.MAX_VALUE, "", "admin"));
        }

        assertThat(countFailuresUntilVerdict(flaky, new FailedTest("t", otherTest, "")))
                .isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"timeout,true", "expected 1,false"})
    void failuresOfDependentsWithTheSameMessageReplaceFurtherBuilds(String message, boolean expected) {
        applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        for (int index = 0; index < 4; index++) {
            submitChange("later" + index, "t");
            failTest(
                    applyFunding(
                            new Command.FundBuild(new ChangeId("later" + index), BuildKind.SPECULATIVE, List.of())),
                    new FailedTest("t", "first", message));
        }

        int count = countFailuresUntilVerdict(new FailedTest("t", "first", "timeout"));

        assertThat(count == 2)
                .as("two own failures suffice, and %d were needed", count)
                .isEqualTo(expected);
    }

    @Test
    void forecastOmitsTheFailureOfADependentThatMayFailFirst() {
        FailedTest test = new FailedTest("t", "first", "");
        submitChange("dependent", "t");
        failTest(
                applyFunding(new Command.FundBuild(new ChangeId("dependent"), BuildKind.SPECULATIVE, List.of())), test);

        assertThat(assessor.createForecast(getChange("head"), test, dependent -> true)
                        .countMissingFailures(List.of()))
                .isEqualTo(1);
        assertThat(assessor.createForecast(getChange("head"), test, dependent -> false)
                        .countMissingFailures(List.of()))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true,flaky,11", "false,flaky,12", "true,other,2"})
    void flakesDoNotRepeatTheSingleFailureOfAnotherTest(
            boolean hasFirstBuildFlaked, String laterTest, int expectedCount) {
        FailedTest flaky = new FailedTest("t", "flaky", "");
        FailedTest other = new FailedTest("t", "other", "");
        landDependencyAfterFlake(flaky);
        lengthenQueue("t");
        failTest(fundBuild(BuildKind.SPECULATIVE), other, hasFirstBuildFlaked ? flaky : other);
        finishBuilds(BuildResult.PASSED, fundCheck());

        int count = 1;
        for (; count < 100 && !isConfirmed(); count++) {
            failTest(fundBuild(BuildKind.SPECULATIVE), new FailedTest("t", laterTest, ""));
            finishBuilds(BuildResult.PASSED, fundCheck());
        }

        assertThat(count).isEqualTo(expectedCount);
    }

    @Test
    void newLeaderContinuesWithTheDurationOfRecentPasses() {
        assertThat(new FailureAssessor(queue).getPasses().getMeanDurationMs())
                .isEqualTo(assessor.getPasses().getMeanDurationMs())
                .isGreaterThanOrEqualTo(BUILD_DURATION_MS);
    }

    @Test
    void speculationStopsAfterFiveIncidentsHoweverManyBuildsEachLoses() {
        List<Boolean> isStopped = new ArrayList<>();
        for (int incident = 0; incident < 5; incident++) {
            List<BuildId> builds = new ArrayList<>();
            for (String[] omitted : List.of(new String[0], new String[] {"dependency"})) {
                builds.add(fundBuild(BuildKind.SPECULATIVE, omitted));
                for (int index = 0; index < BuildKind.MAX_HEDGES; index++) {
                    builds.add(fundBuild(BuildKind.HEDGE, omitted));
                }
            }
            finishBuilds(BuildResult.LOST, builds.toArray(BuildId[]::new));
            isStopped.add(LostBuilds.isRepeatedlyLost(getChange("head"), queue));
        }

        assertThat(isStopped).containsExactly(false, false, false, false, true);
    }

    private int countMissingFailures(String... omittedIds) {
        return assessor.createForecast(getChange("head"))
                .countMissingFailures(Stream.of(omittedIds).map(this::getChange).toList());
    }

    private void failTest(BuildId build, FailedTest... tests) {
        applyCommand(new Command.FinishBuild(
                build,
                SESSION,
                new BuildReport(BuildResult.FAILED, List.of(tests[0].target()), "")
                        .withTestResults(new TestResults(List.of(tests), List.of(), false, true))));
    }

    private void landDependencyAfterFlake(FailedTest flaky) {
        failTest(
                applyFunding(new Command.FundBuild(new ChangeId("dependency"), BuildKind.SPECULATIVE, List.of())),
                flaky);
        finishBuilds(
                BuildResult.PASSED,
                applyFunding(new Command.FundBuild(new ChangeId("dependency"), BuildKind.SPECULATIVE, List.of())));
    }

    /** The failure of a test needs more repetitions if few changes wait for the verdict. */
    private void lengthenQueue(String target) {
        for (int index = 0; index < 10; index++) {
            submitChange("later" + index, target);
        }
    }

    private int countFailuresUntilVerdict(FailedTest... tests) {
        if (getChange("dependency") != null) {
            applyCommand(new Command.CancelChange(new ChangeId("dependency"), "author", true));
        }
        failTest(fundBuild(BuildKind.SPECULATIVE), tests);
        finishBuilds(BuildResult.PASSED, fundCheck());
        int count = 1;
        for (; count < 100 && !isConfirmed(); count++) {
            failTest(fundBuild(BuildKind.SPECULATIVE), tests);
        }
        return count;
    }

    private boolean isConfirmed() {
        return assessor.getConfirmation(getChange("head")).isConfirmed();
    }

    private PendingChange getChange(String id) {
        return queue.findPendingChange(new ChangeId(id));
    }

    private void submitChange(String id, String... targets) {
        ChangeSpec spec = new ChangeSpec(new ChangeId(id), "author", "", List.of(targets), 1, null);
        applyCommand(new Command.SubmitChange(new Submission(spec, new Payload("test", "", List.of()), "author", id)));
    }

    private BuildId fundIndependentBuild() {
        String id = "independent-" + queue.getLastBuildId();
        submitChange(id, id);
        return applyFunding(new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of()));
    }

    private BuildId fundBuild(BuildKind kind, String... omittedIds) {
        return applyFunding(new Command.FundBuild(
                new ChangeId("head"),
                kind,
                Stream.of(omittedIds).map(ChangeId::new).toList()));
    }

    private BuildId fundCheck() {
        return applyFunding(
                new AttributionCommand.FundCheck(Purpose.BASELINE, List.of("t"), new ChangeId("head"), SESSION));
    }

    private BuildId applyFunding(Command command) {
        applyCommand(command);
        return new BuildId(queue.getLastBuildId());
    }

    private void finishBuilds(BuildResult result, BuildId... builds) {
        BuildReport report = new BuildReport(result, result == BuildResult.FAILED ? List.of("t") : List.of(), "");
        Stream.of(builds).forEach(build -> applyCommand(new Command.FinishBuild(build, SESSION, report)));
    }

    /** Each command takes one second. */
    private void applyCommand(Command command) {
        nowMs += 1_000;
        Transition transition = machine.applyCommand(nowMs, command);
        assertThat(transition.rejection()).isNull();
        assessor.observeTransition(transition);
    }
}

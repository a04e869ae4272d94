package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.PassRecord;
import io.mergeq.core.model.PassReuse;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueOverrides;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.TargetPass;
import io.mergeq.core.model.TestResults;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.Build;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Change {@code head} has the targets t, u and v in every test. */
class PassReuseTest {
    private static final ChangeId HEAD = new ChangeId("head");
    private static final List<String> TARGETS = List.of("t", "u", "v");
    private static final String TIP = "c0";
    private static final String QUARANTINED_TEST = "Suite#flaky";

    private TestQueue queue = new TestQueue();

    enum Cause {
        DIRECT_PUSH,
        FORCE_PUSH,
        NEW_INPUT,
        CHANGED_JOB,
        BROKEN_MAINLINE,
        QUARANTINE,
        DISCARDED_FAILURE,
        RESTORE,
        END_OF_TEST_QUARANTINE,
        SETTING,
        WIDENING
    }

    @Test
    void requestNamesTheCommandOfItsReusedPasses() {
        submitHead();
        RunSpec run = queue.fundPath("head").findCommandRun();
        BuildReport report = new BuildReport(BuildResult.FAILED, List.of("u"), "");
        queue.applyCommand(new Command.FinishBuild(
                run.id(),
                run.session(),
                report.withTestResults(createResults(TARGETS).withCommandDigest("first"))));

        assertThat(queue.createBuildRequest(queue.fundPath("head")).reusedCommandDigest())
                .isEqualTo("first");
    }

    @Test
    void rerunAfterAFlakeGetsOnlyTheFailedTargetAndLands() {
        submitHead();
        BuildSpec flake = failOn(queue.fundPath("head"), "u");

        BuildSpec rerun = queue.fundPath("head");

        assertThat(rerun.reusedPasses()).containsExactly(new TargetPass(flake.id(), null, List.of("t", "v")));
        assertThat(queue.createBuildRequest(rerun).targets()).containsExactly("u");
        passBuild(rerun);
        assertThat(queue.findVerdict("head")).isInstanceOf(Verdict.Landed.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void furtherDependencyRunsOnlyItsTargets(boolean hasLanded) {
        queue.submitChange("dependency", "u", "w");
        submitHead();
        passBuild(queue.fundBuild("head", BuildKind.PROBE));
        if (hasLanded) {
            queue.landChange("dependency");
        }

        assertThat(queue.fundPath("head").listReusedTargets()).containsExactly("t", "v");
    }

    @ParameterizedTest
    @EnumSource
    void treeWithAChangeThatTheNewTreeLacksCountsOnlyIfTrusted(PassReuse mode) {
        setMode(mode);
        queue.submitChange("dependency", "u");
        submitHead();
        passBuild(queue.fundPath("head"));
        List<String> expected = mode == PassReuse.TRUSTED ? List.of("t", "v") : List.of();

        BuildSpec alternative = queue.fundPath("head", "dependency");
        assertThat(alternative.listReusedTargets()).isEqualTo(expected);
        queue.finishBuild(alternative, BuildResult.LOST);
        queue.cancelChange("dependency");
        assertThat(queue.fundPath("head").listReusedTargets()).isEqualTo(expected);
    }

    @Test
    void cancellingBuildSuppliesNothingOnceAChangeInItsTreeHasNotLanded() {
        queue.submitChange("dependency", "u");
        submitHead();
        BuildSpec build = queue.fundPath("head");
        queue.cancelChange("dependency");
        passBuild(build);

        assertThat(queue.fundPath("head").skipsTargets()).isFalse();
    }

    @Test
    void changeThatMovesAheadIsAFurtherDependency() {
        queue.submitChange("dependency", "u");
        submitHead();
        queue.submitChange("urgent", "v");
        passBuild(queue.fundPath("head"));
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "operator"));
        queue.landChange("urgent");

        assertThat(queue.fundPath("head").listReusedTargets()).containsExactly("t", "u");
    }

    @Test
    void buildKeepsOneTargetIfAllHavePassed() {
        submitHead();
        passBuild(queue.fundBuild("head", BuildKind.PROBE));

        assertThat(queue.createBuildRequest(queue.fundPath("head")).targets()).containsExactly("v");
    }

    @Test
    void targetThatHasPassedAndFailedRunsAgain() {
        submitHead();
        BuildSpec first = queue.fundPath("head");
        BuildSpec hedge = queue.fundBuild("head", BuildKind.HEDGE);
        failOn(first, "t");
        failOn(hedge, "u");

        assertThat(queue.fundPath("head").listReusedTargets()).containsExactly("v");
    }

    static Stream<BuildReport> listDoubtfulReports() {
        TestResults results = createResults(List.of("t", "v"));
        return Stream.of(
                new BuildReport(BuildResult.FAILED, List.of("u"), ""),
                new BuildReport(BuildResult.FAILED, List.of("u"), "")
                        .withTestResults(new TestResults(List.of(), List.of("t", "v"), false, true)),
                BuildReport.of(BuildResult.FAILED).withTestResults(results),
                new BuildReport(BuildResult.FAILED, List.of("u", "unlisted"), "").withTestResults(results),
                BuildReport.createTimeout(List.of("u"), "1m").withTestResults(results),
                BuildReport.of(BuildResult.LOST).withTestResults(results));
    }

    @ParameterizedTest
    @MethodSource("listDoubtfulReports")
    void doubtfulReportSuppliesNothing(BuildReport report) {
        submitHead();
        BuildSpec build = queue.fundPath("head");
        queue.applyCommand(new Command.FinishBuild(build.id(), build.session(), report));

        assertThat(queue.fundPath("head").skipsTargets()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeOnAllTargetsVoidsEveryPassWhenItLands(boolean isInTree) {
        queue.submitChange("wide", "*");
        submitHead();
        failOn(isInTree ? queue.fundPath("head") : queue.fundPath("head", "wide"), "u");
        queue.landChange("wide");

        assertThat(queue.fundPath("head").skipsTargets()).isFalse();
    }

    @Test
    void probeAndGroupSkipNothing() {
        queue.applyCommand(new Command.InitializeGroupSize(2));
        submitHead();
        queue.submitChange("other", "w");
        failOn(queue.fundPath("head"), "u");

        assertThat(queue.fundBuild("head", BuildKind.PROBE).skipsTargets()).isFalse();
        QueueEvent funded = queue.applyCommand(new Command.FundGroup(
                        TestQueue.createIds("head", "other"), BuildKind.SPECULATIVE, List.of(), List.of()))
                .get(0);
        assertThat(((QueueEvent.BuildFunded) funded).build().skipsTargets()).isFalse();
    }

    @Test
    void onlyOnePassOfAPathSkipsTargets() {
        submitHead();
        failOn(queue.fundPath("head"), "u");
        BuildSpec rerun = queue.fundPath("head");
        BuildSpec hedge = queue.fundBuild("head", BuildKind.HEDGE);
        queue.applyCommand(new Command.RequirePasses(HEAD, 3));
        passBuild(rerun);
        passBuild(hedge);

        assertThat(Stream.of(rerun, hedge, queue.fundPath("head")).map(BuildSpec::skipsTargets))
                .containsExactly(true, false, false);
    }

    @Test
    void eachJobSkipsOnlyItsOwnPasses() {
        startRepository();
        queue.applyCommand(new Command.OpenSession(new SessionId("s"), "labelled", 4, 60_000, List.of("linux")));
        queue.applyCommand(new MainlineCommand.RequireJobs(TIP, List.of(createJob("lint"), createJob("test"))));
        submitHead();
        List<Run> runs = List.copyOf(getBuild(queue.fundPath("head")).getRuns());
        finishRun(runs.get(0).getSpec(), BuildReport.of(BuildResult.PASSED), List.of("t"));
        finishRun(runs.get(1).getSpec(), new BuildReport(BuildResult.FAILED, List.of("t"), ""), List.of("v"));
        runs = List.copyOf(getBuild(queue.fundPath("head")).getRuns());

        assertThat(runs.stream()
                        .map(run -> queue.createBuildRequest(run.getSpec()).targets()))
                .containsExactly(TARGETS, List.of("t", "u"));
    }

    @ParameterizedTest
    @EnumSource
    void voidPassIsNotReused(Cause cause) {
        startRepository();
        queue.applyCommand(new Control.QuarantineTest(QUARANTINED_TEST, Long.MAX_VALUE, "flaky", "operator"));
        submitHead();
        BuildSpec source = failOn(queue.fundPath("head"), "u");

        voidPass(cause, source);

        assertThat(getHead().passRecord).isEqualTo(PassRecord.EMPTY);
    }

    @ParameterizedTest
    @EnumSource
    void voidPassLandsNothing(Cause cause) {
        startRepository();
        queue.applyCommand(new Control.QuarantineTest(QUARANTINED_TEST, Long.MAX_VALUE, "flaky", "operator"));
        submitHead();
        BuildSpec source = failOn(queue.fundPath("head"), "u");
        passBuild(queue.fundPath("head"));
        assertThat(VerdictRules.findEligiblePass(getHead())).isNotNull();

        voidPass(cause, source);

        assertThat(VerdictRules.findEligiblePass(getHead())).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passThatBecomesVoidDuringAPushLandsOnlyThroughThatPush(boolean isAbandoned) {
        startRepository();
        submitHead();
        BuildSpec source = failOn(queue.fundPath("head"), "u");
        BuildSpec rerun = passBuild(queue.fundPath("head"));
        queue.applyCommand(new MainlineCommand.BeginLanding(
                new LandingIntent("intent", TIP, "", 0, List.of(new LandingIntent.Member(HEAD, "c1")))));
        voidPass(Cause.QUARANTINE, source);

        if (isAbandoned) {
            queue.applyCommand(new MainlineCommand.AbandonLanding("intent", "refused"));
            assertThat(VerdictRules.findEligiblePass(getHead())).isNull();
        } else {
            queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));
            assertThat(queue.findVerdict("head")).isEqualTo(new Verdict.Landed(rerun.id(), 0, "c1"));
        }
    }

    @Test
    void buildOnABrokenMainlineSuppliesNothing() {
        startRepository();
        submitHead();
        voidPass(Cause.BROKEN_MAINLINE, null);
        failOn(queue.fundPath("head"), "u");

        assertThat(queue.fundPath("head").skipsTargets()).isFalse();
    }

    @Test
    void wideningOfADependencyVoidsEvenATrustedPass() {
        setMode(PassReuse.TRUSTED);
        startRepository();
        queue.submitChange("dependency", "u");
        submitHead();
        passBuild(queue.fundPath("head"));
        queue.applyCommand(new MainlineCommand.WidenTargets(new ChangeId("dependency"), TIP));
        queue.cancelChange("dependency");

        assertThat(queue.fundPath("head").skipsTargets()).isFalse();
    }

    @Test
    void fullRecordKeepsTheSourceOfARunningBuild() {
        submitHead();
        BuildSpec source = failOn(queue.fundPath("head"), "u");
        BuildSpec rerun = queue.fundPath("head");
        for (int count = 0; count < 2 * PassRecord.MAX_FINISHED_SOURCES; count++) {
            passBuild(queue.fundBuild("head", BuildKind.PROBE));
        }

        assertThat(getHead().passRecord.sources())
                .contains(source.id(), rerun.id())
                .hasSize(PassRecord.MAX_FINISHED_SOURCES + 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {128, 129})
    void passThatOmitsTooManyDependenciesIsNotCompared(int dependencyCount) {
        for (int index = 0; index < dependencyCount; index++) {
            queue.submitChange("dependency" + index, "u");
        }
        submitHead();
        passBuild(queue.fundBuild("head", BuildKind.PROBE));

        assertThat(queue.fundPath("head").skipsTargets()).isEqualTo(dependencyCount == 128);
    }

    @Test
    void earlierRulesRecordNothing() {
        queue = TestQueue.createWithRules(RulesVersion.V4);
        submitHead();
        queue.fundPath("head");

        assertThat(getHead().passRecord).isEqualTo(PassRecord.EMPTY);
    }

    private void voidPass(Cause cause, BuildSpec source) {
        Command command = switch (cause) {
            case DIRECT_PUSH, FORCE_PUSH ->
                new MainlineCommand.UpdateMainline(
                        new MainlineUpdate(
                                TIP, "c1", cause == Cause.FORCE_PUSH, List.of("t"), false, List.of(), List.of()),
                        queue.getView().getNextSequence());
            case NEW_INPUT -> new MainlineCommand.VoidPasses(HEAD, TIP);
            case CHANGED_JOB -> new MainlineCommand.RequireJobs(TIP, List.of(createJob("test")));
            case BROKEN_MAINLINE -> {
                BuildSpec check = queue.fundCheck("head", "t");
                queue.finishBuild(check, BuildResult.FAILED, "t");
                yield new AttributionCommand.DeclareMainlineFault(check.id(), true);
            }
            case QUARANTINE -> new AttributionCommand.QuarantineWorker("worker", source.id(), List.of("u"), HEAD, null);
            case DISCARDED_FAILURE -> new AttributionCommand.DiscardBuilds(HEAD, List.of(source.id()));
            case RESTORE -> new Command.StartEpoch(1, 60_000);
            case END_OF_TEST_QUARANTINE -> new Control.EndTestQuarantine(QUARANTINED_TEST, "operator");
            case SETTING -> createSetting(PassReuse.OFF);
            case WIDENING -> new MainlineCommand.WidenTargets(HEAD, TIP);
        };
        queue.applyCommand(command);
    }

    private void setMode(PassReuse mode) {
        queue.applyCommand(createSetting(mode));
    }

    private static Command createSetting(PassReuse mode) {
        return new Control.SetQueue(
                QueueName.DEFAULT,
                QueueSettings.INITIAL.withOverrides(new QueueOverrides(null, null, null, null, mode)),
                "operator");
    }

    private static RequiredJob createJob(String name) {
        return new RequiredJob(name, "make " + name, List.of("linux"), List.of());
    }

    private void startRepository() {
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, TIP, false, List.of(), false, List.of(), List.of()), 0));
    }

    private void submitHead() {
        queue.submitChange("head", TARGETS.toArray(String[]::new));
    }

    private PendingChange getHead() {
        return queue.getView().findUndecidedChange(HEAD);
    }

    private Build getBuild(BuildSpec build) {
        return queue.getLedger().findChargedBuild(build.id());
    }

    private BuildSpec passBuild(BuildSpec build) {
        finishRun(build.findCommandRun(), BuildReport.of(BuildResult.PASSED), TARGETS);
        return build;
    }

    /** The report also lists {@code target} as passed, which the failure must override. */
    private BuildSpec failOn(BuildSpec build, String target) {
        finishRun(build.findCommandRun(), new BuildReport(BuildResult.FAILED, List.of(target), ""), TARGETS);
        return build;
    }

    private void finishRun(RunSpec run, BuildReport report, List<String> passedTargets) {
        queue.applyCommand(
                new Command.FinishBuild(run.id(), run.session(), report.withTestResults(createResults(passedTargets))));
    }

    private static TestResults createResults(List<String> passedTargets) {
        return new TestResults(List.of(), passedTargets, true, true);
    }
}

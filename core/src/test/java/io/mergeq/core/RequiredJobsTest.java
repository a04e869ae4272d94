package io.mergeq.core;

import static io.mergeq.core.model.BuildResult.CANCELLED;
import static io.mergeq.core.model.BuildResult.FAILED;
import static io.mergeq.core.model.BuildResult.LOST;
import static io.mergeq.core.model.BuildResult.PASSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildRecord;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.RunSpec;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

public class RequiredJobsTest {
    private static final RequiredJob LINUX =
            new RequiredJob("linux", "make", List.of("linux"), List.of("server", "app/*"));
    private static final RequiredJob MACOS = new RequiredJob("macos", "make", List.of("macos"), List.of("app/*"));
    private static final ChangeId APP = new ChangeId("app");

    private final TestQueue queue = createQueue(8);
    private final SessionId macosSession;

    /** See {@link FailureTest#createQueue}. */
    protected TestQueue createQueue(int budget) {
        return new TestQueue(budget, RulesVersion.V4, TestLeader::createDefault);
    }

    protected RequiredJobsTest() {
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "tip", false, List.of(), false, List.of(), List.of()), 0));
        requireJobs(LINUX, MACOS);
        openSession("linux-1", 4, "linux");
        macosSession = openSession("macos-1", 1, "macos");
        queue.submitChange("app", "app/ui");
        queue.submitChange("server", "server");
    }

    @Test
    void buildPassesOnlyWithEveryJob() {
        BuildSpec build = queue.fundPath("app");
        assertThat(queue.getLedger().countChargedSlots()).isEqualTo(2);
        assertThat(queue.createBuildRequest(getRun(build, "macos")).job()).isEqualTo(MACOS);
        assertThat(getRun(build, "macos").workerName()).isEqualTo("macos-1");
        queue.assertRejected(
                new Command.FinishBuild(build.id(), build.session(), BuildReport.of(PASSED)),
                Rejection.Reason.UNKNOWN_BUILD);

        queue.finishBuild(getRun(build, "linux"), PASSED);
        assertThat(listLandableChanges()).isEmpty();
        assertThat(queue.getLedger().countChargedSlots()).isEqualTo(1);

        queue.finishBuild(getRun(build, "macos"), PASSED);
        assertThat(listLandableChanges()).containsExactly("app");
    }

    @Test
    void firstFailureFinishesTheBuildAndCancelsTheOtherJobs() {
        BuildSpec build = queue.fundPath("app");

        queue.finishBuild(getRun(build, "macos"), FAILED);

        assertThat(getLastRecord().result()).isEqualTo(FAILED);
        assertThat(getLastRecord().spec().getWorkerKey()).isEqualTo("macos-1/macos");
        assertThat(queue.findCancelReason(getRun(build, "linux"))).isEqualTo(CancelReason.OTHER_JOB_FAILED);
        assertThat(queue.getLedger().countChargedSlots()).isEqualTo(1);
        queue.finishBuild(getRun(build, "linux"), PASSED);
        assertThat(getLastRecord().result()).isEqualTo(FAILED);
        assertThat(queue.getLedger().countChargedSlots()).isZero();
    }

    @Test
    void jobsBeyondTheBudgetRunInTurn() {
        queue.applyCommand(new Control.SetBudget(1, "admin"));
        BuildSpec build = queue.fundPath("app");
        for (String job : List.of("linux", "macos")) {
            assertThat(queue.getLedger().getRuns()).hasSize(1);
            queue.finishBuild(getRun(build, job), PASSED);
        }
        assertThat(listLandableChanges()).containsExactly("app");
    }

    @Test
    void cancelledBuildDoesNotPassWithoutItsWaitingJob() {
        queue.applyCommand(new Control.SetBudget(1, "admin"));
        BuildSpec build = queue.fundPath("app");
        queue.applyCommand(new Command.PreemptBuild(build.id()));

        queue.finishBuild(getRun(build, "linux"), PASSED);

        assertThat(getLastRecord().result()).isEqualTo(CANCELLED);
        assertThat(queue.getLedger().countChargedSlots()).isZero();
    }

    @Test
    void oneBuildWaitsForABusyPlatformAndEndsWithItsCancelRequest() {
        queue.fundPath("app");
        BuildSpec waiting = queue.fundBuild("app", BuildKind.HEDGE);
        queue.assertRejected(TestQueue.createFunding("app", BuildKind.HEDGE), Rejection.Reason.NO_FREE_SLOT);
        queue.finishBuild(getRun(waiting, "linux"), PASSED);

        queue.applyCommand(new Command.PreemptBuild(waiting.id()));

        assertThat(getLastRecord().result()).isEqualTo(CANCELLED);
    }

    @Test
    void platformWithoutWorkersBlocksOnlyItsChanges() {
        queue.applyCommand(new Command.CloseSession(macosSession));
        queue.openSession("earlier-release", 4);
        requireJobs(LINUX, MACOS, new RequiredJob("lint", "lint", List.of(), List.of()));

        queue.assertRejected(TestQueue.createFunding("app", BuildKind.SPECULATIVE), Rejection.Reason.NO_FREE_SLOT);
        assertThat(getRun(queue.fundPath("server"), "lint").workerName()).isEqualTo("linux-1");
    }

    @Test
    void changeWithoutAnApplicableJobRunsAll() {
        queue.submitChange("docs", "docs");
        queue.fundPath("docs");

        assertThat(queue.getLedger().getRuns()).hasSize(2);
    }

    @Test
    void shutdownOfAWorkerRepeatsOnlyItsJob() {
        BuildSpec build = queue.fundPath("app");
        queue.finishBuild(getRun(build, "linux"), PASSED);
        queue.applyCommand(new Command.CloseSession(macosSession, 0L));
        openSession("macos-2", 1, "macos");

        queue.finishBuild(getRun(build, "macos"), PASSED);

        assertThat(listLandableChanges()).containsExactly("app");
    }

    @Test
    void passOfASessionThatLostItsLabelDoesNotCount() {
        BuildSpec build = queue.fundPath("app");
        queue.finishBuild(getRun(build, "linux"), PASSED);
        queue.applyCommand(new Command.OpenSession(macosSession, "macos-1", 1));

        queue.finishBuild(getRun(build, "macos"), PASSED);

        assertThat(getLastRecord().state()).isEqualTo(BuildState.RUNNING);
    }

    @Test
    void sessionOfRulesVersion2GetsItsLabelsAfterTheUpgrade() {
        TestQueue upgraded = TestQueue.createWithRules(RulesVersion.V2);
        Command opening = new Command.OpenSession(macosSession, "macos-1", 1, 0, List.of("macos"));
        upgraded.applyCommand(opening);
        assertThat(upgraded.getLedger().findSession(macosSession).labels()).isEmpty();

        upgraded.applyCommand(new Command.RaiseRulesVersion(RulesVersion.V3));
        upgraded.applyCommand(opening);

        assertThat(upgraded.getLedger().findSession(macosSession).labels()).containsExactly("macos");
    }

    @Test
    void editOfAJobDiscardsThePassesOfItsChanges() {
        queue.fundPath("app");
        queue.fundPath("server");
        passAllRuns();
        assertThat(listLandableChanges()).containsExactly("app", "server");

        requireJobs(new RequiredJob("macos", "make test", MACOS.labels(), MACOS.targets()), LINUX);

        assertThat(listLandableChanges()).containsExactly("server");
    }

    @Test
    void onlyACheckOfTheFailedJobConfirmsAFailure() {
        for (String checkedJob : List.of("linux", "macos")) {
            assertThat(queue.findVerdict("app")).isNull();
            if (checkedJob.equals("linux")) {
                failMacosJob(queue.fundPath("app"));
                failMacosJob(queue.fundPath("app"));
                queue.failChange("app");
            }
            BuildSpec check = fundBuild(new AttributionCommand.FundCheck(
                    AttributionCheck.Purpose.BASELINE,
                    List.of("app/ui"),
                    APP,
                    new SessionId(checkedJob + "-1"),
                    checkedJob));
            queue.finishBuild(getRun(check, checkedJob), PASSED);
            BuildSpec confirmation = fundBuild(new AttributionCommand.FundConfirmation(APP, macosSession, "macos"));
            assertThat(queue.getLedger().getRuns()).hasSize(1);
            failMacosJob(confirmation);
        }

        assertThat(((Verdict.Failed) queue.findVerdict("app")).message()).startsWith("job macos of build ");
    }

    @Test
    void lossesOnEveryWorkerOfASmallPlatformReachTheLimit() {
        openSession("macos-2", 1, "macos");
        for (int index = 0; index < TestQueue.MAX_LOST_BUILDS; index++) {
            assertThat(queue.getView().findPendingChange(APP).isFailureDeferred())
                    .isFalse();
            BuildSpec build = queue.fundPath("app");
            queue.finishBuild(getRun(build, "linux"), PASSED);
            queue.finishBuild(getRun(build, "macos"), LOST);
        }

        assertThat(queue.getView().findPendingChange(APP).isFailureDeferred()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"server, false, false", "server, true, false", "other-app, false, false", "other-app, true, true"})
    void onlyPassesOfTheFailedJobRuleOutAnOutage(
            String passingChange, boolean macosPassesBetween, boolean expectsFailure) {
        openSession("macos-2", 1, "macos");
        queue.submitChange("other-app", "app/other");
        queue.fundPath("server");
        queue.advanceTime(1_200_000);
        passAllRuns();

        queue.fundPath(passingChange);
        passAllRuns();
        queue.advanceTime(15_000);
        failMacosJob(queue.fundPath("app"));
        queue.advanceTime(15_000);
        if (macosPassesBetween) {
            queue.fundPath("other-app");
            passAllRuns();
        }
        failMacosJob(queue.fundPath("app"));
        queue.advanceTime(30_000);
        queue.fundPath(passingChange);
        passAllRuns();
        queue.failChange("app");
        fundMacosCheck();
        passAllRuns();

        assertThat(queue.findVerdict("app") != null).isEqualTo(expectsFailure);
    }

    @ParameterizedTest
    @EnumSource(names = {"PASSED", "FAILED", "LOST"})
    void checkOfARemovedJobIsNoEvidence(BuildResult result) {
        BuildSpec check = fundMacosCheck();
        queue.applyCommand(new Command.PreemptBuild(check.id()));
        requireJobs(LINUX);

        queue.finishBuild(getRun(check, "macos"), result);

        assertThat(queue.getView().getAttribution().getFailedChecks()).isEmpty();
        assertThat(queue.getView().getAttribution().listUsableChecks()).isEmpty();
    }

    @Test
    void newEpochCanCancelABuildOfADeferredFailure() {
        openSession("macos-2", 1, "macos");
        failMacosJob(queue.fundPath("app"));
        failMacosJob(queue.fundPath("app"));
        BuildSpec retry = queue.fundPath("app");
        queue.failChange("app");
        assertThat(queue.getView().findPendingChange(APP).isFailureDeferred()).isTrue();

        queue.applyCommand(new Command.StartEpoch(1L << 40, 1_000));

        assertThat(queue.applyCommand(new Command.PreemptBuild(retry.id())))
                .hasAtLeastOneElementOfType(QueueEvent.BuildCancelRequested.class);
    }

    @Test
    void quarantineThatWasPlannedBeforeTheJobsIsRejected() {
        queue.assertRejected(
                new AttributionCommand.QuarantineWorker("macos-1", new BuildId(1), List.of("app/ui"), APP, null),
                Rejection.Reason.INVALID_ARGUMENT);
    }

    @Test
    void passedCheckNamesTheWorkerThatFinishedIt() {
        BuildSpec check = fundMacosCheck();
        openSession("macos-2", 1, "macos");
        queue.applyCommand(new Command.CloseSession(macosSession, 0L));

        queue.finishBuild(getRun(check, "macos"), PASSED);

        assertThat(queue.getView().getAttribution().getPassedChecks())
                .extracting(AttributionCheck::workerName)
                .containsExactly("macos-2");
    }

    private BuildSpec fundMacosCheck() {
        return fundBuild(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of("app/ui"), APP, macosSession, "macos"));
    }

    private void passAllRuns() {
        List.copyOf(queue.getLedger().getRuns()).forEach(run -> queue.finishBuild(run.getSpec(), PASSED));
    }

    private void failMacosJob(BuildSpec build) {
        queue.finishBuild(getRun(build, "macos"), FAILED);
        List.copyOf(queue.getLedger().getRuns()).forEach(run -> queue.finishBuild(run.getSpec(), CANCELLED));
    }

    private BuildSpec fundBuild(Command command) {
        return ((QueueEvent.BuildFunded) queue.applyCommand(command).get(0)).build();
    }

    private void requireJobs(RequiredJob... jobs) {
        queue.applyCommand(new MainlineCommand.RequireJobs("tip", List.of(jobs)));
    }

    private SessionId openSession(String name, int slotCount, String label) {
        queue.applyCommand(new Command.OpenSession(new SessionId(name), name, slotCount, 0, List.of(label)));
        return new SessionId(name);
    }

    private RunSpec getRun(BuildSpec build, String job) {
        return queue.getLedger().getRuns().stream()
                .map(Run::getSpec)
                .filter(run -> build.id().equals(run.build()) && job.equals(run.job()))
                .findFirst()
                .orElseThrow();
    }

    private BuildRecord getLastRecord() {
        List<BuildRecord> records = queue.getView().findPendingChange(APP).getBuildRecords();
        return records.get(records.size() - 1);
    }

    private List<String> listLandableChanges() {
        return VerdictRules.findLandableChanges(queue.getView(), 10).stream()
                .map(PendingChange::toString)
                .toList();
    }
}

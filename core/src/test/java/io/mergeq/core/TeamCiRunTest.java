package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.event.Transition;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.CiBranch;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RequiredJob;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.state.ClusterLedger;
import io.mergeq.core.state.Run;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TeamCiRunTest {
    private static final RequiredJob CI_JOB =
            new RequiredJob("ci", "", List.of(), List.of(), List.of("ci/linux", "ci/windows"));
    private static final ChangeId CHANGE = new ChangeId("change");

    private final InMemoryChangeHistory history = new InMemoryChangeHistory();
    private QueueStateMachine machine = new QueueStateMachine(history);

    @BeforeEach
    void createQueueWithoutWorkers() {
        applyCommand(new Command.InitializeQueue(2));
        applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "c0", false, List.of(), false, List.of(), List.of()), 0));
        applyCommand(new MainlineCommand.RequireJobs("c0", List.of(CI_JOB)));
        applyCommand(TestQueue.createSubmission("change", null, "t"));
    }

    @Test
    void passOnTheCiLetsAChangeLand() {
        BuildId run = fundRun(BuildKind.SPECULATIVE);
        applyCommand(new Command.RecordCiStart(run, "page", 1, List.of()));
        applyCommand(new Command.FinishCiRun(run, BuildReport.of(BuildResult.PASSED)));

        assertThat(VerdictRules.findLandableChanges(machine.getView(), 1))
                .singleElement()
                .satisfies(change ->
                        assertThat(change.getBuildRecords().get(0).jobUrl()).isEqualTo("page"));
        assertThat(getLedger().countChargedSlots()).isZero();
    }

    @Test
    void outageReleasesOnlyUnpushedRunsAndFundsNoneUntilItEnds() {
        applyCommand(new Command.AdoptCiBranches(List.of()));
        BuildId pushedRun = fundRun(BuildKind.SPECULATIVE);
        applyCommand(recordBranch(pushedRun, 1));
        fundRun(BuildKind.HEDGE);

        applyCommand(new Command.SetCiOutage(true));

        assertThat(getLedger().getRuns()).map(run -> run.getId()).containsExactly(pushedRun);
        assertThat(findRejection(new Command.FundBuild(CHANGE, BuildKind.HEDGE, List.of())))
                .isNotNull();
        assertThat(findRejection(new AttributionCommand.FundCheck(
                        AttributionCheck.Purpose.CI_TEST, List.of("*"), ChangeId.MAINLINE, SessionId.NONE, "ci")))
                .isNotNull();
        applyCommand(new Command.SetCiOutage(false));
        assertThat(getLedger().getRuns()).hasSize(2);
    }

    @Test
    void releasedBranchIsChargedAgainOnlyOnce() {
        Command charge = new Command.ChargeCiBranch(createBranch(new BuildId(9), 1));

        applyCommand(charge);

        assertThat(findRejection(charge)).isNotNull();
        assertThat(machine.getView().getLedger().getFreeSlotCount()).isEqualTo(1);
    }

    @Test
    void cancelledRunKeepsItsSlotUntilTheCiConfirmsItsEnd() {
        BuildId run = fundRun(BuildKind.SPECULATIVE);
        fundRun(BuildKind.HEDGE);
        applyCommand(new Command.CancelChange(CHANGE, "admin", true));
        assertThat(machine.getView().getLedger().getFreeSlotCount()).isZero();

        assertThat(findRejection(new Command.FinishBuild(run, SessionId.NONE, BuildReport.of(BuildResult.CANCELLED))))
                .isNotNull();
        assertThat(findRejection(new Command.OpenSession(SessionId.NONE, "worker", 1)))
                .isNotNull();
        applyCommand(new Command.FinishCiRun(run, BuildReport.of(BuildResult.CANCELLED)));

        assertThat(machine.getView().getLedger().getFreeSlotCount()).isEqualTo(1);
    }

    @Test
    void timeoutCountsFromTheFirstReportOfTheLatestStart() {
        BuildId run = fundRun(BuildKind.SPECULATIVE);
        assertThat(getLedger().findRun(run).getRecord().ciStart()).isNull();
        applyCommand(new Command.RecordCiStart(run, null, 1, List.of()));
        long startMs = machine.getView().getTimeMs();

        applyCommand(new Command.RecordCiStart(run, "page", 1, List.of()));

        assertThat(getLedger().findRun(run).getRecord().ciStart().atMs()).isEqualTo(startMs);

        applyCommand(new Command.RecordCiStart(run, "page", 2, List.of()));
        assertThat(getLedger().findRun(run).getRecord().ciStart().atMs()).isGreaterThan(startMs);
    }

    @Test
    void buildWithBothKindsOfJobNeedsBothPasses() {
        SessionId session = new SessionId("worker");
        applyCommand(new Command.OpenSession(session, "worker", 5, 0, List.of("linux")));
        applyCommand(new MainlineCommand.RequireJobs(
                "c0", List.of(new RequiredJob("lint", "make", List.of("linux"), List.of()), CI_JOB)));
        BuildId ciRun = fundRun(BuildKind.SPECULATIVE);
        BuildId workerRun = getLedger().getSessionRuns(session).get(0).getId();

        applyCommand(new Command.FinishCiRun(ciRun, BuildReport.of(BuildResult.PASSED)));
        assertThat(findRejection(new Command.FinishCiRun(workerRun, BuildReport.of(BuildResult.PASSED))))
                .isNotNull();
        assertThat(VerdictRules.findLandableChanges(machine.getView(), 1)).isEmpty();
        applyCommand(new Command.FinishBuild(workerRun, session, BuildReport.of(BuildResult.PASSED)));

        assertThat(VerdictRules.findLandableChanges(machine.getView(), 1)).hasSize(1);
    }

    @Test
    void unrequestedCancellationIsNoEvidenceAgainstTheChange() {
        applyCommand(new Command.FinishCiRun(fundRun(BuildKind.SPECULATIVE), BuildReport.of(BuildResult.CANCELLED)));

        assertThat(findRejection(new Command.FailChange(CHANGE, null)).reason())
                .isEqualTo(Rejection.Reason.INSUFFICIENT_EVIDENCE);
    }

    @Test
    void checkOfTheMainlineRunsOnTheCiWithinTheBudget() {
        Command check = new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.BASELINE, List.of("t"), CHANGE, SessionId.NONE, "ci");
        applyCommand(check);
        applyCommand(check);

        assertThat(findRejection(check).reason()).isEqualTo(Rejection.Reason.NO_FREE_SLOT);
    }

    @Test
    void branchIsRecordedOnceAndOnlyAfterTheAdoption() {
        BuildId run = fundRun(BuildKind.SPECULATIVE);
        BuildId hedge = fundRun(BuildKind.HEDGE);
        assertThat(findRejection(recordBranch(run, 1))).isNotNull();

        applyCommand(new Command.AdoptCiBranches(List.of()));
        applyCommand(recordBranch(run, 1));

        assertThat(findRejection(recordBranch(run, 2))).isNotNull();
        assertThat(findRejection(recordBranch(hedge, 1))).isNotNull();
        applyCommand(new Command.PreemptBuild(hedge));
        assertThat(findRejection(recordBranch(hedge, 2))).isNotNull();
    }

    @Test
    void onlyARecordedPushIsConfirmedAndALateConfirmationHasNoEffect() {
        applyCommand(new Command.AdoptCiBranches(List.of()));
        applyCommand(recordBranch(fundRun(BuildKind.SPECULATIVE), 1));
        assertThat(findRejection(new Command.ConfirmCiPush(2))).isNotNull();
        applyCommand(recordBranch(fundRun(BuildKind.HEDGE), 2));

        applyCommand(new Command.ConfirmCiPush(2));
        applyCommand(new Command.ConfirmCiPush(1));

        assertThat(machine.getView().getLedger().getCi().confirmedPushNumber()).isEqualTo(2);
    }

    @Test
    void formerLeaderCannotReleaseARunThatWasPushedSince() {
        applyCommand(new Command.AdoptCiBranches(List.of()));
        BuildId run = fundRun(BuildKind.SPECULATIVE);
        applyCommand(recordBranch(run, 1));

        assertThat(findRejection(new Command.FinishCiRun(run, BuildReport.of(BuildResult.CANCELLED))))
                .isNotNull();
        assertThat(getLedger().countChargedSlots()).isEqualTo(1);
    }

    @Test
    void newEpochFundsNothingUntilEveryBranchIsCharged() {
        applyCommand(new Command.AdoptCiBranches(List.of()));
        BuildId pushed = fundRun(BuildKind.SPECULATIVE);
        applyCommand(recordBranch(pushed, 1));
        BuildId deleted = fundRun(BuildKind.HEDGE);
        applyCommand(recordBranch(deleted, 2));
        applyCommand(new Command.StartEpoch(1, 0));
        applyCommand(new Command.CloseSession(SessionId.PREVIOUS_EPOCH));
        applyCommand(new Control.SetBudget(3, "admin"));
        assertThat(getLedger().countUnusedBudget()).isZero();

        List<BuildId> existing = List.of(pushed, new BuildId(70), new BuildId(71), new BuildId(72));
        applyCommand(new Command.AdoptCiBranches(
                existing.stream().map(id -> createBranch(id, 0)).toList()));

        assertThat(getLedger().getRuns())
                .map(run -> run.getRecord().ciBranch().id())
                .isEqualTo(existing);
        assertThat(findRejection(new Command.AdoptCiBranches(List.of()))).isNotNull();
        for (Run run : List.copyOf(getLedger().getRuns()).subList(1, 4)) {
            applyCommand(new Command.FinishCiRun(run.getId(), BuildReport.of(BuildResult.PASSED), true));
        }
        assertThat(getLedger().countUnusedBudget()).isEqualTo(1);
    }

    @Test
    void adoptedBranchesTakeTheSlotsOfRunsThatWereNotPushed() {
        fundRun(BuildKind.SPECULATIVE);

        applyCommand(
                new Command.AdoptCiBranches(List.of(createBranch(new BuildId(1), 0), createBranch(new BuildId(2), 0))));

        assertThat(getLedger().getRuns())
                .hasSize(2)
                .allMatch(run -> run.getSpec().isAdopted());
    }

    private static Command recordBranch(BuildId run, long pushNumber) {
        return new Command.RecordCiBranches(List.of(createBranch(run, pushNumber)));
    }

    private static CiBranch createBranch(BuildId id, long pushNumber) {
        return new CiBranch(id, "commit-" + id, CI_JOB.checks(), 0, pushNumber);
    }

    @Test
    void failedTestOfTheSetUpIsNoEvidenceAboutTheMainline() {
        applyCommand(new AttributionCommand.FundCheck(
                AttributionCheck.Purpose.CI_TEST, List.of("*"), ChangeId.MAINLINE, SessionId.NONE, "ci"));
        BuildId run = new BuildId(machine.getView().getLastBuildId());

        applyCommand(new Command.FinishCiRun(run, BuildReport.of(BuildResult.FAILED), /* hasBranch= */ false));

        assertThat(machine.getView().getAttribution().getFailedChecks()).isEmpty();
    }

    private ClusterLedger getLedger() {
        return machine.getCluster().getLedger();
    }

    /** Returns the last run of the new build. */
    private BuildId fundRun(BuildKind kind) {
        applyCommand(new Command.FundBuild(CHANGE, kind, List.of()));
        return new BuildId(machine.getView().getLastBuildId());
    }

    private void applyCommand(Command command) {
        assertThat(findRejection(command)).isNull();
    }

    private Rejection findRejection(Command command) {
        Transition transition = machine.applyCommand(machine.getView().getTimeMs() + 1, command);
        machine = QueueStateMachine.restoreSnapshot(machine.createSnapshot(), history);
        return transition.rejection();
    }
}

package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildId;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildReport;
import io.mergeq.core.model.BuildRequest;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildState;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.InMemoryChangeHistory;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MergeFailure;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.core.model.SessionId;
import io.mergeq.core.model.SessionLimits;
import io.mergeq.core.model.Verdict;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupTest {
    private final GroupQueue queue = new GroupQueue();

    @BeforeEach
    void submitChanges() {
        queue.submitChange("dependency", null, "x");
        queue.submitChange("a", null, "x");
        queue.submitChange("b", null, "y");
    }

    @Test
    void groupTestsTheUnionOfItsTargetsAndLandsAllMembersOnceItsAssumptionsHold() {
        BuildId group = queue.fundBuild(createGroup("b", "a"));
        assertThat(queue.getRequest(group).targets()).containsExactly("x", "y");
        assertThat(queue.getRequest(group).listMembers())
                .extracting(BuildRequest.Member::targets)
                .containsExactly(List.of("x"), List.of("y"));
        assertThat(queue.getRequest(group).changes())
                .map(change -> change.id().value())
                .containsExactly("dependency", "a", "b");
        queue.finishBuild(group, BuildResult.PASSED);
        assertThat(queue.mainline).isEmpty();

        landAlone("dependency");

        assertThat(queue.mainline).map(ChangeId::value).containsExactly("dependency", "a", "b");
        assertThat(queue.view.getGroups().getGroups()).isEmpty();
    }

    @Test
    void memberThatIsCancelledOrHeldRefutesItsGroup() {
        BuildId first = queue.fundBuild(createGroup("a", "b"));
        BuildId second = queue.fundBuild(createGroup("dependency", "a"));

        queue.applyCommand(new Command.CancelChange(new ChangeId("b"), "admin", true));
        assertThat(List.of(first, second))
                .map(this::getState)
                .containsExactly(BuildState.CANCELLING, BuildState.RUNNING);
        queue.applyCommand(new Command.HoldSuspect(new ChangeId("a")));
        assertThat(getState(second)).isEqualTo(BuildState.CANCELLING);

        List.of(first, second).forEach(group -> queue.finishBuild(group, BuildResult.PASSED));
        assertThat(queue.mainline).isEmpty();
    }

    @Test
    void memberThatLandsFromAnotherBuildLeavesItsGroupValid() {
        BuildId group = queue.fundBuild(createGroup("dependency", "a", "b"));
        landAlone("b");

        queue.finishBuild(group, BuildResult.PASSED);

        assertThat(queue.mainline).map(ChangeId::value).containsExactly("b", "dependency", "a");
    }

    @Test
    void failureOfAGroupIsNoEvidenceForAVerdict() {
        for (int count = 0; count < 10; count++) {
            queue.finishBuild(queue.fundBuild(createGroup("dependency", "b")), BuildResult.FAILED);
        }

        assertThat(queue.findRejection(new Command.FailChange(new ChangeId("b"), null)))
                .isEqualTo(Rejection.Reason.INSUFFICIENT_EVIDENCE);
    }

    @Test
    void invalidGroupsAreRejected() {
        queue.submitChange("c", null, "x");
        queue.fundBuild(createGroup("a", "b"));

        assertThat(queue.findRejection(createGroup("b", "a"))).isEqualTo(Rejection.Reason.DUPLICATE_BUILD);
        assertThat(List.of(createGroup("dependency", "c"), createGroup("a"), createGroup("a", "a", "b")))
                .map(queue::findRejection)
                .containsOnly(Rejection.Reason.INVALID_PATH);
        queue.applyCommand(new Control.SetQueue(QueueName.DEFAULT, QueueSettings.INITIAL, "admin"));
        assertThat(queue.findRejection(createGroup("b", "c"))).isEqualTo(Rejection.Reason.INVALID_PATH);
    }

    @Test
    void pauseThatAllowsOnlyOneMemberLandsNone() {
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("b"), true, "admin"));
        queue.applyCommand(new Control.PauseLanding("incident", "admin", true));
        queue.finishBuild(queue.fundBuild(createGroup("dependency", "b")), BuildResult.PASSED);
        assertThat(queue.mainline).isEmpty();

        queue.applyCommand(new Control.ResumeLanding("admin"));

        assertThat(queue.mainline).hasSize(2);
    }

    @Test
    void memberThatDoesNotMergeLeavesItsGroupsWithoutFailing() {
        BuildId other = queue.fundBuild(createGroup("a", "b"));
        BuildId group = queue.fundBuild(createGroup("dependency", "a", "b"));
        MergeFailure failure = new MergeFailure(new ChangeId("a"), FailureReason.MERGE_CONFLICT);

        queue.applyCommand(new Command.FinishBuild(
                group, GroupQueue.SESSION, new BuildReport(BuildResult.FAILED, List.of(), "conflict", failure)));

        assertThat(queue.view.getPendingChanges()).hasSize(3);
        assertThat(queue.view.getGroups().findGroup(other).isEligibleForLanding())
                .isFalse();
        assertThat(queue.findRejection(createGroup("a", "b"))).isEqualTo(Rejection.Reason.INVALID_PATH);
        queue.finishBuild(queue.fundBuild(createGroup("dependency", "b")), BuildResult.PASSED);
        landAlone("a");
        assertThat(queue.mainline).map(ChangeId::value).containsExactly("dependency", "b", "a");
    }

    @Test
    void stackLandsInOneGroupOnlyWithoutARepository() {
        queue.submitChange("child", "b", "y");
        queue.fundBuild(createGroup("b", "child"));
        queue.connectRepository();

        assertThat(queue.findRejection(createGroup("a", "b", "child"))).isEqualTo(Rejection.Reason.INVALID_PATH);
        queue.fundBuild(createGroup("a", "child"));
    }

    @Test
    void moveBetweenTwoMembersRefutesTheirGroup() {
        queue.submitChange("urgent", null, "y");
        BuildId group = queue.fundBuild(createGroup("a", "b"));

        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("urgent"), true, "admin"));

        assertThat(queue.view.getGroups().findGroup(group).isEligibleForLanding())
                .isFalse();
    }

    @Test
    void initialGroupSizeDoesNotReplaceAnOperatorsSetting() {
        QueueStateMachine machine = new QueueStateMachine(new InMemoryChangeHistory());
        machine.applyCommand(0, new Command.InitializeGroupSize(32));
        assertThat(machine.getView().getSettings().maxGroupSize()).isEqualTo(32);

        machine.applyCommand(0, new Control.SetQueue(QueueName.DEFAULT, QueueSettings.INITIAL, "admin"));
        machine = QueueStateMachine.restoreSnapshot(machine.createSnapshot(), new InMemoryChangeHistory());
        machine.applyCommand(0, new Command.InitializeGroupSize(32));

        assertThat(machine.getView().getSettings().maxGroupSize()).isEqualTo(1);
    }

    @Test
    void noGroupIsFundedWhileAWorkerOfAnEarlierReleaseIsConnected() {
        SessionId session = new SessionId("old");
        queue.applyCommand(new Command.OpenSession(session, "old", 1));
        queue.applyCommand(new Command.SetSessionLimits(session, new SessionLimits(true, List.of())));
        assertThat(queue.findRejection(createGroup("a", "b"))).isEqualTo(Rejection.Reason.INVALID_PATH);
        assertThat(queue.findRejection(
                        new Command.FundGroup(List.of(new ChangeId("a")), BuildKind.PROBE, List.of(), List.of())))
                .isEqualTo(Rejection.Reason.INVALID_PATH);

        queue.applyCommand(new Command.CloseSession(session));

        queue.fundBuild(createGroup("a", "b"));
    }

    @Test
    void lowerGroupSizeDiscardsLargerGroups() {
        BuildId pair = queue.fundBuild(createGroup("dependency", "b"));
        BuildId triple = queue.fundBuild(createGroup("dependency", "a", "b"));

        queue.applyCommand(new Control.SetQueue(QueueName.DEFAULT, QueueSettings.INITIAL.withMaxGroupSize(2), "admin"));
        queue.finishBuild(triple, BuildResult.PASSED);
        assertThat(queue.mainline).isEmpty();

        queue.finishBuild(pair, BuildResult.PASSED);
        assertThat(queue.mainline).hasSize(2);
    }

    @Test
    void intentHasAllPendingMembersOfAGroupOrNone() {
        queue.connectRepository();
        BuildId group = queue.fundBuild(createGroup("dependency", "a", "b"));
        queue.finishBuild(group, BuildResult.PASSED);

        assertThat(List.of(
                        createIntent(group, "dependency"),
                        createIntent(group, "dependency", "a"),
                        createIntent(group, "a", "dependency", "b"),
                        createIntent(null, "b")))
                .map(queue::findRejection)
                .containsOnly(Rejection.Reason.INSUFFICIENT_EVIDENCE);
        queue.applyCommand(createIntent(group, "dependency", "a", "b"));
        queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));

        assertThat(queue.view.findVerdict(new ChangeId("a"))).isEqualTo(new Verdict.Landed(group, 1, "commit-a"));
    }

    @Test
    void probeHasHeldMembersWithTheirAncestorsAndLandsNothing() {
        queue.submitChange("child", "a", "z");
        queue.applyCommand(new Command.HoldSuspect(new ChangeId("a")));
        BuildId probe =
                queue.fundBuild(new Command.FundGroup(toIds("child", "b"), BuildKind.PROBE, List.of(), List.of()));
        assertThat(queue.getRequest(probe).changes())
                .map(change -> change.id().value())
                .containsExactly("a", "b", "child");

        landAlone("dependency");
        assertThat(getState(probe)).isEqualTo(BuildState.RUNNING);
        queue.finishBuild(probe, BuildResult.PASSED);

        assertThat(queue.mainline).map(ChangeId::value).containsExactly("dependency");
    }

    @Test
    void refutedGroupWithAWidenedMemberIsEqualOnARestoredReplica() {
        queue.connectRepository();
        queue.submitChange("unrelated", null, "z");
        queue.submitChange("widened", null, "y");
        BuildId group = queue.fundBuild(createGroup("a", "widened"));
        queue.applyCommand(new MainlineCommand.WidenTargets(new ChangeId("widened"), "c0"));
        landAlone("unrelated");

        queue.applyCommand(createIntent(null, "unrelated"));
        queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));

        assertThat(queue.view.getGroups().findGroup(group).getRecord().contradictedTargets())
                .containsExactly("x", "y");
    }

    @Test
    void unverifiedChangeWhoseCommitIsMissingEntersNoFurtherProbe() {
        queue.connectRepository();
        queue.applyCommand(new Command.HoldChanges(toIds("a", "b"), HoldReason.UNVERIFIED));
        Command probe = new Command.FundGroup(toIds("a", "b"), BuildKind.PROBE, List.of(), List.of());

        queue.applyCommand(new MainlineCommand.SetMissingCommits(toIds("b")));
        assertThat(queue.findRejection(probe)).isEqualTo(Rejection.Reason.INVALID_PATH);

        queue.applyCommand(new MainlineCommand.SetMissingCommits(List.of()));
        assertThat(queue.findRejection(probe)).isNull();
    }

    private void landAlone(String id) {
        queue.finishBuild(
                queue.fundBuild(new Command.FundBuild(new ChangeId(id), BuildKind.SPECULATIVE, List.of())),
                BuildResult.PASSED);
    }

    private BuildState getState(BuildId group) {
        return queue.view.getGroups().findGroup(group).getRecord().state();
    }

    private static Command createGroup(String... members) {
        return new Command.FundGroup(toIds(members), BuildKind.SPECULATIVE, List.of(), List.of());
    }

    private static Command createIntent(BuildId group, String... members) {
        return new MainlineCommand.BeginLanding(new LandingIntent(
                "intent",
                "c0",
                "",
                0,
                toIds(members).stream()
                        .map(id -> new LandingIntent.Member(id, "commit-" + id, group))
                        .toList()));
    }

    private static List<ChangeId> toIds(String... ids) {
        return Stream.of(ids).map(ChangeId::new).toList();
    }
}

package io.mergeq.core;

import static io.mergeq.core.command.Rejection.Reason.INSUFFICIENT_EVIDENCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.FailureDecision;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.event.AttributionEvent;
import io.mergeq.core.event.QueueEvent;
import io.mergeq.core.model.AttributionCheck;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.AttributionView;
import io.mergeq.core.state.VerdictRules;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The state machine accepts a decision only if what it names exists, matches and is current. */
class FailureDecisionTest {
    private static final ChangeId HEAD = new ChangeId("head");

    private final TestQueue queue = TestQueue.createWithLeader(RulesVersion.LATEST, view -> List::of);
    private final BuildSpec earlyCheck;
    private final BuildSpec first;
    private final BuildSpec check;
    private final BuildSpec second;

    FailureDecisionTest() {
        queue.submitChange("dependency", "shared");
        queue.submitChange("head", "own", "shared");
        earlyCheck = passCheck("own");
        first = failBuild(queue.fundPath("head"), "own");
        check = passCheck("own", "other");
        second = failBuild(queue.fundPath("head"), "own");
        queue.failChange("head");
    }

    @Test
    void failsTheChangeAndLogsTheEvidence() {
        List<QueueEvent> events = queue.applyCommand(createConfirmation(second, first, check));

        assertThat(events.get(0))
                .isEqualTo(new AttributionEvent.FailureConfirmed(
                        HEAD, List.of(second.id(), first.id()), List.of(check.id()), true));
        assertThat(queue.findVerdict("head"))
                .isEqualTo(new Verdict.Failed(
                        FailureReason.BUILD_FAILED,
                        "build " + second.id() + " failed on target own (hint)",
                        second.id(),
                        "own",
                        null));
    }

    @Test
    void noNumberOfFailuresDecidesWithoutTheLeader() {
        queue.submitChange("defective", "t");

        queue.runFailingBuilds("defective", 2 * TestQueue.MAX_MATCHING_FAILURES, "t");

        assertThat(queue.getView().findPendingChange(new ChangeId("defective")).isFailureDeferred())
                .isFalse();
    }

    @Test
    void decidingBuildMustBeTheChangesOwnAndHaveAssumptionsThatHeld() {
        resumeBuilds();
        BuildSpec sharedFailure = failBuild(queue.fundPath("head"), "shared");
        queue.submitChange("dependent", "own");
        BuildSpec dependentFailure = failBuild(queue.fundPath("dependent"), "own");
        queue.failChange("head");

        queue.assertRejected(createConfirmation(sharedFailure, first, check), INSUFFICIENT_EVIDENCE);
        queue.assertRejected(createConfirmation(dependentFailure, first, check), INSUFFICIENT_EVIDENCE);
        queue.applyCommand(createConfirmation(first, dependentFailure, check));
    }

    @Test
    void supportingBuildMustHaveFailedWithTheChangeInItsTree() {
        queue.submitChange("dependent", "own");
        BuildSpec withoutChange = failBuild(queue.fundPath("dependent", "head"), "own");
        BuildSpec running = queue.fundPath("dependent");

        queue.assertRejected(createConfirmation(first, withoutChange, check), INSUFFICIENT_EVIDENCE);
        queue.assertRejected(createConfirmation(first, running, check), INSUFFICIENT_EVIDENCE);
    }

    @Test
    void supportingBuildMustNotBeRefutedOnItsFailedTarget() {
        queue.submitChange("between", "own");
        queue.submitChange("dependent", "own");
        BuildSpec dependentFailure = failBuild(queue.fundPath("dependent"), "own");
        queue.applyCommand(new Command.CancelChange(new ChangeId("between"), "admin", true));

        queue.assertRejected(createConfirmation(first, dependentFailure, check), INSUFFICIENT_EVIDENCE);
    }

    @Test
    void discardedBuildIsNoEvidence() {
        queue.applyCommand(new AttributionCommand.DiscardBuilds(HEAD, List.of(first.id())));
        queue.assertRejected(createDecision(new FailureDecision.Resume()), INSUFFICIENT_EVIDENCE);
        queue.failChange("head");

        queue.assertRejected(createConfirmation(second, first, check), INSUFFICIENT_EVIDENCE);
    }

    @Test
    void checkMustHavePassedAfterAFailureOnItsTargets() {
        for (BuildSpec wrongCheck : List.of(earlyCheck, passCheck("other"), queue.fundCheck("head", "own"))) {
            queue.assertRejected(createConfirmation(second, first, wrongCheck), INSUFFICIENT_EVIDENCE);
        }
    }

    @Test
    void laterFaultOfTheMainlineOutdatesTheEvidence() {
        BuildSpec failedCheck = failBuild(queue.fundCheck("head", "own"), "own");
        queue.applyCommand(new AttributionCommand.DeclareMainlineFault(failedCheck.id(), false));

        queue.assertRejected(createConfirmation(second, first, check), INSUFFICIENT_EVIDENCE);
    }

    @Test
    void laterPassOutdatesTheEvidence() {
        resumeBuilds();
        BuildSpec retry = queue.fundPath("head");
        queue.failChange("head");
        queue.finishBuild(retry, BuildResult.PASSED);

        queue.assertRejected(createConfirmation(second, first, check), INSUFFICIENT_EVIDENCE);
    }

    @Test
    void retainedCheckOutlastsNewerChecksAndARestart() {
        BuildSpec displacedCheck = passCheck("own");
        queue.applyCommand(new AttributionCommand.RetainChecks(HEAD, List.of(check.id())));
        for (int index = 0; index < AttributionView.MAX_FINISHED_CHECKS; index++) {
            passCheck("other");
        }
        queue.replicas.restoreReplica();

        assertThat(queue.getView().findPendingChange(HEAD).getRetainedChecks())
                .extracting(AttributionCheck::targets)
                .containsExactly(List.of("own"));
        queue.assertRejected(createConfirmation(second, first, displacedCheck), INSUFFICIENT_EVIDENCE);
        queue.applyCommand(createConfirmation(second, first, check));
    }

    @Test
    void changeOfAllTargetsRetainsTheWholeCheck() {
        ChangeId id = new ChangeId("wide");
        queue.submitChange(id.value(), ChangeSpec.ALL_TARGETS);

        queue.applyCommand(new AttributionCommand.RetainChecks(id, List.of(check.id())));

        assertThat(queue.getView().findPendingChange(id).getRetainedChecks())
                .extracting(AttributionCheck::targets)
                .containsExactly(List.of("other", "own"));
    }

    @Test
    void otherDecisionsNeedTheirCause() {
        List.of(
                        new FailureDecision.ApplyRejection(),
                        new FailureDecision.HoldForSlowdown(),
                        new FailureDecision.AwaitPrerequisites(TestQueue.createIds("dependency")))
                .forEach(decision -> queue.assertRejected(createDecision(decision), INSUFFICIENT_EVIDENCE));
    }

    @Test
    void changeThatGitHasRefusedDoesNotLandWhileTheLeaderDecides() {
        TestQueue gitQueue = TestQueue.createWithLeader(RulesVersion.LATEST, view -> List::of);
        gitQueue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(null, "tip", false, List.of(), false, List.of(), List.of()), 0));
        gitQueue.submitChange("overtaken", "t");
        gitQueue.submitChange("head", "t");
        gitQueue.applyCommand(new Control.SetChangeUrgent(HEAD, true, "admin"));
        gitQueue.finishBuild(gitQueue.fundPath("head"), BuildResult.PASSED);

        gitQueue.applyCommand(new MainlineCommand.RejectChange(HEAD, "tip", FailureReason.PUSH_REJECTED, "declined"));
        gitQueue.replicas.restoreReplica();

        assertThat(VerdictRules.findLandableChanges(gitQueue.getView(), 1)).isEmpty();
        gitQueue.applyCommand(createDecision(new FailureDecision.ApplyRejection()));
        assertThat(gitQueue.findFailureReason("head")).isEqualTo(FailureReason.PUSH_REJECTED);
    }

    private void resumeBuilds() {
        queue.applyCommand(createDecision(new FailureDecision.Resume()));
    }

    private BuildSpec failBuild(BuildSpec build, String target) {
        queue.finishBuild(build, BuildResult.FAILED, target);
        return build;
    }

    private BuildSpec passCheck(String... targets) {
        BuildSpec build = queue.fundCheck("head", targets);
        queue.finishBuild(build, BuildResult.PASSED);
        return build;
    }

    private static Command createConfirmation(BuildSpec deciding, BuildSpec supporting, BuildSpec passedCheck) {
        return createDecision(new FailureDecision.Confirm(
                deciding.id(),
                List.of(new FailureDecision.SupportingBuild(supporting.head(), supporting.id())),
                List.of(passedCheck.id()),
                "hint"));
    }

    private static Command createDecision(FailureDecision decision) {
        return new AttributionCommand.DecideFailure(HEAD, decision);
    }
}

package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BranchSubmission;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.ChangeSpec;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Payload;
import io.mergeq.core.model.RulesVersion;
import io.mergeq.core.model.Submission;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class PrerequisiteTest {
    private static final Command HOLD = new Command.HoldSuspect(new ChangeId("prerequisite"));

    private final TestQueue queue = createQueue();

    /** Returns a queue that weighs the evidence itself. The planner's tests repeat these with a leader that does. */
    protected TestQueue createQueue() {
        return TestQueue.createWithRules(RulesVersion.V4);
    }

    protected PrerequisiteTest() {
        queue.submitChange("slow", "t");
        queue.submitChange("prerequisite", "t", "u");
        queue.advanceTime(1);
        queue.submitChange("head", "u", "v");
    }

    @Test
    void deferredFailureWaitsForAHeldPrerequisite() {
        queue.applyCommand(HOLD);

        queue.runFailingBuilds("head", TestQueue.MAX_MATCHING_FAILURES, "u");

        assertThat(queue.findVerdict("head")).isNull();
        assertThat(getHead().getHoldReason()).isEqualTo(HoldReason.PREREQUISITE_HELD);
        List.of("slow", "prerequisite", "head").forEach(queue::landChange);
    }

    @Test
    void returnsBehindItsPrerequisiteAfterAnyNumberOfHolds() {
        queue.landChange("slow");
        for (int holdCount = 0; holdCount < 10; holdCount++) {
            queue.applyCommand(HOLD);
            assertThat(queue.getDependencies("head")).isEmpty();

            failHead("u");

            assertThat(queue.getDependencies("head")).containsExactly("prerequisite");
        }
        List.of("prerequisite", "head").forEach(queue::landChange);
    }

    @Test
    void urgentChangeLosesItsUrgencyAndWaits() {
        queue.applyCommand(HOLD);
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("head"), true, "admin"));

        failHead("u");
        assertThat(getHead().isUrgent()).isFalse();
        if (getHead().getHoldReason() == null) {
            // Rules version 4 does not defer a failure that clears the urgency.
            queue.failChange("head");
        }

        assertThat(getHead().getHoldReason()).isEqualTo(HoldReason.PREREQUISITE_HELD);
        List.of("slow", "prerequisite", "head").forEach(queue::landChange);
    }

    @Test
    void failsOnATargetThatTheHeldChangeDoesNotAffect() {
        queue.applyCommand(HOLD);

        failHead("v");

        assertThat(queue.findFailureReason("head")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void failsOnceTheHeldChangeIsCancelled() {
        queue.applyCommand(HOLD);
        failHead("u");

        queue.cancelChange("prerequisite");
        failHead("u");

        assertThat(queue.findFailureReason("head")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void earlierChangeDoesNotWaitForALaterOne() {
        queue.applyCommand(new Command.HoldSuspect(new ChangeId("head")));

        queue.runFailingBuilds("prerequisite", 2, "u");
        queue.failChange("prerequisite");

        assertThat(queue.findFailureReason("prerequisite")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void fixDoesNotWaitForAChangeThatIsHeldForTheBreakage() {
        queue.submitChange("fix", "u", "v");
        queue.applyCommand(HOLD);
        BuildSpec check = queue.fundCheck("head", "v");
        queue.finishBuild(check, BuildResult.FAILED, "v");
        queue.applyCommand(new AttributionCommand.DeclareMainlineFault(check.id(), true));
        queue.applyCommand(new AttributionCommand.HoldForMainline(new ChangeId("head")));
        for (int failureCount = 0; failureCount < 3; failureCount++) {
            queue.finishBuild(queue.fundPath("fix"), BuildResult.FAILED, "u");
            queue.finishBuild(queue.fundCheck("fix", "u"), BuildResult.PASSED);
        }
        queue.failChange("fix");
        assertThat(queue.getView().findUndecidedChange(new ChangeId("fix")).getHoldReason())
                .isEqualTo(HoldReason.PREREQUISITE_HELD);

        queue.landChange("slow");
        for (String id : List.of("prerequisite", "fix")) {
            if (queue.getView().getRulesVersion() >= RulesVersion.V5) {
                queue.applyCommand(new AttributionCommand.DecideOvertaking(new ChangeId(id), true));
            }
            queue.landChange(id);
        }
    }

    @Test
    void keepsTheOrderOfChangesThatWereAcceptedInOneMillisecond() {
        for (String id : List.of("provider", "consumer")) {
            queue.replicas.applyCommand(0, TestQueue.createSubmission(id, null, "w"));
        }
        queue.applyCommand(new Command.HoldSuspect(new ChangeId("provider")));

        queue.runFailingBuilds("consumer", 2, "w");
        queue.failChange("consumer");

        List.of("provider", "consumer").forEach(queue::landChange);
    }

    @Test
    void chainOfHoldsEndsOnceItsSuspectHasFailed() {
        queue.submitChange("last", "v");
        queue.applyCommand(HOLD);
        failHead("u");
        queue.cancelChange("prerequisite");

        queue.runFailingBuilds("last", 2, "v");
        queue.failChange("last");

        assertThat(queue.findFailureReason("last")).isEqualTo(FailureReason.BUILD_FAILED);
    }

    @Test
    void chainOfHoldsContinuesOnceItsSuspectHasLanded() {
        queue.submitChange("last", "v");
        queue.applyCommand(HOLD);
        failHead("u");
        List.of("slow", "prerequisite").forEach(queue::landChange);

        queue.runFailingBuilds("last", 2, "v");
        queue.failChange("last");

        List.of("head", "last").forEach(queue::landChange);
    }

    @Test
    void chainOfHoldsContinuesIfItsSuspectIsSuperseded() {
        var update = new MainlineUpdate(null, "tip", false, List.of(), false, List.of(), List.of());
        queue.submitChange("last", "v");
        queue.applyCommand(HOLD);
        failHead("u");
        queue.applyCommand(
                new MainlineCommand.UpdateMainline(update, queue.getView().getNextSequence()));
        var spec = new ChangeSpec(new ChangeId("successor"), "author", "", List.of("u"), 1, null);
        var submission = new Submission(spec, new Payload("test", "", List.of()), "author", "successor");
        queue.applyCommand(new Command.SubmitBranch(new BranchSubmission(
                submission,
                queue.getView().getNextSequence(),
                "tip",
                Long.MAX_VALUE,
                new ChangeId("prerequisite"),
                true,
                null,
                List.of(),
                List.of(),
                List.of(),
                List.of())));

        queue.runFailingBuilds("last", 2, "v");
        queue.failChange("last");

        assertThat(queue.findVerdict("last")).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergeConflictDoesNotCountWhileAnEarlierChangeIsMissing(boolean isUrgent) {
        queue.applyCommand(isUrgent ? new Control.SetChangeUrgent(new ChangeId("head"), true, "admin") : HOLD);

        queue.failMerge(queue.fundPath("head"), "head");

        List.of("slow", "prerequisite", "head").forEach(queue::landChange);
    }

    private void failHead(String target) {
        queue.runFailingBuilds("head", 2, target);
        queue.failChange("head");
    }

    private PendingChange getHead() {
        return queue.getView().findUndecidedChange(new ChangeId("head"));
    }
}

package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.command.Rejection;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.BuildSpec;
import io.mergeq.core.model.CancelReason;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspectHoldTest {
    private final TestQueue queue = new TestQueue();

    SuspectHoldTest() {
        queue.submitChange("earlier", "t");
        queue.submitChange("suspect", "t", "u");
        queue.submitStackedChange("child", "suspect", "t", "u");
        queue.submitChange("later", "u");
    }

    @Test
    void blocksOnlyItsStack() {
        BuildSpec withSuspect = queue.fundPath("later");
        BuildSpec withoutSuspect = queue.fundPath("later", "suspect", "child");
        queue.finishBuild(withoutSuspect, BuildResult.PASSED);

        queue.applyCommand(createHold("suspect"));

        assertThat(queue.findCancelReason(withSuspect)).isEqualTo(CancelReason.REFUTED);
        assertThat(queue.findVerdict("later"))
                .isInstanceOfSatisfying(
                        Verdict.Landed.class,
                        landed -> assertThat(landed.build()).isEqualTo(withoutSuspect.id()));
        assertThat(findHoldReason("suspect")).isEqualTo(HoldReason.SUSPECTED);
        assertThat(findHoldReason("child")).isEqualTo(HoldReason.PARENT_HELD);
    }

    @Test
    void doesNotWaitForALaterChangeThatMovesAhead() {
        queue.applyCommand(createHold("suspect"));
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("later"), true, "admin"));

        queue.landChange("earlier");

        assertThat(findHoldReason("suspect")).isNull();
    }

    @Test
    void returnsToTheTailOnceItsFormerDependenciesAreFinalAndNeedsNewBuilds() {
        queue.finishBuild(queue.fundPath("suspect"), BuildResult.PASSED);
        queue.applyCommand(createHold("suspect"));
        queue.submitChange("newest", "t");

        queue.landChange("earlier");

        assertThat(queue.getDependencies("suspect")).containsExactly("later", "newest");
        assertThat(queue.getDependencies("child")).containsExactly("later", "newest", "suspect");
        queue.cancelChange("later");
        queue.cancelChange("newest");
        assertThat(queue.findVerdict("suspect")).isNull();
        queue.landChange("suspect");
    }

    @Test
    void needsTheUsualEvidenceToFailAfterItsRelease() {
        queue.runFailingBuilds("suspect", 2, "u");
        queue.applyCommand(createHold("suspect"));
        queue.cancelChange("later");
        queue.landChange("earlier");

        queue.runFailingBuilds("suspect", 1, "u");
        queue.assertCannotFail("suspect");
        queue.runFailingBuilds("suspect", 1, "u");
        queue.failChange("suspect");

        assertThat(queue.findFailureReason("suspect")).isEqualTo(FailureReason.BUILD_FAILED);
        assertThat(queue.findFailureReason("child")).isEqualTo(FailureReason.PARENT_NOT_LANDED);
    }

    @Test
    void staysBehindAnEarlierSuspect() {
        queue.applyCommand(createHold("suspect"));
        queue.applyCommand(createHold("later"));
        assertThat(findHoldReason("later")).isEqualTo(HoldReason.SUSPECTED);

        queue.landChange("earlier");

        assertThat(queue.getDependencies("later")).containsExactly("suspect", "child");
    }

    @Test
    void staysBehindTheStackOfAnEarlierSuspect() {
        queue.submitStackedChange("grandchild", "child", "t", "u", "v");
        queue.submitChange("newest", "v");
        queue.applyCommand(createHold("suspect"));
        queue.applyCommand(createHold("newest"));

        queue.landChange("earlier");

        assertThat(queue.getDependencies("newest")).containsExactly("grandchild");
    }

    /** The parent's first release puts it behind its child, which stays held for another dependency. */
    @Test
    void parentThatIsHeldAgainDoesNotWaitForItsChild() {
        queue.submitChange("other", "v");
        queue.submitStackedChange("grandchild", "child", "t", "u", "v");
        queue.applyCommand(createHold("grandchild"));
        queue.applyCommand(createHold("suspect"));
        queue.landChange("earlier");
        queue.applyCommand(createHold("suspect"));

        queue.landChange("other");
        queue.cancelChange("later");

        assertThat(queue.getView().getMainline().getHeldChanges()).isEmpty();
        assertThat(queue.getDependencies("grandchild")).containsExactly("suspect", "child");
        assertThat(queue.getView()
                        .findPendingChange(new ChangeId("suspect"))
                        .getHoldHistory()
                        .suspectCount())
                .isEqualTo(2);
    }

    @Test
    void doesNotWaitForASuspectWhoseParentIsHeldForAnotherReason() {
        queue.applyCommand(createUpdate(null, "first"));
        queue.applyCommand(createHold("child"));
        queue.applyCommand(createHold("later"));

        queue.applyCommand(createUpdate("first", "second", new ChangeId("suspect")));

        assertThat(findHoldReason("suspect")).isEqualTo(HoldReason.REWRITE_CONFLICT);
        assertThat(findHoldReason("later")).isNull();
    }

    @Test
    void urgencyInItsStackEndsAndPreventsTheHold() {
        queue.applyCommand(createHold("suspect"));

        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("child"), true, "admin"));

        assertThat(findHoldReason("suspect")).isNull();
        assertThat(queue.getDependencies("child")).containsExactly("suspect");
        queue.assertRejected(createHold("suspect"), Rejection.Reason.INVALID_ARGUMENT);
    }

    private HoldReason findHoldReason(String id) {
        return queue.getView().findUndecidedChange(new ChangeId(id)).getHoldReason();
    }

    private Command createUpdate(String oldCommit, String commit, ChangeId... unmergeableChanges) {
        return new MainlineCommand.UpdateMainline(
                new MainlineUpdate(oldCommit, commit, false, List.of(), false, List.of(), List.of(unmergeableChanges)),
                queue.getView().getNextSequence());
    }

    private static Command createHold(String id) {
        return new Command.HoldSuspect(new ChangeId(id));
    }
}

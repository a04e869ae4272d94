package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.AttributionCommand;
import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.command.MainlineCommand;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.FailureReason;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.model.LandingIntent;
import io.mergeq.core.model.MainlineUpdate;
import io.mergeq.core.model.Verdict;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfirmationTest {
    private final TestQueue queue = new TestQueue();

    @Test
    void passedChangeLandsOnlyAfterItsConfirmationAndDelaysNoOther() {
        queue.applyCommand(new Control.PauseLanding("restored", "restore"));
        queue.submitChange("restored", "x");
        queue.finishBuild(queue.fundPath("restored"), BuildResult.PASSED);

        requireConfirmation();
        queue.applyCommand(new Control.ResumeLanding("admin"));
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("restored"), true, "admin"));
        queue.applyCommand(new AttributionCommand.RetryHeldChange(new ChangeId("restored")));
        queue.submitChange("new", "x");
        queue.landChange("new");

        assertThat(getChange("restored").getHoldReason()).isEqualTo(HoldReason.UNCONFIRMED);
        confirmChanges("restored");
        queue.landChange("restored");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abcd", "dcba", "cadb", "bdac"})
    void confirmedChangesRegainTheirOrderOfAcceptance(String confirmationOrder) {
        queue.submitChange("a", "x");
        queue.submitChange("b", "x");
        queue.submitStackedChange("c", "a", "y");
        queue.submitChange("d", "x");
        requireConfirmation();
        queue.submitChange("new", "x");

        confirmationOrder.chars().mapToObj(Character::toString).forEachOrdered(this::confirmChanges);

        assertThat(queue.getView().getPendingChanges())
                .map(PendingChange::toString)
                .containsExactly("a", "b", "c", "d", "new");
    }

    @Test
    void confirmationCoversNeitherTheStackParentNorTheChild() {
        queue.submitChange("parent", "x");
        queue.submitStackedChange("child", "parent", "x");
        queue.submitStackedChange("grandchild", "child", "x");
        requireConfirmation();

        confirmChanges("child");
        assertThat(queue.getView().getPendingChanges()).isEmpty();
        assertThat(getChange("child").getHoldReason()).isEqualTo(HoldReason.PARENT_HELD);

        confirmChanges("parent");
        queue.landChange("parent");
        queue.landChange("child");
        assertThat(getChange("grandchild").getHoldReason()).isEqualTo(HoldReason.UNCONFIRMED);
    }

    @Test
    void unconfirmedStackFailsWithItsCancelledRoot() {
        queue.submitChange("parent", "x");
        queue.submitStackedChange("child", "parent", "x");
        queue.submitStackedChange("grandchild", "child", "x");
        requireConfirmation();

        queue.cancelChange("parent");

        assertThat(List.of("child", "grandchild"))
                .map(queue::findFailureReason)
                .containsOnly(FailureReason.PARENT_NOT_LANDED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void changeWithARewriteConflictWaitsForBothItsEndAndTheConfirmation(boolean confirmsFirst) {
        updateMainline(null);
        queue.submitChange("a", "x");
        updateMainline("tip", "a");
        requireConfirmation();
        List<Runnable> steps = List.of(() -> confirmChanges("a"), () -> updateMainline("tip"));

        steps.get(confirmsFirst ? 0 : 1).run();
        assertThat(getChange("a").getHoldReason())
                .isEqualTo(confirmsFirst ? HoldReason.REWRITE_CONFLICT : HoldReason.UNCONFIRMED);

        steps.get(confirmsFirst ? 1 : 0).run();
        assertThat(getChange("a").getHoldReason()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberOfTheOpenIntentIsHeldUnlessThatHasLanded(boolean hasLanded) {
        updateMainline(null);
        queue.submitChange("a", "x");
        var build = queue.fundPath("a");
        queue.finishBuild(build, BuildResult.PASSED);
        queue.applyCommand(new MainlineCommand.BeginLanding(new LandingIntent(
                "intent", "tip", "", 0, List.of(new LandingIntent.Member(new ChangeId("a"), "commit")))));
        requireConfirmation();

        if (hasLanded) {
            queue.applyCommand(new MainlineCommand.CompleteLanding("intent"));
            assertThat(queue.findVerdict("a")).isEqualTo(new Verdict.Landed(build.id(), 0, "commit"));
        } else {
            queue.applyCommand(new MainlineCommand.AbandonLanding("intent", "the fence has moved"));
            assertThat(getChange("a").getHoldReason()).isEqualTo(HoldReason.UNCONFIRMED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void newEpochHoldsItsChangesIfTheFenceShowsLostEntries(int fencePosition) {
        updateMainline(null);
        queue.submitChange("a", "x");
        queue.applyCommand(new Command.StartEpoch(7, 1_000));

        queue.applyCommand(new MainlineCommand.RecordFence(7, "tip", fencePosition));

        assertThat(getChange("a").isUnconfirmed()).isEqualTo(fencePosition > 0);
    }

    @Test
    void fenceDoesNotRepeatTheHoldOfARestoreButOfALaterRecovery() {
        updateMainline(null);
        queue.submitChange("a", "x");
        requireConfirmation();
        queue.applyCommand(new Command.StartEpoch(7, 1_000));
        confirmChanges("a");

        queue.applyCommand(new MainlineCommand.RecordFence(7, "tip", 3));
        assertThat(getChange("a").isUnconfirmed()).isFalse();

        queue.applyCommand(new Command.StartEpoch(8, 1_000));
        queue.applyCommand(new MainlineCommand.RecordFence(8, "tip", 4));
        assertThat(getChange("a").isUnconfirmed()).isTrue();
    }

    private void requireConfirmation() {
        queue.applyCommand(new Control.RequireConfirmation("restore"));
    }

    private void confirmChanges(String... ids) {
        queue.applyCommand(new Control.ConfirmChanges(TestQueue.createIds(ids), "admin"));
    }

    private void updateMainline(String oldCommit, String... unmergeableIds) {
        queue.applyCommand(new MainlineCommand.UpdateMainline(
                new MainlineUpdate(
                        oldCommit, "tip", false, List.of(), false, List.of(), TestQueue.createIds(unmergeableIds)),
                queue.getView().getNextSequence(),
                true));
    }

    private PendingChange getChange(String id) {
        return queue.getView().findUndecidedChange(new ChangeId(id));
    }
}

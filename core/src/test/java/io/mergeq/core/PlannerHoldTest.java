package io.mergeq.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.BuildKind;
import io.mergeq.core.model.BuildResult;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlannerHoldTest {
    private final GroupQueue queue = new GroupQueue();

    @BeforeEach
    void submitChanges() {
        queue.submitChange("parent", null, "x");
        queue.submitChange("child", "parent", "x");
        queue.submitChange("later", null, "x");
    }

    @Test
    void heldChangeIsOvertakenAndReturnsAtTheTailWithItsDescendants() {
        holdChanges("parent");
        queue.submitChange("last", null, "x");
        queue.finishBuild(
                queue.fundBuild(new Command.FundBuild(new ChangeId("later"), BuildKind.SPECULATIVE, List.of())),
                BuildResult.PASSED);

        releaseChanges("parent");

        assertThat(queue.mainline).map(ChangeId::value).containsExactly("later");
        assertThat(listPendingIds()).containsExactly("last", "parent", "child");
    }

    @Test
    void childWithItsOwnHoldNeedsItsOwnReleaseAfterThatOfItsParent() {
        holdChanges("parent", "child");

        releaseChanges("child");
        assertThat(listPendingIds()).containsExactly("later");
        releaseChanges("parent");
        assertThat(listPendingIds()).containsExactly("later", "parent");
        releaseChanges("child");
        assertThat(listPendingIds()).containsExactly("later", "parent", "child");
    }

    @Test
    void holdSkipsUnknownChangesAndTheStackOfAnUrgentOne() {
        queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("child"), true, "admin"));

        holdChanges("unknown", "parent", "child", "later");

        assertThat(listPendingIds()).containsExactly("parent", "child");
    }

    @Test
    void plannerNeitherReplacesNorEndsAnotherHold() {
        queue.applyCommand(new Command.HoldSuspect(new ChangeId("later")));

        holdChanges("later");
        releaseChanges("later");

        assertThat(queue.view.getMainline().getHeldChanges())
                .map(PendingChange::getHoldReason)
                .containsExactly(HoldReason.SUSPECTED);
    }

    private void holdChanges(String... ids) {
        queue.applyCommand(
                new Command.HoldChanges(Stream.of(ids).map(ChangeId::new).toList(), HoldReason.UNVERIFIED));
    }

    private void releaseChanges(String... ids) {
        queue.applyCommand(
                new Command.ReleaseChanges(Stream.of(ids).map(ChangeId::new).toList()));
    }

    private List<String> listPendingIds() {
        return queue.view.getPendingChanges().stream()
                .map(change -> change.getId().value())
                .toList();
    }
}

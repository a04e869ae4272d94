package io.mergeq.planner.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.PendingChange;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import io.mergeq.planner.adaptive.QueuePriors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory of the model of groups, whose limit for one queue is 1.2 MB here. */
class ChangeIntakeTest {
    private static final long HEAP_BYTES = 16 << 20;

    private final PlannedQueue queue = new PlannedQueue(Policy.NO_SPECULATION, 1);
    private final QueueView view = queue.getView();
    private final ModelMemory memory = new ModelMemory(HEAP_BYTES);
    private final GroupingParameters parameters = new GroupingParameters();
    private final OverloadMonitor load = new OverloadMonitor(view, List.of(), parameters);
    private final ChangeModel model = new ChangeModel(
            view, parameters, new QueuePriors(List.of()).getFailures(), load, memory.openAccount(view.getName()));
    private final ChangeIntake intake =
            new ChangeIntake(model, new GroupOrder(model), new ParkedChanges(model, new FailureInference(model)));

    @Test
    void urgentChangesThatDoNotFitEndTheGroups() {
        for (int index = 0; index < 1_000; index++) {
            queue.submitChange("c" + index, "target");
            queue.applyCommand(new Control.SetChangeUrgent(new ChangeId("c" + index), true, "admin"));
        }
        load.resumeOverload();
        view.getPendingChanges().forEach(intake::observeChange);

        intake.proposeCommands(/* holdsArrivals= */ true, new ArrayList<>());

        assertThat(memory.getUsedBytes()).isLessThan(HEAP_BYTES / 5);
        assertThat(load.isOverloaded()).isFalse();
    }

    @Test
    void wideChangeThatLacksMemoryKeepsOutOnlyItsDependentsAndEntersWhenItIsOldest() {
        submitHeldChange("first", "wide/0");
        submitHeldChange("wide", createTargets("wide", 15_000));
        submitHeldChange("dependent", "wide/1");
        submitHeldChange("unrelated", "other");

        intake.fillModel(100);
        assertThat(model.getChanges()).map(ModeledChange::toString).containsExactly("first", "unrelated");

        model.removeChange(model.findChange(new ChangeId("first")), 0);
        intake.fillModel(100);
        assertThat(model.getChanges()).map(ModeledChange::toString).contains("unrelated", "wide");
    }

    @Test
    void finalChangesAreChargedAndForgottenWhenTheyFillTheMemory() {
        for (int index = 0; index < 20; index++) {
            submitHeldChange("c" + index, createTargets("c" + index, 1_000));
            intake.fillModel(100);
            model.removeChange(model.findChange(new ChangeId("c" + index)), index);
            assertThat(memory.getUsedBytes()).isBetween(100_000L, HEAP_BYTES / 10);
            model.pruneHistory();
        }

        assertThat(model.findTarget("c0/0")).isNull();
    }

    @Test
    void backlogIsHeldFromItsTailInSeveralRounds() {
        IntStream.range(0, 4_500).forEach(index -> queue.submitChange("c" + index, "target"));
        view.getPendingChanges().forEach(intake::observeChange);

        for (int expectedCount : List.of(2_500, 500, 0)) {
            List<Command> commands = new ArrayList<>();
            intake.proposeCommands(/* holdsArrivals= */ true, commands);
            commands.forEach(queue::applyCommand);

            assertThat(view.getPendingChanges())
                    .map(PendingChange::toString)
                    .isEqualTo(IntStream.range(0, expectedCount)
                            .mapToObj(index -> "c" + index)
                            .toList());
            assertThat(intake.hasUnmodeledArrivals()).isEqualTo(expectedCount > 0);
        }
        assertThat(model.getChanges()).isEmpty();
    }

    private void submitHeldChange(String id, String... targets) {
        queue.submitChange(id, targets);
        queue.applyCommand(new Command.HoldChanges(List.of(new ChangeId(id)), HoldReason.UNVERIFIED));
        intake.observeChange(view.findUndecidedChange(new ChangeId(id)));
    }

    private static String[] createTargets(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(index -> prefix + "/" + index).toArray(String[]::new);
    }
}

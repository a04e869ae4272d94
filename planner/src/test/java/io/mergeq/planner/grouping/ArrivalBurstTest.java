package io.mergeq.planner.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.core.command.Command;
import io.mergeq.core.model.ChangeId;
import io.mergeq.core.model.HoldReason;
import io.mergeq.core.state.QueueView;
import io.mergeq.planner.ModelMemory;
import io.mergeq.planner.PlannedQueue;
import io.mergeq.planner.Policy;
import io.mergeq.planner.adaptive.QueuePriors;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalBurstTest {
    private static final int CHANGE_COUNT = 2_000;

    @ParameterizedTest
    @CsvSource({"2048, 1000", "16, 200"})
    void holdsTheArrivalsThatDoNotFitWhileAnOverloadEnds(long heapMib, int maxModeledCount) {
        PlannedQueue queue = new PlannedQueue(Policy.NO_SPECULATION, 1);
        IntStream.range(0, CHANGE_COUNT).forEach(index -> queue.submitChange("c" + index, "target"));
        QueueView view = queue.getView();
        GroupingParameters parameters = new GroupingParameters();
        ChangeModel model = new ChangeModel(
                view,
                parameters,
                new QueuePriors(List.of()).getFailures(),
                new OverloadMonitor(view, List.of(), parameters),
                new ModelMemory(heapMib << 20).openAccount(view.getName()));
        ChangeIntake intake =
                new ChangeIntake(model, new GroupOrder(model), new ParkedChanges(model, new FailureInference(model)));
        view.getPendingChanges().forEach(intake::observeChange);
        List<Command> commands = new ArrayList<>();

        intake.proposeCommands(/* holdsArrivals= */ false, commands);

        assertThat(model.getChanges().size()).isBetween(1, maxModeledCount);
        assertThat(commands)
                .containsExactly(new Command.HoldChanges(
                        IntStream.range(model.getChanges().size(), CHANGE_COUNT)
                                .mapToObj(index -> new ChangeId("c" + index))
                                .toList(),
                        HoldReason.UNVERIFIED));
    }
}

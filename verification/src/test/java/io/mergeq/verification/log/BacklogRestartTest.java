package io.mergeq.verification.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.api.events.LogEvent;
import io.mergeq.core.command.Control;
import io.mergeq.core.model.FinalState;
import io.mergeq.core.model.QueueName;
import io.mergeq.core.model.QueueSettings;
import io.mergeq.planner.Policy;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A burst is no sustained overload, so the earlier of two conflicting changes wins, whichever planner sees it. */
class BacklogRestartTest {
    private static final int CHANGE_COUNT = 40;
    private static final List<Integer> WINNER_INDEXES = List.of(2, 9, 14, 21, 27, 33);

    private final VirtualFarm farm = new VirtualFarm(Policy.DEFAULT, 2, 4);

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 11, 15, 21, 25, 31})
    void earlierChangeWinsAfterARestartOfThePlanner(int restartMinute) {
        farm.disableSnapshots();
        farm.applyCommand(new Control.SetQueue(QueueName.DEFAULT, QueueSettings.INITIAL.withMaxGroupSize(32), "admin"));
        farm.submitChange("earlier", "t0");
        farm.runMinutes(60);
        farm.setModel(BacklogRestartTest::computeResult);
        // A change conflicts with the next one on its target.
        IntStream.range(0, CHANGE_COUNT).forEach(index -> farm.submitChange("c" + index, "t" + index % 3));
        farm.runMinutes(restartMinute);

        farm.replacePlanner();
        farm.runMinutes(900);

        assertThat(farm.listEvents(LogEvent.BuildFunded.class))
                .anyMatch(funded -> funded.members() != null && funded.members().size() > 1);
        assertThat(farm.listChanges(FinalState.FAILED))
                .containsExactlyInAnyOrderElementsOf(
                        WINNER_INDEXES.stream().map(index -> "c" + (index + 3)).toList());
        assertThat(farm.queue.getPendingAndHeldChanges()).isEmpty();
    }

    private static VirtualFarm.Result computeResult(VirtualFarm.Run run) {
        String[] failedTargets = WINNER_INDEXES.stream()
                .filter(index -> run.tree().containsAll(List.of("c" + index, "c" + (index + 3))))
                .map(index -> "t" + index % 3)
                .filter(run.targets()::contains)
                .distinct()
                .toArray(String[]::new);
        return failedTargets.length == 0 ? VirtualFarm.PASS : VirtualFarm.createFailure(failedTargets);
    }
}
